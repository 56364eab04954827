package carpool.metadata.journal;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState.ClockUse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses one clock for each set of a retry's jobs that {@code needs} connect. Only Spark's clock
 * can be set back, and a program may read others. So a set has the real time if a PySpark script or
 * a jar in it has yet to run, and keeps it in later attempts. {@link RetryClock} gives each job its
 * time. See journal/retry-clock.md.
 */
final class ConnectedClocks {
  private final Night night;
  private final List<SubmittedJob> jobs;
  private final Map<String, JobRecord> records;

  private ConnectedClocks(Night night, List<SubmittedJob> jobs, Map<String, JobRecord> records) {
    this.night = night;
    this.jobs = jobs;
    this.records = records;
  }

  /**
   * @param given null if the user has not chosen
   * @param records the jobs' new records, in which the choice is noted
   * @throws carpool.metadata.common.UserError if a set can no longer have the chosen clock
   */
  static void choose(
      Night night, ClockChoice given, List<SubmittedJob> jobs, Map<String, JobRecord> records) {
    List<Set<String>> sets = new ArrayList<>();
    for (SubmittedJob job : jobs) {
      Set<String> joint = new HashSet<>(job.job().needs().values());
      joint.add(job.name());
      var touched = sets.stream().filter(set -> !Collections.disjoint(set, joint)).toList();
      sets.removeAll(touched);
      touched.forEach(joint::addAll);
      sets.add(joint);
    }
    for (Set<String> names : sets) {
      List<SubmittedJob> members =
          jobs.stream()
              .filter(job -> names.contains(job.name()) && records.get(job.name()).mayServe(night))
              .toList();
      new ConnectedClocks(night, members, records).apply(given);
    }
  }

  private void apply(ClockChoice given) {
    ClockChoice choice = given != null ? given : choiceInForce();
    if (choice == ClockChoice.RUN) {
      requireNoRealStamps();
    }
    boolean isRepeated = nextRecords().anyMatch(it -> it.identity().nights().size() > 1);
    boolean isReal =
        choice != null
            ? choice == ClockChoice.REAL
            : nextRecords().anyMatch(ConnectedClocks::isCodeYetToRun)
                || Stream.concat(earlierRecords(), nextRecords())
                    .anyMatch(it -> it.program().readsRealClock());
    for (SubmittedJob job : jobs) {
      JobRecord record = next(job);
      record = record.withIdentity(record.identity().withClock(choice));
      if (choice == ClockChoice.RUN && !job.joins() && !record.hasCompleted()) {
        record = withRunsTime(record);
      } else if (isReal && isRepeated && takesANewTime(job)) {
        record = withRunsTime(record).withProgram(record.program().withClock(realUseOf(job)));
      }
      records.put(job.name(), record);
    }
  }

  /** The real time holds for good, and the run's time for as long as its attempt is under way. */
  private ClockChoice choiceInForce() {
    if (Stream.concat(earlierRecords(), nextRecords())
        .anyMatch(it -> it.identity().clock() == ClockChoice.REAL)) {
      return ClockChoice.REAL;
    }
    return jobs.stream().anyMatch(it -> it.joins() && it.earlier().identity().clock() != null)
        ? ClockChoice.RUN
        : null;
  }

  private void requireNoRealStamps() {
    if (nextRecords().allMatch(JobRecord::hasCompleted)) {
      return;
    }
    for (SubmittedJob job : jobs) {
      JobRecord record = next(job);
      ClockUse use = record.hasCompleted() ? record.program().clock() : realUseOf(job);
      if (job.joins() && record.program().readsRealClock()
          || use != null && use.mayHaveRealStamps()) {
        throw RetryMessages.hasTheRealTime(record);
      }
    }
  }

  /** A run that inherits writes has their stamps too. */
  private ClockUse realUseOf(SubmittedJob job) {
    return job.isRetry()
            && job.earlier().program().readsRealClock()
            && !next(job).program().writes().isEmpty()
        ? job.earlier().program().clock()
        : ClockUse.ALLOWED;
  }

  /**
   * Another time could change the output of an SQL job that has completed, or that a program has
   * read. That job keeps its time until a program that it needs runs again.
   */
  private boolean takesANewTime(SubmittedJob job) {
    if (job.joins() || next(job).hasCompleted()) {
      return false;
    }
    if (job.job().isProgram()) {
      return true;
    }
    return !(job.isRetry() && job.earlier().hasCompleted())
        && Submitted.dependentsAmong(jobs, job).stream()
            .map(this::next)
            .noneMatch(
                it -> it.hasCompleted() || it.isRunningProgram() || it.program().script() != null);
  }

  private static boolean isCodeYetToRun(JobRecord record) {
    return ApplicationSpec.isOwnCode(record.job()) && !record.hasCompleted();
  }

  private static JobRecord withRunsTime(JobRecord record) {
    Decisions decisions = record.decisions();
    return decisions == null || decisions.clock() == null
        ? record
        : record.withDecisions(decisions.withClock(decisions.clock().withRunsTime()));
  }

  private JobRecord next(SubmittedJob job) {
    return records.get(job.name());
  }

  private Stream<JobRecord> nextRecords() {
    return jobs.stream().map(this::next);
  }

  private Stream<JobRecord> earlierRecords() {
    return jobs.stream().filter(SubmittedJob::isRetry).map(SubmittedJob::earlier);
  }
}
