package carpool.shuffle.tasks;

import java.util.HashSet;
import java.util.Set;

/**
 * Tells when a stage should stop waiting for the holders of a file that it reads. It goes by the
 * whole stage: each input's own retries queue behind all the others', which fail as slowly.
 */
final class MissingInputTimeout {
  /** Longer than it takes to restart a daemon, or to replace a lost copy. */
  static final long MAX_MILLIS = 30_000;

  private final Set<Integer> deniedNodes = new HashSet<>();
  private long sinceMillis;
  private long lastMillis;

  /** Call it when a task has finished, which shows that the stage is making progress. */
  void reset() {
    deniedNodes.clear();
  }

  /**
   * Takes note that no holder gave the node a file, and says whether to give up. One node's word is
   * not enough, for it may be the one that is cut off. Nor are two brief faults that fall, far
   * apart, within one long task.
   */
  boolean recordFailure(int deniedNode, long nowMillis) {
    if (nowMillis - lastMillis > MAX_MILLIS) {
      reset();
    }
    lastMillis = nowMillis;
    if (deniedNodes.isEmpty()) {
      sinceMillis = nowMillis;
    }
    deniedNodes.add(deniedNode);
    return deniedNodes.size() > 1 && nowMillis - sinceMillis >= MAX_MILLIS;
  }
}
