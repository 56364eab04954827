package carpool.link.udp;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Learns how long a round trip takes when the link's queue is empty, and when it is full. The
 * second may be 1 ms on a fast link and 60 on a slow one, so the congestion control measures its
 * delays and pauses against it. A pure state machine. See journal/fast-links.md.
 *
 * <p>A lone loss may be noise, and a long trip may be a wait for a processor. Only heavy loss
 * proves that the queue is full, so the delay is first learnt from the trips that come with that.
 */
final class QueueDelay {
  /** A slow link's full queue. It is assumed until a shorter one has been seen. */
  static final long USUAL_FULL_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** A queue is long from this share of a full one. */
  private static final double LONG = 1.0 / 3;

  /** Hosts add about this much to a trip by themselves, so a shorter queue cannot be seen. */
  private static final double MIN_QUEUE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A pool shares a local network, so whatever a trip takes beyond this was spent in a queue. */
  private static final double MAX_EMPTY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** More loss than this is an overflowing queue, however short the trips are. */
  private static final double HEAVY_LOSS_RATE = 0.12;

  private static final double LOSS_RATE_GAIN = 1.0 / 128;

  /** Random losses come unevenly, so more than their mean are allowed for, and a few at once. */
  private static final double NOISE_MARGIN = 2;

  private static final double MAX_EXPECTED_LOSSES = 5;
  private static final double MAX_NOISE_RATE = HEAVY_LOSS_RATE / NOISE_MARGIN;
  private static final double NOISE_MEMORY = 1 - 1.0 / 4096;

  /** The rate of noise starts from so many frames without a loss. */
  private static final int UNSEEN_FRAMES = 20;

  /** The link may have changed, so a delay that no loss confirms doubles in this time. */
  private static final double DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A run of bad luck can pass for heavy loss, so each loss that is noise lengthens the delay. */
  private static final double GROWTH_FOR_NOISE = 1.01;

  /**
   * Random losses come at any delay, so only those from this share of the learnt one correct it.
   */
  private static final double NEARLY_FULL = 0.8;

  /** One long trip may be an acker's wait for a processor, so the least of this many counts. */
  private static final int RECENT_TRIPS = 5;

  private final long[] recentTripsNanos = new long[RECENT_TRIPS];
  private int latestTrip;
  private long tripNanos;
  private double emptyNanos = MAX_EMPTY_NANOS;
  private double fullNanos = USUAL_FULL_NANOS;
  private double lossRate;
  private long agedAtNanos;

  private double ackedWhenShort;
  private double lostWhenShort;

  /** How many losses the rate of loss behind a short queue still explains. */
  private double expectedLosses;

  QueueDelay(long nowNanos) {
    agedAtNanos = nowNanos;
    forgetRecentTrips();
  }

  /** The least of the last few round trips, or 0 if there are none. */
  long tripNanos() {
    return tripNanos;
  }

  /** Whether the last trips met no queue that would be long on a slow link. */
  boolean isQuick() {
    return tripNanos < LONG * USUAL_FULL_NANOS;
  }

  /** How long a round trip takes behind a full queue. */
  double fullNanos() {
    return fullNanos;
  }

  /** Whether the link's queue has been seen to drain faster than a slow link's. */
  boolean isFast() {
    return fullNanos < USUAL_FULL_NANOS;
  }

  /** From 1 for a trip that met no queue, to 0 for one that met a long queue. */
  double emptiness(long someTripNanos) {
    double longNanos = LONG * (fullNanos - emptyNanos);
    return Math.max(0, Math.min(1, 1 - (someTripNanos - emptyNanos) / longNanos));
  }

  void forgetRecentTrips() {
    Arrays.fill(recentTripsNanos, Long.MAX_VALUE);
    tripNanos = 0;
  }

  void onRoundTrip(long nanos) {
    latestTrip = (latestTrip + 1) % RECENT_TRIPS;
    recentTripsNanos[latestTrip] = tripNanos = nanos;
    for (long recent : recentTripsNanos) {
      tripNanos = Math.min(tripNanos, recent);
    }
    emptyNanos = Math.min(emptyNanos, nanos);
  }

  void onRound(long nowNanos) {
    setFull(fullNanos * Math.pow(2, (nowNanos - agedAtNanos) / DOUBLING_NANOS));
    agedAtNanos = nowNanos;
  }

  void onAcked() {
    lossRate -= lossRate * LOSS_RATE_GAIN;
    lostWhenShort *= NOISE_MEMORY;
    ackedWhenShort = ackedWhenShort * NOISE_MEMORY + (wasLatestTripShort() ? 1 : 0);
    double noiseRate = Math.min(MAX_NOISE_RATE, lostWhenShort / (ackedWhenShort + UNSEEN_FRAMES));
    expectedLosses = Math.min(MAX_EXPECTED_LOSSES, expectedLosses + NOISE_MARGIN * noiseRate);
  }

  /**
   * Returns whether a loss shows congestion, and not noise.
   *
   * @param wasQueueLong whether the last round met a long queue
   */
  boolean onLost(boolean wasQueueLong) {
    if (wasLatestTripShort()) {
      lostWhenShort++;
    }
    // Where nodes wait for processors, most trips are long even if the queue is empty.
    if (wasQueueLong && !isFast() && expectedLosses >= 1) {
      expectedLosses--;
      return false;
    }
    if (wasQueueLong || isFast() && emptiness(tripNanos) == 0) {
      if (isFast() && tripNanos > NEARLY_FULL * fullNanos) {
        setFull(fullNanos + (Math.min(tripNanos, 1.5 * fullNanos) - fullNanos) / 4);
      }
      return true;
    }
    lossRate += (1 - lossRate) * LOSS_RATE_GAIN;
    if (lossRate < HEAVY_LOSS_RATE) {
      setFull(fullNanos * GROWTH_FOR_NOISE);
      return false;
    }
    // The queue may have filled only just now, so this goes by the latest trip. It then takes
    // further losses to be sure again.
    setFull(Math.min(fullNanos, recentTripsNanos[latestTrip]));
    lossRate *= 0.75;
    lostWhenShort = 0;
    return true;
  }

  /** Takes back an {@link #onLost}. */
  void onFalseLoss() {
    lossRate = Math.max(0, lossRate - LOSS_RATE_GAIN);
    lostWhenShort = Math.max(0, lostWhenShort - 1);
  }

  /** What to tell the senders whose frames this node acknowledges: 0 unless {@link #isFast}. */
  int fullMicros() {
    return isFast() ? (int) (fullNanos / 1e3) : 0;
  }

  /** A sender that had not learnt the delay would take the link from those that have. */
  void onPeersFullDelay(int micros) {
    if (micros > 0) {
      setFull(isFast() ? Math.sqrt(fullNanos * micros * 1e3) : micros * 1e3);
    }
  }

  private boolean wasLatestTripShort() {
    return emptiness(recentTripsNanos[latestTrip]) > 0;
  }

  private void setFull(double nanos) {
    fullNanos = Math.min(USUAL_FULL_NANOS, Math.max(nanos, emptyNanos + MIN_QUEUE_NANOS));
  }
}
