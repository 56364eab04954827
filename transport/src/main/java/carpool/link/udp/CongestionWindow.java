package carpool.link.udp;

import carpool.link.SendWindow;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * How many bytes a sender may have unacknowledged. A pure state machine that moves once a round:
 * the time from sending a frame to its ack.
 *
 * <p>As in TCP Illinois (Liu, Basar, Srikant), loss decides the direction and delay the pace. The
 * emptier the link's queue is, the faster the window grows, and behind a short queue a loss is
 * taken for noise. {@link QueueDelay} knows what is short on this link. Behind a long queue a loss
 * cuts the window as CUBIC does (RFC 9438), and it grows with the time since, as in H-TCP (Leith,
 * Shorten): so it holds its own against TCP, while many senders with small windows lose little.
 *
 * <p>A machine's own queue may hold seconds before it loses anything. So a round that takes longer
 * than {@link SendWindow#MAX_QUEUE_MICROS} cuts the window too.
 *
 * <p>On a wide pod even the least windows of all senders together overflow the link's queue. So
 * below the least window, a sender slows down further with a {@link BurstPause}. A {@link
 * QueueShare} limits both where the link may be slow.
 */
final class CongestionWindow {
  private static final int MAX_BYTES = 2 << 20;
  private static final int MAX_HEADER_BYTES = 100;
  private static final int MIN_FRAMES = 2;
  private static final int INITIAL_FRAMES = 4;
  private static final double CUT = 0.7;
  private static final double FAST_GROWTH = 0.25;

  /**
   * Behind a fast link's long queue, a pod's senders together shrink to this many bytes in flight
   * without waiting for a loss, as in Swift (Kumar and others). Each is gentler than a TCP flow,
   * but hundreds of them would leave a few flows next to nothing of a switch's buffer.
   */
  private static final double MAX_POD_BYTES = 40e6;

  private static final double YIELD = 0.05;

  /** For this long after a cut, the window grows by only {@link #MAX_CALM_FRAMES} a round. */
  private static final double CALM_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final double MAX_CALM_FRAMES = 0.07;

  /** On a wide pod each sender is slow, so there the calm also lasts for this many frames. */
  private static final double CROWDED_CALM_FRAMES = 150;

  /**
   * On a wide pod a window of W frames grows by at most this times W squared in a calm round. A
   * small window then loses no larger a share of its frames than a large one.
   */
  private static final double CROWDED_GROWTH = 0.001;

  private static final double CROWDED_GROWTH_WHEN_FAST = 0.004;

  private static final double IDLE_HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A sender that had nothing to send for this long, and two trips, is starting a new round. */
  private static final long RESTART_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final int frameBytes;
  private final IntSupplier peers;
  private final QueueDelay delay;
  private final QueueShare share;
  private final BurstPause pause;
  private double bytes;
  private long inFlightBytes;
  private boolean isIdle;
  private boolean queueIsLong;
  private long lastCutNanos;
  private long probingSinceNanos;
  private long lastActiveNanos;
  private long lastAckedNanos;
  private long framesSinceCut;
  private boolean wasAnsweredSinceCut;

  private double bytesBeforeCut;
  private long probingBeforeCutNanos;
  private long framesBeforeCut;
  private int reasonsForCut;

  private long roundStartNanos;
  private long roundPeakBytes;
  private long roundLeastTripNanos = Long.MAX_VALUE;

  CongestionWindow(int frameBytes, IntSupplier peers, long nowNanos) {
    this.frameBytes = frameBytes;
    this.peers = peers;
    bytes = INITIAL_FRAMES * frameBytes;
    share = new QueueShare(MIN_FRAMES * frameBytes, peers);
    delay = new QueueDelay(nowNanos);
    pause = new BurstPause(MIN_FRAMES * frameBytes, peers, share, delay, nowNanos);
    lastCutNanos = probingSinceNanos = lastActiveNanos = roundStartNanos = nowNanos;
    lastAckedNanos = nowNanos;
  }

  boolean hasRoom(long nowNanos) {
    return inFlightBytes < limitBytes() && pause.allowsSending(nowNanos);
  }

  long limitBytes() {
    return Math.min((long) bytes, share.limitBytes());
  }

  long inFlightBytes() {
    return inFlightBytes;
  }

  /** Whether a frame with this payload is the last that there is room for. */
  boolean isFilledBy(int payloadBytes) {
    int wireBytes = payloadBytes == 0 ? 0 : payloadBytes + MAX_HEADER_BYTES;
    return inFlightBytes + wireBytes >= limitBytes() || pause.isEndedBy(wireBytes);
  }

  QueueDelay delay() {
    return delay;
  }

  long pauseLeftNanos(long nowNanos) {
    return pause.leftNanos(nowNanos);
  }

  Ack.Pace pace(long nowNanos) {
    return new Ack.Pace(pause.micros(nowNanos), delay.fullMicros());
  }

  /** Takes what an ack says of its acker's pace. Call after {@link #onRoundTrip}. */
  void onAnswer(Ack.Pace pace, long nowNanos) {
    if (delay.isQuick()) {
      pause.onQuickAnswer(nowNanos);
    }
    delay.onPeersFullDelay(pace.fullQueueMicros());
    int micros = pace.pauseMicros();
    if (micros == Ack.NOT_SENDING) {
      return;
    }
    // A sender that does not pause yet starts to only if it is slow too, and behind a long queue.
    if (pause.isInUse() || micros > 0 && queueIsLong && mayPause()) {
      bytes = MIN_FRAMES * frameBytes;
      pause.moveTowards(micros);
    }
  }

  void onNothingToSend(long nowNanos) {
    isIdle = inFlightBytes == 0;
  }

  /** Call before asking what a frame does to the window, and then {@link #onSent}. */
  void beforeSending(long nowNanos) {
    if (inFlightBytes == 0) {
      // Others have taken the link meanwhile, and the old window would hit it in one burst.
      long idleNanos = nowNanos - lastActiveNanos;
      shrinkUnusedTo(bytes * Math.pow(0.5, idleNanos / IDLE_HALF_LIFE_NANOS));
      probingSinceNanos += idleNanos;
      if (isIdle && idleNanos > RESTART_AFTER_NANOS + 2 * delay.tripNanos()) {
        share.restart();
        // Slow trips are still worth knowing while the pause that they led to lasts.
        if (delay.isQuick() || pause.micros(nowNanos) == Ack.NOT_SENDING) {
          delay.forgetRecentTrips();
        }
        startRound(nowNanos);
      }
    }
    isIdle = false;
  }

  void onSent(int wireBytes, long nowNanos) {
    pause.onSent(wireBytes, nowNanos);
    inFlightBytes += wireBytes;
    roundPeakBytes = Math.max(roundPeakBytes, inFlightBytes);
  }

  /** Takes a round trip without the time that the acker held its ack. */
  void onRoundTrip(long nanos) {
    roundLeastTripNanos = Math.min(roundLeastTripNanos, nanos);
    wasAnsweredSinceCut = true;
    delay.onRoundTrip(nanos);
  }

  void onAcked(int wireBytes, long sentNanos, long nowNanos) {
    release(wireBytes, nowNanos);
    delay.onAcked();
    framesSinceCut++;
    share.onAcked(wireBytes);
    lastAckedNanos = nowNanos;
    if (sentNanos - roundStartNanos >= 0 && roundLeastTripNanos != Long.MAX_VALUE) {
      // The least of a round, because busy processors add delays that are not the link's.
      delay.onRound(nowNanos);
      double emptiness = delay.emptiness(roundLeastTripNanos);
      queueIsLong = emptiness == 0;
      if (pause.isInUse()) {
        framesSinceCut = 0;
        pause.onRound(emptiness);
      } else if (TimeUnit.NANOSECONDS.toMicros(roundLeastTripNanos) > SendWindow.MAX_QUEUE_MICROS) {
        bytes = Math.max(MIN_FRAMES * frameBytes, Math.min(bytes, roundPeakBytes) * CUT);
        probingSinceNanos = nowNanos;
      } else if (roundPeakBytes >= bytes) {
        bytes = Math.min(MAX_BYTES, bytes + growth(emptiness, nowNanos));
      } else {
        shrinkUnusedTo(Math.max(bytes * CUT, 2.0 * roundPeakBytes));
      }
      startRound(nowNanos);
    }
  }

  /** A sender that has no answer at all takes its wait for a round trip. */
  void onTimeout(int wireBytes, long sentNanos, long nowNanos) {
    if (!pause.isInUse() && sentNanos - lastAckedNanos >= 0) {
      delay.onRoundTrip(nowNanos - sentNanos);
    }
    onLost(wireBytes, sentNanos, nowNanos);
  }

  void onLost(int wireBytes, long sentNanos, long nowNanos) {
    release(wireBytes, nowNanos);
    boolean isCongested = delay.onLost(queueIsLong);
    queueIsLong |= isCongested;
    // Without any answer there is no round trip to judge by, and the queue may well be full.
    if (mayPause() && (isCongested || !wasAnsweredSinceCut)) {
      if (cut(sentNanos, nowNanos)) {
        bytes = MIN_FRAMES * frameBytes;
        pause.slowDown();
        if (share.needsPauses(delay.tripNanos())) {
          pause.start(nowNanos);
        }
      }
      return;
    }
    if (isCongested) {
      cut(sentNanos, nowNanos);
    }
  }

  /** Takes back an {@link #onLost}, and with the last of its reasons the cut (RFC 4015). */
  void onFalseLoss(long sentNanos) {
    delay.onFalseLoss();
    if (sentNanos - lastCutNanos < 0 && reasonsForCut > 0 && --reasonsForCut == 0) {
      bytes = Math.max(bytes, bytesBeforeCut);
      probingSinceNanos = probingBeforeCutNanos;
      framesSinceCut = framesBeforeCut;
      pause.undoSlowDown();
    }
  }

  /** Frees a frame whose fate says nothing about the link. */
  void release(int wireBytes, long nowNanos) {
    inFlightBytes -= wireBytes;
    lastActiveNanos = nowNanos;
    if (inFlightBytes == 0) {
      pause.onAllAnswered(nowNanos);
    }
  }

  /** Slows down and returns true, unless the frame that prompts it was sent before the last cut. */
  boolean cut(long sentNanos, long nowNanos) {
    boolean isNew = sentNanos - lastCutNanos >= 0;
    if (isNew) {
      framesBeforeCut = framesSinceCut;
      framesSinceCut = 0;
      wasAnsweredSinceCut = false;
      bytesBeforeCut = bytes;
      probingBeforeCutNanos = probingSinceNanos;
      reasonsForCut = 0;
      bytes = Math.max(MIN_FRAMES * frameBytes, bytes * CUT);
      lastCutNanos = probingSinceNanos = nowNanos;
      startRound(nowNanos);
    }
    reasonsForCut++;
    return isNew;
  }

  private boolean mayPause() {
    return pause.isAllowed()
        && bytes <= (delay.isFast() ? MIN_FRAMES : INITIAL_FRAMES) * frameBytes;
  }

  private double growth(double emptiness, long nowNanos) {
    if (emptiness > 0) {
      probingSinceNanos = nowNanos;
      return emptiness * Math.max(bytes * FAST_GROWTH, frameBytes);
    }
    if (delay.isFast() && bytes * peers.getAsInt() > MAX_POD_BYTES) {
      return Math.max(-YIELD * bytes, MIN_FRAMES * frameBytes - bytes);
    }
    double calms = (nowNanos - probingSinceNanos) / CALM_NANOS;
    double calmFrames = MAX_CALM_FRAMES;
    if (pause.isAllowed()) {
      calms = Math.min(calms, framesSinceCut / CROWDED_CALM_FRAMES);
      double crowdedGrowth = delay.isFast() ? CROWDED_GROWTH_WHEN_FAST : CROWDED_GROWTH;
      calmFrames = Math.min(calmFrames, crowdedGrowth * Math.pow(bytes / frameBytes, 2));
    }
    double excess = Math.max(0, calms - 1);
    return Math.min(bytes * FAST_GROWTH, frameBytes * calmFrames * (1 + 5 * excess * excess));
  }

  private void shrinkUnusedTo(double target) {
    bytes = Math.min(bytes, Math.max(INITIAL_FRAMES * frameBytes, target));
  }

  private void startRound(long nowNanos) {
    roundStartNanos = nowNanos;
    roundPeakBytes = inFlightBytes;
    roundLeastTripNanos = Long.MAX_VALUE;
  }
}
