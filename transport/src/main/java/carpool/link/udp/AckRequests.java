package carpool.link.udp;

import carpool.link.udp.Acker.Flight;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a sender asks an acker to answer at once. An acker that is not asked waits for more
 * frames, which on a fast link wastes hundreds of round trips. A pure state machine.
 *
 * <p>A frame asks if the sender will be waiting for its ack. If none comes, an empty frame asks
 * again, as after QUIC's probe timeout (RFC 9002). Such a probe repeats no payload and cuts no
 * window, so it can be far quicker than an {@link AckTimeout}. It still costs two small packets, so
 * it comes later while probes turn out needless, as they do where nodes wait for processors.
 */
final class AckRequests {
  /** An ack costs about 2% of this many bytes. */
  private static final int BYTES_WORTH_AN_ACK = 4 << 10;

  private static final double MIN_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final double FIRST_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final double MAX_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Each unanswered probe makes the next wait so many times longer. */
  private static final double BACKOFF = 1.5;

  /** Before a round's first answer the link may be slow, with a queue that probes would crowd. */
  private static final double BLIND_BACKOFF = 4;

  private static final double MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int TICKS_FOR_A_PROBE = 4;

  /** What a sender has asked of one acker. */
  static final class Asked {
    private long lastAskedNanos;
    private long lastSentNanos;
    private int unaskedBytes;

    /** The turn of the last frame that asked. */
    private long turn = -1;

    /** How many probes have followed the last frame. */
    private int probes;

    Asked(long nowNanos) {
      lastAskedNanos = nowNanos - AckLog.MAX_DELAY_NANOS;
    }
  }

  private final CongestionWindow window;
  private final QueueDelay delay;
  private double slackNanos = FIRST_SLACK_NANOS;

  AckRequests(CongestionWindow window) {
    delay = window.delay();
    this.window = window;
  }

  /**
   * Notes a frame that is about to be sent, and returns whether it should ask.
   *
   * @param nextAckerOrNull who will have the next frame, if there is one
   */
  boolean onFrame(Acker acker, long turn, int bytes, Acker nextAckerOrNull, long nowNanos) {
    Asked asked = acker.asked;
    asked.unaskedBytes = (acker.flights.isEmpty() ? 0 : asked.unaskedBytes) + bytes;
    asked.lastSentNanos = nowNanos;
    asked.probes = 0;
    long inFlightBytes = window.inFlightBytes() + bytes;
    boolean freesTheWindow = window.isFilledBy(bytes) && 3L * asked.unaskedBytes > inFlightBytes;
    // A sender that only waits for its disk would otherwise ask with every frame.
    boolean isInAHurry = nextAckerOrNull != null || 2 * inFlightBytes >= window.limitBytes();
    boolean isWorthIt =
        isInAHurry && asked.unaskedBytes >= BYTES_WORTH_AN_ACK
            || nowNanos - asked.lastAskedNanos >= AckLog.MAX_DELAY_NANOS;
    // Behind a slow link's long queue, an acker's wait costs a round little.
    if (delay.isQuick() && (freesTheWindow || nextAckerOrNull != acker && isWorthIt)) {
      asked.turn = turn;
      asked.lastAskedNanos = nowNanos;
      asked.unaskedBytes = 0;
      return true;
    }
    return false;
  }

  /** Whether to probe an acker that had not answered when the sockets were last read. */
  boolean isProbeDue(Acker acker, long readNanos) {
    return mayProbe(acker) && readNanos - acker.asked.lastSentNanos >= waitNanos(acker);
  }

  void onProbe(Acker acker, long nowNanos) {
    acker.asked.probes++;
    acker.asked.lastSentNanos = nowNanos;
  }

  /** How often to look whether this acker's probe is due. */
  long tickNanos(Acker acker) {
    return mayProbe(acker) ? waitNanos(acker) / TICKS_FOR_A_PROBE : Long.MAX_VALUE;
  }

  /** Call before the ack's frames are taken from those in flight. */
  void onAck(Acker acker, Ack ack) {
    Flight last = acker.flights.peekLast();
    if (last == null || ack.turn() < last.turn()) {
      return;
    }
    boolean wasNothingLost =
        ack.turn() == last.turn() || ack.confirms(last.turn()) && acker.asked.turn != last.turn();
    if (acker.asked.probes == 0) {
      slackNanos -= (slackNanos - MIN_SLACK_NANOS) / 256;
    } else if (wasNothingLost) {
      slackNanos = Math.min(MAX_SLACK_NANOS, slackNanos * 1.5);
    } else {
      slackNanos = Math.max(MIN_SLACK_NANOS, slackNanos * 0.7);
    }
  }

  private boolean mayProbe(Acker acker) {
    return delay.isQuick() && acker.isAnswering() && !acker.flights.isEmpty();
  }

  private long waitNanos(Acker acker) {
    Asked asked = acker.asked;
    boolean isAwaited =
        asked.turn >= acker.flights.element().turn()
            || asked.probes > 0
            || asked.unaskedBytes >= BYTES_WORTH_AN_ACK && window.isFilledBy(0);
    long tripNanos = delay.tripNanos();
    double nanos = tripNanos == 0 ? FIRST_SLACK_NANOS + slackNanos : 2 * tripNanos + slackNanos;
    if (asked.probes > 0) {
      nanos *= Math.pow(tripNanos == 0 ? BLIND_BACKOFF : BACKOFF, asked.probes);
    }
    long heldNanos = isAwaited ? 0 : AckLog.MAX_DELAY_NANOS + 2 * Endpoint.MAX_TICK_NANOS;
    return (long) Math.min(nanos, MAX_WAIT_NANOS) + heldNanos;
  }
}
