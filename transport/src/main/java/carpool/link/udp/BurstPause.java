package carpool.link.udp;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Lets a sender go slower than its least window. It sends that window in one burst, waits for the
 * acks, and then pauses. Spacing single frames would give the same rate, but each frame would then
 * need an ack of its own. A pure state machine.
 *
 * <p>A loss lengthens the pause, and a short queue shortens it. Each of hundreds of senders sees
 * too few losses for that to be fair, and the unlucky ones would finish long after the link had
 * gone idle. So every ack carries the acker's own pause, and the sender moves halfway towards it.
 * The senders then act as one.
 */
final class BurstPause {
  /** Fewer senders than this fit their least windows into a queue, unless the link is slow. */
  private static final int MIN_PEERS = 32;

  /** Bounds the pause, so that TCP flows that keep the queue full cannot starve the frames. */
  private static final double MAX_NANOS_PER_PEER = TimeUnit.MILLISECONDS.toNanos(4);

  private static final double CUT = 0.6;

  /** Pauses vary at random by this share, or else the senders' bursts would come in waves. */
  private static final double JITTER = 0.3;

  /** Roughly how long a burst waits for its ack behind a long queue. */
  private static final double ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

  /** How much faster any round makes a sender. It decides how often a full queue loses a burst. */
  private static final double MIN_STEP = 0.001;

  /** How much faster an empty queue makes it. This is small, since all senders see it at once. */
  private static final double FIRST_STEP = 0.03;

  private static final double PEERS_WEIGHT = 0.5;

  /** A node counts as sending for this long after its next burst was due. */
  private static final double SENDING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final double STEP_GROWTH = 1.5;
  private static final double IDLE_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int burstBytes;
  private final IntSupplier peers;
  private final QueueShare share;
  private final SplittableRandom random;
  private double pauseNanos;
  private double pauseBeforeSlowDownNanos;
  private double step = FIRST_STEP;
  private long bytesInBurst;
  private long resumeNanos;
  private long lastSentNanos;

  BurstPause(int burstBytes, IntSupplier peers, QueueShare share, long nowNanos) {
    this.share = share;
    this.peers = peers;
    random = new SplittableRandom(nowNanos);
    this.burstBytes = burstBytes;
    resumeNanos = lastSentNanos = nowNanos;
  }

  boolean isAllowed() {
    return peers.getAsInt() >= MIN_PEERS || share.needsPauses();
  }

  boolean isInUse() {
    return pauseNanos > 0;
  }

  boolean allowsSending(long nowNanos) {
    return !isInUse() || bytesInBurst < burstBytes && leftNanos(nowNanos) == 0;
  }

  long leftNanos(long nowNanos) {
    return isInUse() ? Math.max(0, resumeNanos - nowNanos) : 0;
  }

  void onSent(int wireBytes, long nowNanos) {
    bytesInBurst += wireBytes;
    // What was learnt in one stage should not slow down a much later one.
    double idleNanos = overdueNanos(nowNanos) - IDLE_HALF_LIFE_NANOS;
    if (idleNanos > 0) {
      scaleRate(Math.pow(2, idleNanos / IDLE_HALF_LIFE_NANOS));
    }
    lastSentNanos = nowNanos;
  }

  /** Starts the pause if a whole burst has been sent. */
  void onAllAnswered(long nowNanos) {
    if (bytesInBurst >= burstBytes) {
      start(nowNanos);
    }
  }

  void start(long nowNanos) {
    bytesInBurst = 0;
    double meanNanos = pauseNanos + share.pauseNanos();
    resumeNanos = nowNanos + (long) (meanNanos * random.nextDouble(1 - JITTER, 1 + JITTER));
  }

  void slowDown() {
    pauseBeforeSlowDownNanos = pauseNanos;
    step = FIRST_STEP;
    scaleRate(CUT);
  }

  void undoSlowDown() {
    pauseNanos = Math.min(pauseNanos, pauseBeforeSlowDownNanos);
  }

  /**
   * Shortens the pause after a round: hardly at all behind a long queue, and by more for each
   * further round that meets a short one.
   *
   * @param emptiness from 0 for a long queue, to 1 for no queue at all
   */
  void onRound(double emptiness) {
    scaleRate(1 + MIN_STEP + emptiness * step);
    step = emptiness > 0 ? Math.min(1, step * STEP_GROWTH) : FIRST_STEP;
  }

  /** What to tell the senders whose frames this node acknowledges. */
  int millis(long nowNanos) {
    boolean isSending = overdueNanos(nowNanos) < SENDING_NANOS;
    return isSending ? (int) (pauseNanos / 1e6) : Ack.NOT_SENDING;
  }

  /** One node with a bad cable may have a very long pause, so its influence is bounded. */
  void moveTowards(int peersMillis) {
    double target = Math.min(peersMillis * 1e6, 2 * pauseNanos + ROUND_NANOS);
    pauseNanos = Math.min(maxNanos(), pauseNanos + PEERS_WEIGHT * (target - pauseNanos));
  }

  /** How long ago the next burst was due. */
  private double overdueNanos(long nowNanos) {
    return nowNanos - lastSentNanos - pauseNanos - (1 + JITTER) * share.pauseNanos();
  }

  private double maxNanos() {
    return peers.getAsInt() * MAX_NANOS_PER_PEER;
  }

  private void scaleRate(double factor) {
    pauseNanos =
        Math.max(0, Math.min(maxNanos(), (pauseNanos + ROUND_NANOS) / factor - ROUND_NANOS));
  }
}
