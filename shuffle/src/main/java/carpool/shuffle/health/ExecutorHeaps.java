package carpool.shuffle.health;

import java.util.HashMap;
import java.util.Map;

/** How much heap a pod's executors have, and which stages have lately run out of it. */
public final class ExecutorHeaps {
  /** For so long after a stage has run out of memory, it may be why an executor ends. */
  private static final long LATELY_MILLIS = 60_000;

  private static final long AFTERMATH_MILLIS = 3_000;

  private final Map<Integer, Long> bytesByNode = new HashMap<>();
  private final Map<Object, Long> ranOutAtMillisByStage = new HashMap<>();
  private boolean isLargerElsewhere;

  public void setBytes(int node, long bytes) {
    bytesByNode.put(node, bytes);
  }

  public long bytes(int node) {
    return bytesByNode.getOrDefault(node, 0L);
  }

  /** Says whether another pod has a node with more memory than any of this one's. */
  public void setLargerElsewhere(boolean isLarger) {
    isLargerElsewhere = isLarger;
  }

  public boolean isLargerElsewhere() {
    return isLargerElsewhere;
  }

  /**
   * @param stage any object that stands for the stage
   */
  public void recordShortage(Object stage, long nowMillis) {
    forgetOld(nowMillis);
    ranOutAtMillisByStage.put(stage, nowMillis);
  }

  /** The stage has failed, so only the tasks that it leaves behind can still fill a heap. */
  public void recordEnd(Object stage, long nowMillis) {
    ranOutAtMillisByStage.replace(stage, nowMillis - LATELY_MILLIS + AFTERMATH_MILLIS);
  }

  public boolean ranOutLately(Object stage, long nowMillis) {
    forgetOld(nowMillis);
    return ranOutAtMillisByStage.containsKey(stage);
  }

  public boolean anotherRanOutLately(Object stage, long nowMillis) {
    forgetOld(nowMillis);
    return ranOutAtMillisByStage.keySet().stream().anyMatch(other -> other != stage);
  }

  private void forgetOld(long nowMillis) {
    ranOutAtMillisByStage.values().removeIf(atMillis -> nowMillis - atMillis > LATELY_MILLIS);
  }
}
