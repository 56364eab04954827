package carpool.shuffle.health;

import java.util.Collection;
import java.util.Comparator;

/**
 * When over a quarter of a pod is late together, it is no node's fault: their host is short of
 * processors, say, or the driver's messages are queued on a full link. Moving their work would only
 * add to that.
 */
public final class SharedLag {
  public static final long MAX_MILLIS = 30_000;

  private static final int MIN_NODES_OF_A_CROWD = 3;

  private SharedLag() {}

  /** The lag that so many nodes have reached, or 0 if too few have one. */
  public static long of(Collection<Long> lagMillisByNode, int podNodes) {
    return lagMillisByNode.stream()
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(MIN_NODES_OF_A_CROWD - 1, podNodes / 4))
        .findFirst()
        .map(lag -> Math.max(0, Math.min(lag, MAX_MILLIS)))
        .orElse(0L);
  }
}
