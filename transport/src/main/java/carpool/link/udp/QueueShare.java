package carpool.link.udp;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Keeps a sender to its share of the link's queue, in case the link is slow. A pure state machine.
 * See journal/bugs/slow-link-repeats-frames-beyond-the-load.md.
 *
 * <p>All nodes of a pod start to send at once, and the link may have become slow since they last
 * did. So a sender starts with only its share in flight, and later risks only a part of what has
 * arrived since. On a wide pod the share is less than one burst. There a sender on a slow link
 * pauses for so many round trips that only a few bursts are queued at a time.
 */
final class QueueShare {
  /** What any link's queue is assumed to hold. */
  private static final int QUEUE_BYTES = 256 << 10;

  /** What all senders start with. It is less, since each may go a frame beyond its limit. */
  private static final int START_BYTES = QUEUE_BYTES * 2 / 3;

  /** If the link then slows and drops all that is in flight, a round repeats this share at most. */
  private static final int ACKED_PER_RISKED = 8;

  /** A sound link's full queue delays a frame by less than this. */
  private static final long USUAL_TRIP_NANOS = QueueDelay.USUAL_FULL_NANOS;

  private static final long SLOW_TRIP_NANOS = 2 * USUAL_TRIP_NANOS;
  private static final double MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int burstBytes;
  private final IntSupplier peers;
  private long ackedBytes;

  QueueShare(int burstBytes, IntSupplier peers) {
    this.burstBytes = burstBytes;
    this.peers = peers;
  }

  /** Another frame may be sent while fewer bytes than this are in flight. */
  long limitBytes() {
    return Math.max(START_BYTES / senders(), ackedBytes / ACKED_PER_RISKED);
  }

  /** Call when the sender has been idle for so long that it knows nothing of the link. */
  void restart() {
    ackedBytes = 0;
  }

  void onAcked(int wireBytes) {
    ackedBytes += wireBytes;
  }

  /** Whether the link is slow, and one burst from each sender would overflow its queue. */
  boolean needsPauses(long tripNanos) {
    return tripNanos >= SLOW_TRIP_NANOS && queuesFilled() > 1;
  }

  /** What to add to a pause between bursts. It is zero on a link that is not slow. */
  double pauseNanos(long tripNanos) {
    return Math.min(MAX_PAUSE_NANOS, Math.max(0, tripNanos - USUAL_TRIP_NANOS) * queuesFilled());
  }

  private double queuesFilled() {
    return (double) senders() * burstBytes / QUEUE_BYTES;
  }

  private int senders() {
    return peers.getAsInt() + 1;
  }
}
