package carpool.metadata.journal;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects what stops a whole submission, so that its user sees every job that is in doubt. */
final class Refusals {
  private final Night night;
  private final List<String> reasons = new ArrayList<>();

  /** The complete programs for which only a run id could tell a retry from new work. */
  private final Map<String, EarlierRun> ambiguous = new LinkedHashMap<>();

  Refusals(Night night) {
    this.night = night;
  }

  void add(SubmittedJob job, RetryTable row, EarlierRun run) {
    switch (row) {
      case CHANGED -> reasons.add(RetryMessages.changed(job, run, night));
      case ROWS_REPLACED -> reasons.add(RetryMessages.rowsWereReplaced(job, run));
      case FORGOTTEN -> reasons.add(RetryMessages.ranLongAgo(job.name()));
      default -> ambiguous.put(job.name(), run);
    }
  }

  /**
   * A night in which no job could start is refused too. It would only take another run's records,
   * and put that run's outputs out of reach.
   *
   * @param blocked see {@link NextRecords#behindAnotherRun}
   * @throws UserError if nothing may be submitted
   */
  void requireNone(List<JobRecord> records, Set<String> blocked) {
    if (!ambiguous.isEmpty()) {
      throw RetryMessages.needsRunId(ambiguous, night);
    }
    boolean startsNothing =
        !blocked.isEmpty()
            && records.stream()
                .allMatch(it -> it.program().refused() || blocked.contains(it.job().name()));
    if (startsNothing || !reasons.isEmpty()) {
      List<String> lines =
          new ArrayList<>(startsNothing ? List.of("no job could start.") : reasons);
      records.stream()
          .filter(it -> it.program().refused())
          .forEach(it -> lines.add(it.job().name() + ": " + it.error()));
      throw new UserError("nothing was submitted, because " + String.join("\n", lines));
    }
  }
}
