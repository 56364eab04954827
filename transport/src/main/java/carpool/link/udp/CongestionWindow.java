package carpool.link.udp;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * How many bytes a sender may have unacknowledged. A pure state machine that moves once a round:
 * the time from sending a frame to its ack.
 *
 * <p>As in TCP Illinois (Liu, Basar, Srikant), loss decides the direction and delay the pace. While
 * the link's queue is short the window grows fast, and rare losses are taken for noise. Behind a
 * long queue a loss cuts it as CUBIC does (RFC 9438), and it grows with the time since, as in H-TCP
 * (Leith, Shorten): so it holds its own against TCP, while many senders with small windows lose
 * little.
 *
 * <p>On a wide pod even the least windows of all senders together overflow the link's queue. So
 * below the least window, a sender slows down further with a {@link BurstPause}. A {@link
 * QueueShare} limits both where the link may be slow.
 */
final class CongestionWindow {
  private static final int MAX_BYTES = 2 << 20;
  private static final int MIN_FRAMES = 2;
  private static final int INITIAL_FRAMES = 4;
  private static final double CUT = 0.7;
  private static final double FAST_GROWTH = 0.25;

  /** A pool shares a local network, so a round trip longer than this was spent in a queue. */
  private static final long SHORT_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** More loss than this is congestion even behind a short queue: the buffer may be shallow. */
  private static final double NOISE_LOSS_RATE = 0.03;

  /** For this long after a cut, the window grows by only {@link #MAX_CALM_FRAMES} a round. */
  private static final double CALM_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final double MAX_CALM_FRAMES = 0.1;

  /** On a wide pod each sender is slow, so there the calm also lasts for this many frames. */
  private static final double CROWDED_CALM_FRAMES = 150;

  /**
   * On a wide pod a window of W frames grows by at most this times W squared in a calm round. A
   * small window then loses no larger a share of its frames than a large one.
   */
  private static final double CROWDED_GROWTH = 0.0015;

  private static final double LOSS_RATE_GAIN = 1.0 / 256;
  private static final double IDLE_HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RESTART_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int frameBytes;
  private final QueueShare share;
  private final BurstPause pause;
  private double bytes;
  private long inFlightBytes;
  private double lossRate;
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
    bytes = INITIAL_FRAMES * frameBytes;
    share = new QueueShare(MIN_FRAMES * frameBytes, peers);
    pause = new BurstPause(MIN_FRAMES * frameBytes, peers, share, nowNanos);
    lastCutNanos = probingSinceNanos = lastActiveNanos = roundStartNanos = nowNanos;
    lastAckedNanos = nowNanos;
  }

  boolean hasRoom(long nowNanos) {
    return inFlightBytes < Math.min(bytes, share.limitBytes()) && pause.allowsSending(nowNanos);
  }

  long pauseLeftNanos(long nowNanos) {
    return pause.leftNanos(nowNanos);
  }

  int pauseMillis(long nowNanos) {
    return pause.millis(nowNanos);
  }

  /** A sender that does not pause yet starts to only if it is slow too, and behind a long queue. */
  void onPeersPause(int millis) {
    if (pause.isInUse() || millis > 0 && queueIsLong && mayPause()) {
      bytes = MIN_FRAMES * frameBytes;
      pause.moveTowards(millis);
    }
  }

  void onSent(int wireBytes, long nowNanos) {
    if (inFlightBytes == 0) {
      // Others have taken the link meanwhile, and the old window would hit it in one burst.
      long idleNanos = nowNanos - lastActiveNanos;
      shrinkUnusedTo(bytes * Math.pow(0.5, idleNanos / IDLE_HALF_LIFE_NANOS));
      probingSinceNanos += idleNanos;
      if (idleNanos > RESTART_AFTER_NANOS && pause.millis(nowNanos) == Ack.NOT_SENDING) {
        share.restart();
        startRound(nowNanos);
      }
    }
    pause.onSent(wireBytes, nowNanos);
    inFlightBytes += wireBytes;
    roundPeakBytes = Math.max(roundPeakBytes, inFlightBytes);
  }

  /** Takes a round trip without the time that the acker held its ack. */
  void onRoundTrip(long nanos) {
    roundLeastTripNanos = Math.min(roundLeastTripNanos, nanos);
    wasAnsweredSinceCut = true;
    share.onRoundTrip(nanos);
  }

  void onAcked(int wireBytes, long sentNanos, long nowNanos) {
    release(wireBytes, nowNanos);
    lossRate -= lossRate * LOSS_RATE_GAIN;
    framesSinceCut++;
    share.onAcked(wireBytes);
    lastAckedNanos = nowNanos;
    if (sentNanos - roundStartNanos >= 0 && roundLeastTripNanos != Long.MAX_VALUE) {
      // The least of a round, because busy processors add delays that are not the link's.
      queueIsLong = roundLeastTripNanos > SHORT_ROUND_TRIP_NANOS;
      share.onRound(roundPeakBytes, roundLeastTripNanos);
      if (pause.isInUse()) {
        framesSinceCut = 0;
        pause.onRound(Math.max(0, 1 - (double) roundLeastTripNanos / SHORT_ROUND_TRIP_NANOS));
      } else if (roundPeakBytes >= bytes) {
        bytes = Math.min(MAX_BYTES, bytes + growth(nowNanos));
      } else {
        shrinkUnusedTo(Math.max(bytes * CUT, 2.0 * roundPeakBytes));
      }
      startRound(nowNanos);
    }
  }

  void onLost(int wireBytes, long sentNanos, long nowNanos) {
    if (!pause.isInUse() && sentNanos - lastAckedNanos >= 0) {
      share.onRoundTrip(nowNanos - sentNanos);
    }
    release(wireBytes, nowNanos);
    // Without any answer there is no round trip to judge by, and the queue may well be full.
    if (mayPause() && (queueIsLong || !wasAnsweredSinceCut)) {
      if (cut(sentNanos, nowNanos)) {
        bytes = MIN_FRAMES * frameBytes;
        pause.slowDown();
        if (share.needsPauses()) {
          pause.start(nowNanos);
        }
      }
      return;
    }
    // What a long queue lost must not hold the window down once that queue has drained.
    if (!queueIsLong) {
      lossRate += (1 - lossRate) * LOSS_RATE_GAIN;
    }
    if (isCongested()) {
      cut(sentNanos, nowNanos);
    }
  }

  /** Takes back an {@link #onLost}, and with the last of its reasons the cut (RFC 4015). */
  void onFalseLoss(long sentNanos) {
    lossRate = Math.max(0, lossRate - LOSS_RATE_GAIN);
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
    return pause.isAllowed() && bytes <= INITIAL_FRAMES * frameBytes;
  }

  private boolean isCongested() {
    return queueIsLong || lossRate > NOISE_LOSS_RATE;
  }

  private double growth(long nowNanos) {
    if (!isCongested()) {
      probingSinceNanos = nowNanos;
      // Small windows wait for the acker's timer, so their rounds are slow.
      return Math.max(bytes * FAST_GROWTH, MIN_FRAMES * frameBytes);
    }
    double calms = (nowNanos - probingSinceNanos) / CALM_NANOS;
    double calmFrames = MAX_CALM_FRAMES;
    if (queueIsLong && pause.isAllowed()) {
      calms = Math.min(calms, framesSinceCut / CROWDED_CALM_FRAMES);
      calmFrames = Math.min(calmFrames, CROWDED_GROWTH * Math.pow(bytes / frameBytes, 2));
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
