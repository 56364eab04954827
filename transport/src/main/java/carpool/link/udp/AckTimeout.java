package carpool.link.udp;

import java.util.concurrent.TimeUnit;

/** How long to wait for an ack, as in RFC 6298. */
final class AckTimeout {
  /** Covers the acker's delay, and its garbage collector or a wait for a processor. */
  private static final long MIN_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long meanNanos = TimeUnit.MILLISECONDS.toNanos(100);
  private long deviationNanos = TimeUnit.MILLISECONDS.toNanos(100);
  private double slackNanos = MIN_SLACK_NANOS;

  /** Rare long delays hardly move the deviation, so a false alarm widens the slack for a while. */
  void onTooShort() {
    slackNanos = Math.min(MAX_NANOS, slackNanos * 1.5);
  }

  void onRoundTrip(long nanos) {
    slackNanos -= (slackNanos - MIN_SLACK_NANOS) / 256;
    deviationNanos += (Math.abs(nanos - meanNanos) - deviationNanos) / 4;
    meanNanos += (nanos - meanNanos) / 8;
  }

  long nanos() {
    return Math.min(MAX_NANOS, meanNanos + Math.max((long) slackNanos, 4 * deviationNanos));
  }
}
