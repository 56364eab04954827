package carpool.node.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides from a series of probes whether multicast works, and when to probe next. A congested link
 * can lose a probe, and falling back to unicast would then add to the congestion. So once multicast
 * has worked, only several failures in a row count. Only {@link #works} is thread-safe.
 */
final class MulticastVerdict {
  private static final int FAILURES_TO_GIVE_UP = 4;
  private static final long FIRST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private volatile boolean works;
  private boolean hasWorked;
  private int failuresInARow;
  private long retryNanos = FIRST_RETRY_NANOS;
  private long probeAtNanos;

  MulticastVerdict(boolean worksUntilProbed, long nowNanos) {
    works = worksUntilProbed;
    probeAtNanos = nowNanos;
  }

  boolean works() {
    return works;
  }

  boolean isProbeDue(long nowNanos) {
    return nowNanos - probeAtNanos >= 0;
  }

  void record(boolean wasAnswered, long nowNanos) {
    hasWorked |= wasAnswered;
    failuresInARow = wasAnswered ? 0 : failuresInARow + 1;
    works = hasWorked && failuresInARow < FAILURES_TO_GIVE_UP;
    probeAtNanos = nowNanos + (wasAnswered ? MAX_INTERVAL_NANOS : retryNanos);
    retryNanos = wasAnswered ? FIRST_RETRY_NANOS : Math.min(MAX_INTERVAL_NANOS, 2 * retryNanos);
  }
}
