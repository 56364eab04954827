package carpool.shuffle.health;

import carpool.shuffle.health.LinkGauge.Reading;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The link's rate, on which every choice of r and of writers rests. It starts from the pool file's
 * figure, and follows what the pod's transfers achieve. See journal/link-rate.md.
 *
 * <p>Transfers that are faster than the figure disprove it. Slow ones do not, since they may be
 * waiting for processors or disks. So either only prompts a {@link LinkGauge}. That fills the link,
 * so a mere suspicion is checked with few bytes: enough to fill the link if it has narrowed.
 */
public final class LinkRate {
  public static final long OBSERVE_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(LinkRate.class);

  /** What is assumed if nothing is known and too few nodes answer. */
  private static final double FALLBACK_BYTES_PER_SECOND = 100e6 / 8;

  private static final double TOO_FAST = 1.5;
  private static final int OBSERVATIONS_TOO_FAST = 15;

  /** On a link that has widened, each stage's transfers are short. So those of several add up. */
  private static final long MAX_GAP_MILLIS = 30_000;

  private static final double TOO_SLOW = 0.5;

  /** Slow transfers must have sent so many times what their check will. */
  private static final int SENT_PER_CHECKED = 10;

  /** Less traffic than this is pings, or a pod that waits for one stuck node. */
  private static final double MIN_TRAFFIC_BYTES_PER_SECOND = 100e3;

  /** A check may send what slow transfers do in this time. */
  private static final double CHECK_SECONDS_OF_TRAFFIC = 2;

  /** Before a night, it may send what the link is believed to carry in this time. */
  private static final double CHECK_SECONDS_OF_LINK = 0.125;

  /**
   * The night must read so many times as much. A smaller night gets a smaller check, which still
   * fills any link on which it would take minutes, however wrong the figure is.
   */
  private static final int READ_PER_CHECKED = 240;

  /** Fewer bytes than this fit into a queue, and show nothing. */
  private static final long MIN_CHECK_BYTES = 2 << 20;

  private static final long FRESH_MILLIS = 600_000;

  /** The traffic that is reported for this long after a gauge includes the gauge's own. */
  private static final long ECHO_MILLIS = 3_000;

  /** Slow transfers that the link was cleared of are not held against it again for this long. */
  private static final long CLEARED_MILLIS = 600_000;

  /** They are once they have fallen to this share of the rate that they had then. */
  private static final double SLOWER_STILL = 0.7;

  /** Or have risen so many times, since their check showed room for only four times their rate. */
  private static final double BEYOND_THE_CHECK = 3;

  private final LongSupplier clockMillis;
  private final LongFunction<CompletableFuture<Optional<Reading>>> gauge;
  private final DoubleConsumer onChange;
  private CompletableFuture<Void> gauging = CompletableFuture.completedFuture(null);
  private Double rateOrNull;
  private long gaugedAtMillis = Long.MIN_VALUE;
  private long confirmedAtMillis = Long.MIN_VALUE;
  private double clearedBytesPerSecond;
  private long clearedAtMillis = Long.MIN_VALUE;
  private int timesTooFast;
  private long tooFastAtMillis = Long.MIN_VALUE;

  /** By all stages and nights, since the last gauge or the last transfer at about the figure. */
  private double slowlySentBytes;

  /**
   * @param declaredOrNull the pool file's figure
   * @param gauge measures with at most about so many bytes, and does not fail
   */
  public LinkRate(
      Double declaredOrNull,
      LongSupplier clockMillis,
      LongFunction<CompletableFuture<Optional<Reading>>> gauge,
      DoubleConsumer onChange) {
    rateOrNull = declaredOrNull;
    this.clockMillis = clockMillis;
    this.gauge = gauge;
    this.onChange = onChange;
  }

  /** The rate for jobs that will read so much. An old one is checked if that costs them little. */
  public CompletableFuture<Double> bytesPerSecond(long bytesToRead) {
    if (gauging.isDone()) {
      if (rateOrNull == null) {
        measure(Long.MAX_VALUE, 0);
      } else if (!isWithin(FRESH_MILLIS, confirmedAtMillis)) {
        double fullBytes = CHECK_SECONDS_OF_LINK * rateOrNull;
        double affordableBytes = (double) bytesToRead / READ_PER_CHECKED;
        if (affordableBytes > Math.min(fullBytes, MIN_CHECK_BYTES)) {
          measure((long) Math.min(fullBytes, affordableBytes), 0);
        }
      }
    }
    return gauging.thenApply(done -> rateOrNull == null ? FALLBACK_BYTES_PER_SECOND : rateOrNull);
  }

