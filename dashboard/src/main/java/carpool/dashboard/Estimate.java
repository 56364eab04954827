package carpool.dashboard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * When an unfinished night will end: the later of what the pace gives for all its work, and what
 * its longest chain of jobs takes. journal/dashboard.md has the errors that were measured.
 */
final class Estimate {
  /** With less done, the pace so far says more of planning and start-up than of the night. */
  private static final double MIN_PROGRESS = 0.05;

  /**
   * At first the precedents count for as much as this part of tonight would, and at last for
   * nothing.
   */
  private static final double TRUST_IN_PRECEDENTS = 0.5;

  /** A night's pace falls towards its end, when too few jobs are left to fill the pool. */
  private static final double MARGIN = 0.1;

  private final List<JobProgress> jobs;
  private final long nowMillis;
  private final double effortPerPoolMilli;
  private final double typicalEffort;
  private final Map<String, Double> chainMillis = new HashMap<>();

  /** There is at least one job. */
  Estimate(List<JobProgress> jobs, long nowMillis) {
    this.jobs = jobs;
    this.nowMillis = nowMillis;
    Predicate<JobProgress> hasBoth = job -> job.effort() > 0 && poolMillis(job) > 0;
    effortPerPoolMilli =
        jobs.stream().anyMatch(hasBoth)
            ? sum(hasBoth, JobProgress::effort) / sum(hasBoth, Estimate::poolMillis)
            : 1;
    typicalEffort =
        jobs.stream().mapToDouble(this::knownEffort).filter(known -> known > 0).average().orElse(1);
  }

  /** The part of the night's work that is done. */
  double progress() {
    return sum(job -> true, job -> effort(job) * job.progress()) / sum(job -> true, this::effort);
  }

  /** Whether most of the work has a precedent. */
  boolean followsPrecedents() {
    return precedented() > 0.5;
  }

  /** Empty while it is too early to say. */
  Optional<Long> finishMillis() {
    if (progress() < MIN_PROGRESS && !followsPrecedents()) {
      return Optional.empty();
    }
    double longestChain = jobs.stream().mapToDouble(this::chainMillis).max().orElseThrow();
    return Optional.of(nowMillis + Math.round(Math.max(millisLeftAtPace(), longestChain)));
  }

  /** Planning, and waiting for a driver, are not repeated: the pace counts from the first start. */
  private double millisLeftAtPace() {
    long beganMillis =
        jobs.stream()
            .map(JobProgress::startedMillis)
            .filter(Objects::nonNull)
            .min(Long::compare)
            .orElse(nowMillis);
    double left = 1 - progress();
    double trust = TRUST_IN_PRECEDENTS * left;
    double millis =
        Math.max(0, nowMillis - beganMillis) + trust * sum(job -> true, Estimate::poolMillis);
    return left * (1 + MARGIN * left) * millis / (progress() + trust * precedented());
  }

  private double chainMillis(JobProgress job) {
    if (!chainMillis.containsKey(job.name())) {
      double waitMillis =
          jobs.stream()
              .filter(other -> job.needs().contains(other.name()))
              .mapToDouble(this::chainMillis)
              .max()
              .orElse(0);
      chainMillis.put(job.name(), waitMillis + job.leastMillisLeft(nowMillis));
    }
    return chainMillis.get(job.name());
  }

  private double precedented() {
    return sum(job -> poolMillis(job) > 0, this::effort) / sum(job -> true, this::effort);
  }

  private double effort(JobProgress job) {
    return knownEffort(job) > 0 ? knownEffort(job) : typicalEffort;
  }

  /** No driver weighs a program, or a job that still waits for others. */
  private double knownEffort(JobProgress job) {
    return job.effort() > 0 ? job.effort() : poolMillis(job) * effortPerPoolMilli;
  }

  private static double poolMillis(JobProgress job) {
    return job.precedent() == null ? 0 : job.precedent().poolMillis();
  }

  private double sum(Predicate<JobProgress> which, ToDoubleFunction<JobProgress> value) {
    return jobs.stream().filter(which).mapToDouble(value).sum();
  }
}
