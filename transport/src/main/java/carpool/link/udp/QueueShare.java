package carpool.link.udp;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Keeps a sender to its share of the link's queue, while the link may be slow. A pure state
 * machine. See journal/bugs/slow-link-repeats-frames-beyond-the-load.md.
 *
 * <p>All nodes of a pod start to send at once, and the link may have become slow since they last
 * did. So a sender starts with only its share in flight, and doubles that in each quick round. On a
 * wide pod the share is less than one burst. There a sender on a slow link pauses for so many round
 * trips that only a few bursts are queued at a time.
 */
final class QueueShare {
  /** What any link's queue is assumed to hold. */
  private static final int QUEUE_BYTES = 256 << 10;

  /** What all senders start with. It is less, since each may go a frame beyond its limit. */
  private static final int START_BYTES = QUEUE_BYTES * 2 / 3;

  /** Others may keep the queue long for good, so the limit also grows with what has arrived. */
  private static final int ACKED_PER_RISKED = 8;

  /** A sound link's full queue delays a frame by less than this. */
  private static final long USUAL_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long SLOW_TRIP_NANOS = 2 * USUAL_TRIP_NANOS;
  private static final double MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One long trip may be an acker's wait for a processor, so the least of this many counts. */
  private static final int RECENT_TRIPS = 5;

  private final int burstBytes;
  private final IntSupplier peers;
  private final Queue<Long> recentTripsNanos = new ArrayDeque<>();
  private long provenBytes;
  private long ackedBytes;
  private long tripNanos;

  QueueShare(int burstBytes, IntSupplier peers) {
    this.burstBytes = burstBytes;
    this.peers = peers;
  }

  /** Another frame may be sent while fewer bytes than this are in flight. */
  long limitBytes() {
    return Math.max(
        START_BYTES / senders(), Math.max(2 * provenBytes, ackedBytes / ACKED_PER_RISKED));
  }

  /** Call when the sender has been idle for so long that it knows nothing of the link. */
  void restart() {
    provenBytes = ackedBytes = 0;
    recentTripsNanos.clear();
  }

  void onAcked(int wireBytes) {
    ackedBytes += wireBytes;
  }

  void onRoundTrip(long nanos) {
    if (recentTripsNanos.size() == RECENT_TRIPS) {
      recentTripsNanos.remove();
    }
    recentTripsNanos.add(nanos);
    tripNanos = Collections.min(recentTripsNanos);
  }

  /** Call when a round has ended in which at most so many bytes were in flight. */
  void onRound(long peakBytes, long leastTripNanos) {
    if (leastTripNanos < USUAL_TRIP_NANOS) {
      provenBytes = Math.max(provenBytes, peakBytes);
    }
  }

  /** Whether the link is slow, and one burst from each sender would overflow its queue. */
  boolean needsPauses() {
    return tripNanos >= SLOW_TRIP_NANOS && queuesFilled() > 1;
  }

  /** What to add to a pause between bursts. It is zero on a link that is not slow. */
  double pauseNanos() {
    return Math.min(MAX_PAUSE_NANOS, Math.max(0, tripNanos - USUAL_TRIP_NANOS) * queuesFilled());
  }

  private double queuesFilled() {
    return (double) senders() * burstBytes / QUEUE_BYTES;
  }

  private int senders() {
    return peers.getAsInt() + 1;
  }
}
