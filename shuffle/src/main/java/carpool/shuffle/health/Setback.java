package carpool.shuffle.health;

/** Time and work that were lost on one node, for the report. Used on the loop. */
public final class Setback {
  public final int node;
  public final String reason;
  public final long beganAtMillis;

  /** For how long the task had run whose work was lost, if there was one. */
  public final long lostTaskMillis;

  private boolean isLateness;
  private boolean isOfMaps;
  private long endedAtMillis;
  private int repeatedInputs;

  public Setback(int node, String reason, long beganAtMillis, long nowMillis, long lostTaskMillis) {
    this.node = node;
    this.reason = reason;
    this.beganAtMillis = beganAtMillis;
    this.endedAtMillis = nowMillis;
    this.lostTaskMillis = lostTaskMillis;
  }

  /** Nothing has failed: a task was late, and its inputs get speculative copies. */
  public void markAsLateness() {
    isLateness = true;
  }

  /** It struck a stage that shuffles, and not one that writes files. */
  public void markAsOfMaps() {
    isOfMaps = true;
  }

  /** Those of the repeated inputs that were mapped again because work on them was lost. */
  public int repeatedMaps() {
    return isOfMaps && !isLateness ? repeatedInputs : 0;
  }

  /** One of the inputs that it set back has been given to another task. */
  public void recordRepeat() {
    repeatedInputs++;
  }

  /** One of them has a result again. */
  public void recordRecovery(long nowMillis) {
    endedAtMillis = nowMillis;
  }

  public long endedAtMillis() {
    return endedAtMillis;
  }

  public int repeatedInputs() {
    return repeatedInputs;
  }
}
