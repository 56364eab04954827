package carpool.metadata.journal;

import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import java.util.List;
import java.util.Map;

/**
 * A name has one record and one output. Only new work may take them from another run: a retry does
 * so only with {@code --replace}. This judges the records that a submission is about to store,
 * whichever rule has made them.
 */
final class LaterOutputs {
  private LaterOutputs() {}

  /**
   * @param attempts the earlier nights of the submission's run id
   * @throws AlreadyComplete if the submission has nothing to run, and would only take such records
   * @throws carpool.metadata.common.UserError if it would replace a later run's output unasked
   */
  static void protect(
      Submitted all, Map<String, JobRecord> records, List<AttemptTimes> attempts, boolean replace) {
    String runId = all.night().runId();
    if (runId == null) {
      return;
    }
    List<SubmittedJob> taking =
        all.jobs().stream()
            .filter(job -> job.earlier() != null && !job.isRetry() && !job.joins())
            .filter(job -> hasRunBefore(job, all, attempts) && !finishesThisRun(job.earlier(), all))
            .toList();
    boolean runsNothing =
        records.values().stream().allMatch(it -> it.state() == JobRecord.State.COMPLETE);
    List<SubmittedJob> losing = taking.stream().filter(job -> hasOutput(job.earlier())).toList();
    // After a success, `run && get` would take the later run's output for this one's.
    boolean mayMislead = losing.stream().anyMatch(job -> !ProgramNames.isNumbered(job.name()));
    if (runsNothing && !taking.isEmpty() && !mayMislead) {
      throw RetryMessages.alreadyComplete(taking);
    }
    if (!replace && !losing.isEmpty()) {
      throw RetryMessages.wouldReplace(losing, records, runsNothing);
    }
  }

  /** Unrelated commands take turns at a numbered name, so there only a remembered run counts. */
  private static boolean hasRunBefore(
      SubmittedJob job, Submitted all, List<AttemptTimes> attempts) {
    return job.repeatedRun(all.night()).isPresent()
        || all.ranLongAgo().contains(job.name())
        || !ProgramNames.isNumbered(job.name())
            && attempts.stream().anyMatch(it -> it.jobs().contains(job.name()));
  }

  /** Someone has rerun the failed night without its id, as its programs' records show. */
  private static boolean finishesThisRun(JobRecord other, Submitted all) {
    return all.jobs().stream()
        .anyMatch(
            job -> job.isRetry() && job.earlier().identity().nights().contains(other.night()));
  }

  private static boolean hasOutput(JobRecord record) {
    Output output = record.output();
    return record.hasCompleted() && output != null && !output.digests().isEmpty();
  }
}
