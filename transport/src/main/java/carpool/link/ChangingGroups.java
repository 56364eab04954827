package carpool.link;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The {@link Groups} of a pool that gains and loses nodes. A change can move nodes to other blocks,
 * and the nodes do not all learn of it at the same moment. Two rules bridge that time. A sender
 * that has just learnt of a change uses the pod's address where the old and the new address differ.
 * And a receiver keeps listening to its old addresses for {@link #LINGER_SECONDS}.
 *
 * @param earlier what the slowest node may still believe until {@code settledNanos}
 */
public record ChangingGroups(Groups latest, Groups earlier, long settledNanos) {
  public static final long LINGER_SECONDS = 120;

  /** Nodes learn of a change from a ZooKeeper watch, mostly within a second. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(15);

  public static ChangingGroups settled(Groups groups, long nowNanos) {
    return new ChangingGroups(groups, groups, nowNanos);
  }

  public ChangingGroups changedTo(Groups next, long nowNanos) {
    return new ChangingGroups(
        next, isSettled(nowNanos) ? latest : earlier, nowNanos + SETTLING_NANOS);
  }

  public InetSocketAddress reaching(List<Integer> receivers, long nowNanos) {
    InetSocketAddress address = latest.reaching(receivers);
    return isSettled(nowNanos) || address.equals(earlier.reaching(receivers))
        ? address
        : latest.reachingWithoutBlocks(receivers);
  }

  private boolean isSettled(long nowNanos) {
    return nowNanos - settledNanos >= 0;
  }
}
