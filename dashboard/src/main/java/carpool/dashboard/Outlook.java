package carpool.dashboard;

import carpool.pool.Night;
import java.util.List;
import java.util.Objects;

/**
 * Whether a night will make its window.
 *
 * @param name what its night file calls it, or empty
 * @param deadlineMillis null if it has none
 * @param finishMillis when it ended, or when it is expected to, or null if it is too early to say
 * @param progress from 0 to 1
 */
public record Outlook(
    String id,
    String name,
    long submittedMillis,
    Long deadlineMillis,
    Long finishMillis,
    boolean finished,
    double progress,
    Verdict verdict) {
  /** With less done, the pace so far says more of planning and start-up than of the night. */
  private static final double LEAST_PROGRESS = 0.05;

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

  /** Expects the rest of the work to go at the pace of what is done. */
  static Outlook of(Night night, List<Snapshot.Job> jobs, long now) {
    long submittedMillis = night.submittedAtMillis();
    Long deadlineMillis = night.deadlineMillis() == 0 ? null : night.deadlineMillis();
    boolean finished = jobs.stream().allMatch(job -> job.endedMillis() != null);
    double progress = finished ? 1 : progress(jobs);
    Long finishMillis = null;
    if (finished) {
      finishMillis =
          jobs.stream().mapToLong(Snapshot.Job::endedMillis).max().orElse(submittedMillis);
    } else if (progress >= LEAST_PROGRESS) {
      // Planning, and waiting for a driver, are not repeated.
      long beganMillis =
          jobs.stream()
              .map(Snapshot.Job::startedMillis)
              .filter(Objects::nonNull)
              .min(Long::compare)
              .orElse(submittedMillis);
      finishMillis = beganMillis + Math.round((now - beganMillis) / progress);
    }
    Verdict verdict = verdict(deadlineMillis, finishMillis, finished ? finishMillis : now);
    return new Outlook(
        night.id(),
        night.name(),
        submittedMillis,
        deadlineMillis,
        finishMillis,
        finished,
        progress,
        verdict);
  }

  /** A job that ended without running, being unchanged or broken, says nothing of the pace. */
  private static double progress(List<Snapshot.Job> jobs) {
    List<Snapshot.Job> work =
        jobs.stream()
            .filter(job -> job.endedMillis() == null || job.startedMillis() != null)
            .toList();
    double typical =
        work.stream()
            .mapToDouble(Snapshot.Job::effort)
            .filter(known -> known > 0)
            .average()
            .orElse(1);
    double all = 0;
    double done = 0;
    for (Snapshot.Job job : work) {
      double effort = job.effort() > 0 ? job.effort() : typical;
      all += effort;
      done += effort * job.progress();
    }
    return done / all;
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