  /**
   * Call every {@link #OBSERVE_MILLIS} with what the pod's nodes send.
   *
   * @param isWaiting whether some transfer has been under way for seconds
   */
  public void observe(double sentBytesPerSecond, boolean isWaiting) {
    if (rateOrNull == null || !gauging.isDone() || isWithin(ECHO_MILLIS, gaugedAtMillis)) {
      return;
    }
    boolean isTooFast = sentBytesPerSecond > TOO_FAST * rateOrNull;
    boolean isTooSlow = sentBytesPerSecond < TOO_SLOW * rateOrNull;
    if (!isTooFast && !isTooSlow) {
      confirmedAtMillis = clockMillis.getAsLong();
    }
    if (!isTooSlow) {
      slowlySentBytes = 0;
    }
    if (isTooFast) {
      timesTooFast = isWithin(MAX_GAP_MILLIS, tooFastAtMillis) ? timesTooFast + 1 : 1;
      tooFastAtMillis = clockMillis.getAsLong();
    }
    boolean isHeldUp = isTooSlow && isWaiting && sentBytesPerSecond > MIN_TRAFFIC_BYTES_PER_SECOND;
    slowlySentBytes += isHeldUp ? sentBytesPerSecond * OBSERVE_MILLIS / 1000 : 0;
    double checkBytes = Math.max(MIN_CHECK_BYTES, CHECK_SECONDS_OF_TRAFFIC * sentBytesPerSecond);
    if (timesTooFast == OBSERVATIONS_TOO_FAST) {
      measure(Long.MAX_VALUE, sentBytesPerSecond);
    } else if (isHeldUp && slowlySentBytes >= SENT_PER_CHECKED * checkBytes) {
      slowlySentBytes = 0;
      checkSlowTransfers(sentBytesPerSecond);
    }
  }

  private void checkSlowTransfers(double achieved) {
    if (!isWithin(CLEARED_MILLIS, clearedAtMillis)
        || achieved < SLOWER_STILL * clearedBytesPerSecond
        || achieved > BEYOND_THE_CHECK * clearedBytesPerSecond) {
      clearedAtMillis = clockMillis.getAsLong();
      clearedBytesPerSecond = achieved;
      measure((long) (CHECK_SECONDS_OF_TRAFFIC * achieved), achieved);
    }
  }

  private void measure(long maxBytes, double achieved) {
    timesTooFast = 0;
    slowlySentBytes = 0;
    gauging = read(Math.max(MIN_CHECK_BYTES, maxBytes), achieved);
  }

  /**
   * The link carries at least what the transfers got before the gauge, which counts them too. A
   * check before a night that finds the link wider goes on to a full gauge.
   */
  private CompletableFuture<Void> read(long maxBytes, double achieved) {
    LOG.info("Gauging the link, while transfers achieve {} Mbit/s", Math.round(achieved * 8e-6));
    return gauge
        .apply(maxBytes)
        .thenCompose(
            found -> {
              gaugedAtMillis = confirmedAtMillis = clockMillis.getAsLong();
              if (found.isPresent() && !found.get().isLowerBound()) {
                set(Math.max(found.get().bytesPerSecond(), achieved));
              } else if (maxBytes < Long.MAX_VALUE
                  && achieved == 0
                  && found.filter(it -> it.bytesPerSecond() > TOO_FAST * rateOrNull).isPresent()) {
                return read(Long.MAX_VALUE, achieved);
              }
              return CompletableFuture.completedFuture(null);
            });
  }

  private void set(double bytesPerSecond) {
    LOG.info("The link carries {} Mbit/s", Math.round(bytesPerSecond * 8e-6));
    if (rateOrNull != null && bytesPerSecond > TOO_FAST * rateOrNull) {
      clearedAtMillis = Long.MIN_VALUE;
    }
    rateOrNull = bytesPerSecond;
    onChange.accept(bytesPerSecond);
  }

  private boolean isWithin(long millis, long sinceMillis) {
    return sinceMillis > clockMillis.getAsLong() - millis;
  }
}
