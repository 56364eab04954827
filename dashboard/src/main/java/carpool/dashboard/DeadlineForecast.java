package carpool.dashboard;

import carpool.metadata.jobs.Night;

/**
 * Whether a night will make its window.
 *
 * @param name what its night file calls it, or empty
 * @param deadlineMillis null if it has none
 * @param finishMillis when it ended, or when it is expected to, or null if it is too early to say
 * @param progress from 0 to 1
 * @param precedented whether the estimate draws on earlier runs of these jobs
 */
public record DeadlineForecast(
    String id,
    String name,
    long submittedMillis,
    Long deadlineMillis,
    Long finishMillis,
    boolean finished,
    double progress,
    boolean precedented,
    Verdict verdict) {
  /** The part of the remaining time by which an estimate is commonly wrong. */
  private static final double DOUBT = 0.25;

  public enum Verdict {
    /** There is no deadline, or no estimate yet. */
    UNKNOWN,
    ON_TIME,
    /** Expected in time, but by less than the estimate may be wrong. */
    AT_RISK,
    LATE
  }

  static DeadlineForecast ofFinished(Night night, long endedMillis) {
    return of(night, endedMillis, null, endedMillis);
  }

  static DeadlineForecast ofUnfinished(Night night, Estimate estimate, long nowMillis) {
    return of(night, estimate.finishMillis().orElse(null), estimate, nowMillis);
  }

  private static DeadlineForecast of(
      Night night, Long finishMillis, Estimate estimateOrNull, long nowMillis) {
    Long deadlineMillis = night.deadlineMillis() == 0 ? null : night.deadlineMillis();
    boolean finished = estimateOrNull == null;
    return new DeadlineForecast(
        night.id(),
        night.name(),
        night.submittedAtMillis(),
        deadlineMillis,
        finishMillis,
        finished,
        finished ? 1 : estimateOrNull.progress(),
        !finished && estimateOrNull.followsPrecedents(),
        verdict(deadlineMillis, finishMillis, nowMillis));
  }

  private static Verdict verdict(Long deadlineMillis, Long finishMillis, long nowMillis) {
    if (deadlineMillis == null || finishMillis == null && nowMillis <= deadlineMillis) {
      return Verdict.UNKNOWN;
    }
    if (nowMillis > deadlineMillis || finishMillis > deadlineMillis) {
      return Verdict.LATE;
    }
    boolean isClose = finishMillis + DOUBT * (finishMillis - nowMillis) > deadlineMillis;
    return isClose ? Verdict.AT_RISK : Verdict.ON_TIME;
  }
}
