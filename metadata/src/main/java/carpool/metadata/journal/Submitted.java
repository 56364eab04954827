package carpool.metadata.journal;

import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One submission, with what the journal knows about its jobs.
 *
 * @param jobs each after the jobs that it needs
 * @param ranLongAgo the programs that have run under this id, and whose runs are forgotten
 */
record Submitted(
    Night night, RestartOptions options, List<SubmittedJob> jobs, Set<String> ranLongAgo) {

  boolean isRestartable(SubmittedJob job) {
    return options.restartable().contains(job.name());
  }

  /** The jobs that need this one, however indirectly. */
  List<SubmittedJob> dependentsOf(SubmittedJob needed) {
    return dependentsAmong(jobs, needed);
  }

  static List<SubmittedJob> dependentsAmong(List<SubmittedJob> jobs, SubmittedJob needed) {
    Set<String> names = new HashSet<>(Set.of(needed.name()));
    List<SubmittedJob> dependents = new ArrayList<>();
    for (SubmittedJob job : jobs) {
      if (job.job().needs().values().stream().anyMatch(names::contains)) {
        names.add(job.name());
        dependents.add(job);
      }
    }
    return dependents;
  }

  /** A complete or running program of this run has had its input already. */
  boolean isNeededByAJobThatStarts(SubmittedJob needed) {
    return dependentsOf(needed).stream().anyMatch(job -> !staysAsItIs(job));
  }

  private static boolean staysAsItIs(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    return job.isRetry()
        && job.job().isProgram()
        && earlier.job().equals(job.job())
        && (earlier.hasCompleted() || earlier.isRunningProgram());
  }

  /**
   * {@code --restartable} and {@code --forget-writes} name no job, and the error of a program that
   * stopped halfway advises them. So they may be meant for that program alone.
   */
  boolean hasAnotherStoppedHalfway(SubmittedJob job) {
    return jobs.stream()
        .filter(other -> other != job && other.isBatchProgram() && other.earlier() != null)
        .anyMatch(
            other ->
                other.earlier().program().interrupted()
                    || other.repeatedRun(night).filter(run -> !run.completed()).isPresent());
  }
}
