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
  private static final double MAX_FULL_TRIPS_PER_PEER = 1.0 / 15;

  private static final double CUT = 0.6;

  /** Pauses vary at random by this share, or else the senders' bursts would come in waves. */
  private static final double JITTER = 0.3;

  /** Roughly how long a burst waits for its ack behind a long queue. */
  private static final double FULL_TRIPS_IN_A_ROUND = 1.2;

  /** How much faster any round makes a sender. It decides how often a full queue loses a burst. */
  private static final double MIN_STEP = 0.001;

  private static final double MIN_STEP_WHEN_FAST = 0.005;

  /** How much faster an empty queue makes it. This is small, since all senders see it at once. */
  private static final double FIRST_STEP = 0.03;

  private static final double NEARLY_EMPTY = 0.8;
  private static final double PEERS_WEIGHT = 0.5;

  /** A node counts as sending for this long after its next burst was due. */
  private static final double SENDING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final double STEP_GROWTH = 1.5;
  private static final double IDLE_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int burstBytes;
  private final IntSupplier peers;
  private final QueueShare share;
  private final QueueDelay delay;
  private final SplittableRandom random;
  private double pauseNanos;
  private double pauseBeforeSlowDownNanos;
  private double pauseWhenEmptyNanos;
  private double step = FIRST_STEP;
  private long bytesInBurst;
  private long resumeNanos;
  private long lastSentNanos;

  BurstPause(int burstBytes, IntSupplier peers, QueueShare share, QueueDelay delay, long nowNanos) {
    this.delay = delay;
    this.share = share;
    this.peers = peers;
    random = new SplittableRandom(nowNanos);
    this.burstBytes = burstBytes;
    resumeNanos = lastSentNanos = nowNanos;
  }

  boolean isAllowed() {
    return peers.getAsInt() >= MIN_PEERS || share.needsPauses(delay.tripNanos());
  }

  boolean isInUse() {
    return pauseNanos > 0;
  }

  boolean allowsSending(long nowNanos) {
    return !isInUse() || bytesInBurst < burstBytes && leftNanos(nowNanos) == 0;
  }

  /** Whether so many more bytes complete a burst. */
  boolean isEndedBy(int bytes) {
    return isInUse() && bytesInBurst + bytes >= burstBytes;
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
    double meanNanos = pauseNanos + share.pauseNanos(delay.tripNanos());
    resumeNanos = nowNanos + (long) (meanNanos * random.nextDouble(1 - JITTER, 1 + JITTER));
  }

  /** A timeout may have been taken for a slow link, which a quick answer then disproves. */
  void onQuickAnswer(long nowNanos) {
    resumeNanos = nowNanos + Math.min(resumeNanos - nowNanos, (long) ((1 + JITTER) * pauseNanos));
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
    if (emptiness > NEARLY_EMPTY && delay.isFast()) {
      // Another's burst has ended, so the pause that worked before it is tried again, once.
      double before = pauseNanos;
      pauseNanos = Math.min(pauseNanos, pauseWhenEmptyNanos);
      pauseWhenEmptyNanos = pauseNanos == 0 ? 0 : before;
    }
    scaleRate(1 + (delay.isFast() ? MIN_STEP_WHEN_FAST : MIN_STEP) + emptiness * step);
    step = emptiness > 0 ? Math.min(1, step * STEP_GROWTH) : FIRST_STEP;
  }

  /** What to tell the senders whose frames this node acknowledges. */
  int micros(long nowNanos) {
    boolean isSending = overdueNanos(nowNanos) < SENDING_NANOS;
    return isSending ? (int) (pauseNanos / 1e3) : Ack.NOT_SENDING;
  }

  /** One node with a bad cable may have a very long pause, so its influence is bounded. */
  void moveTowards(int peersMicros) {
    double target = Math.min(peersMicros * 1e3, 2 * pauseNanos + roundNanos());
    pauseNanos = Math.min(maxNanos(), pauseNanos + PEERS_WEIGHT * (target - pauseNanos));
  }

  /** How long ago the next burst was due. */
  private double overdueNanos(long nowNanos) {
    return nowNanos
        - lastSentNanos
        - pauseNanos
        - (1 + JITTER) * share.pauseNanos(delay.tripNanos());
  }

  private double maxNanos() {
    return peers.getAsInt() * MAX_FULL_TRIPS_PER_PEER * delay.fullNanos();
  }

  private double roundNanos() {
    return FULL_TRIPS_IN_A_ROUND * delay.fullNanos();
  }

  private void scaleRate(double factor) {
    pauseNanos =
        Math.max(0, Math.min(maxNanos(), (pauseNanos + roundNanos()) / factor - roundNanos()));
  }
}
