package carpool.metadata.journal;

import java.util.List;

/** Finds the jobs that {@code --forget-writes} stands for: those that were refused. */
final class ForgetWrites {
  private final Submitted all;

  ForgetWrites(Submitted all) {
    this.all = all;
  }

  boolean names(SubmittedJob job) {
    if (!mayMean(job)) {
      return false;
    }
    return switch (RetryTable.rowOf(job, all)) {
      case UNFINISHED, NOTHING_WRITTEN -> false;
      case STOPPED, UNRECORDED, FORGOTTEN -> true;
      case STOPPED_SCRIPT -> rivalsOf(job).isEmpty();
      case COMPLETE -> !all.hasAnotherStoppedHalfway(job) && followsARefusal(job);
      case CHANGED, ROWS_REPLACED, WITHOUT_ID, SUPERSEDED -> !all.hasAnotherStoppedHalfway(job);
    };
  }

  /**
   * For a script that could be resumed, the other jobs that the option may be meant for. If there
   * are any, either guess could be wrong, so the script is refused first.
   */
  List<String> rivalsOf(SubmittedJob script) {
    if (!mayMean(script) || all.isRestartable(script) || script.earlier().program().refused()) {
      return List.of();
    }
    return all.jobs().stream()
        .filter(it -> it != script && mayMean(it))
        .filter(
            it ->
                it.repeatedRun(all.night())
                    .filter(run -> !run.completed() || it.earlier().program().refused())
                    .isPresent())
        .map(SubmittedJob::name)
        .toList();
  }

  private boolean mayMean(SubmittedJob job) {
    return all.options().forgetWrites() && !all.options().verdicts().containsKey(job.name());
  }

  /** Whether it is a complete program that was refused, or needs one. */
  private boolean followsARefusal(SubmittedJob job) {
    return all.jobs().stream()
        .filter(it -> it.isRetry() && it.hasCompleted() && mayMean(it))
        .filter(
            it ->
                it.earlier().program().refused()
                    || RetryTable.rowOf(it, all) != RetryTable.COMPLETE)
        .anyMatch(it -> it == job || all.dependentsOf(it).contains(job));
  }
}
