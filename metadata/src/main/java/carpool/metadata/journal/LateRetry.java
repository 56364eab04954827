package carpool.metadata.journal;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.client.Documents;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.RunReceipt;
import carpool.metadata.jobs.Verdict;
import carpool.metadata.jobs.WriteLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Lets a retry keep the programs that had completed in its run, although later runs have had their
 * names since. It restores each one's record from its {@link RunReceipt}, without its output, and
 * {@link RetryRules} then decide as for any retry. That would replace the later runs' records, so
 * it is done only if the whole retry can then go on, and {@link LaterOutputs} has the last word.
 */
final class LateRetry {
  /**
   * As a {@link SubmittedJob#laterWrites later write}, this keeps it from running again unasked.
   */
  static final String LATER_RUN = "the writes of a later run";

  private final Documents documents;
  private final Submitted all;

  LateRetry(Documents documents, Submitted all) {
    this.documents = documents;
    this.all = all;
  }

  RetryRules.Outcome decide() {
    List<SubmittedJob> restorable = all.jobs().stream().filter(this::mayRestore).toList();
    if (restorable.isEmpty()) {
      return RetryRules.apply(all);
    }
    if (restorable.stream().anyMatch(this::isDone)) {
      return withRestored(restorable);
    }
    try {
      RetryRules.Outcome outcome = withRestored(restorable);
      if (outcome.records().values().stream().noneMatch(it -> it.program().refused())) {
        return outcome;
      }
    } catch (UserError refusal) {
      // Without the restored records, only the jobs in doubt are refused.
    }
    return RetryRules.apply(all);
  }

  private boolean mayRestore(SubmittedJob job) {
    RetryTable row = RetryTable.rowOf(job, all);
    if (row == RetryTable.UNRECORDED) {
      return isDone(job) && all.night().runId() != null && job.earlier().state().finished();
    }
    if (row != RetryTable.SUPERSEDED) {
      return false;
    }
    JobRecord later = job.earlier();
    if (!later.state().finished() || job.isRetry() && !later.program().refused()) {
      return false;
    }
    Verdict verdict = all.options().verdicts().get(job.name());
    if (verdict != null && !job.hasUsed(verdict, all.night())) {
      return isDone(job);
    }
    if (all.options().forgetWrites() && later.program().refused()) {
      return false;
    }
    EarlierRun run = runOf(job);
    boolean mayJustRun = run.writes().isEmpty() && (all.isRestartable(job) || job.isScript());
    // A stopped script's record has its progress.
    boolean laterNeedsItsRecord =
        !later.hasCompleted()
            && later.program().script() != null
            && !later.program().writes().isEmpty();
    return !mayJustRun
        && !laterNeedsItsRecord
        && run.receipt() != null
        && run.receipt().program().equals(ApplicationSpec.programDigest(job.job()));
  }

  private boolean isDone(SubmittedJob job) {
    Verdict verdict = all.options().verdicts().get(job.name());
    return verdict != null && verdict.done() && verdict.concernsWholeJob();
  }

  private RetryRules.Outcome withRestored(List<SubmittedJob> restorable) {
    List<SubmittedJob> jobs =
        all.jobs().stream().map(job -> restorable.contains(job) ? restored(job) : job).toList();
    var outcome =
        RetryRules.apply(new Submitted(all.night(), all.options(), jobs, all.ranLongAgo()));
    Map<String, List<EarlierRun>> runs = new HashMap<>(outcome.runs());
    restorable.forEach(job -> runs.putIfAbsent(job.name(), otherRunsOf(job)));
    return new RetryRules.Outcome(outcome.records(), runs);
  }

  private SubmittedJob restored(SubmittedJob job) {
    EarlierRun run = runOf(job);
    RunReceipt receipt = Objects.requireNonNullElse(run.receipt(), RunReceipt.UNKNOWN);
    var state = job.earlier().programForNextRun().forNewRun(run.restartable(), run.writes(), "");
    JobRecord record =
        JobRecord.queued(job.job(), run.identity().nights().get(0))
            .withState(JobRecord.State.COMPLETE)
            .withIdentity(run.identity())
            .withDecisions(receipt.decisions())
            .withOutput(new Output(receipt.version(), List.of()))
            .withProgram(state.withRestoredFrom(receipt).withClock(receipt.clock()));
    List<EarlierRun> runs = new ArrayList<>(otherRunsOf(job));
    runs.add(run);
    var replaced = mayHaveLost(documents, record, all.night().jobs());
    return new SubmittedJob(record, job.next(), false, true, runs, replaced, List.of(LATER_RUN));
  }

  /**
   * What the jobs that need a restored program may no longer find as it left it. Carpool can tell
   * only of the pool's own tables that they still have its rows.
   */
  static List<String> mayHaveLost(Documents documents, JobRecord restored, List<Job> night) {
    WriteLog writes = restored.program().writes();
    List<String> lost =
        new ArrayList<>(SavedTables.replacedByOthers(documents, restored, List.of()));
    // The log does not say what it left under these names, and a later run may have reused them.
    CatalogWrites.droppedOrRenamedTables(writes).forEach(lost::add);
    if (writes.isEmpty() || !CatalogWrites.areAllOf(writes)) {
      lost.add("places outside the pool's tables");
    }
    // A job that reads the missing output anyway fails, unless it finds a table of that name.
    for (Job job : night) {
      Predicate<String> mayBeRead =
          table ->
              job.text().toLowerCase(Locale.ROOT).contains(table.toLowerCase(Locale.ROOT))
                  || SavedTables.exists(documents, table);
      job.needs()
          .forEach(
              (table, needed) -> {
                if (needed.equals(restored.job().name())
                    && restored.program().restoredFrom().gaveTable()
                    && !CatalogWrites.hasSavedTo(writes, table)
                    && mayBeRead.test(table)) {
                  lost.add("its output");
                }
              });
    }
    return lost.stream().distinct().toList();
  }

  private EarlierRun runOf(SubmittedJob job) {
    return job.repeatedRun(all.night()).orElseThrow();
  }

  private List<EarlierRun> otherRunsOf(SubmittedJob job) {
    EarlierRun own = runOf(job);
    return job.runs().stream().filter(run -> !run.equals(own)).toList();
  }
}
