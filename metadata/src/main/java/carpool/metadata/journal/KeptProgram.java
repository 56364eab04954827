package carpool.metadata.journal;

import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.NeededRun;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.ProgramState.PendingKeep;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.metrics.CostMetrics;
import java.util.List;
import java.util.function.Function;

/**
 * A retry keeps a complete program only if the outputs that it needs are unchanged. That is known
 * only once the retry has completed those jobs, so until then the program is queued with its
 * complete run intact.
 */
public final class KeptProgram {
  private static final String NOTE =
      "it was not run again, because it had completed in an earlier attempt at this run";

  private KeptProgram() {}

  /** Its costs stay with the night that ran it. */
  private static JobRecord kept(JobRecord program) {
    return withoutCosts(program, State.COMPLETE, PendingKeep.NONE).withNotes(List.of(NOTE));
  }

  /**
   * @param jobs gives the record that the retry has for each job that the program needs
   */
  static JobRecord keptOrPending(
      JobRecord program, Function<String, JobRecord> jobs, boolean mayRunAnew) {
    if (needsAreComplete(program, jobs) && needsAreUnchanged(program, jobs)) {
      return kept(program);
    }
    PendingKeep pending = mayRunAnew ? PendingKeep.OR_RUN_ANEW : PendingKeep.OR_REFUSE;
    return withoutCosts(program, State.QUEUED, pending).withPosting(program.posting().forRerun());
  }

  /**
   * It waits for the jobs that it needs, so that a later retry knows which results were accepted.
   */
  static JobRecord keptOnRequest(JobRecord program, Function<String, JobRecord> jobs) {
    JobRecord pending = withoutCosts(program, State.QUEUED, PendingKeep.ANYWAY);
    return needsAreComplete(program, jobs)
        ? resolve(pending, jobs)
        : pending.withPosting(program.posting().forRerun());
  }

  static JobRecord failedButIntact(JobRecord program) {
    PendingKeep pending = program.hasCompleted() ? PendingKeep.OR_REFUSE : PendingKeep.NONE;
    return withoutCosts(program, State.FAILED, pending);
  }

  /** Keeps, queues or refuses a pending program. It stays pending if a needed job is unfinished. */
  public static JobRecord resolve(JobRecord pending, Function<String, JobRecord> jobs) {
    ProgramState state = pending.program();
    if (!needsAreComplete(pending, jobs)) {
      return pending;
    }
    if (needsAreUnchanged(pending, jobs)) {
      return kept(pending);
    }
    if (state.pendingKeep() == PendingKeep.ANYWAY) {
      var accepted = NeededRun.versionsFor(pending.job(), jobs);
      return kept(pending.withIdentity(pending.identity().withAcceptedOutputs(accepted)));
    }
    if (state.pendingKeep() == PendingKeep.OR_REFUSE
        || pending.identity().ranInAnEarlierRelease()) {
      return pending
          .withState(State.FAILED)
          .withProgram(state.withRefused(true).withPendingKeep(PendingKeep.OR_REFUSE))
          .withError(RetryMessages.inputChangedAfterWriting(pending));
    }
    RunIdentity identity = pending.identity();
    return JobRecord.queued(pending.job(), pending.night())
        .withIdentity(identity.withRequest(identity.parameters(), identity.submitter()))
        .withDecisions(pending.decisions())
        .withOutput(pending.output())
        .withProgram(
            pending
                .programForNextRun()
                .forNewRun(state.restartable(), WriteLog.EMPTY, pending.night()));
  }

  private static boolean needsAreComplete(JobRecord program, Function<String, JobRecord> jobs) {
    return program.job().needs().values().stream()
        .map(jobs)
        .allMatch(needed -> needed.state() == State.COMPLETE);
  }

  private static boolean needsAreUnchanged(JobRecord program, Function<String, JobRecord> jobs) {
    var now = NeededRun.versionsFor(program.job(), jobs);
    return now.equals(program.identity().neededOutputs())
        || now.equals(program.identity().acceptedOutputs());
  }

  private static JobRecord withoutCosts(JobRecord program, State state, PendingKeep pending) {
    return program
        .withState(state)
        .withProgram(program.program().withRefused(false).withPendingKeep(pending))
        .withError(null)
        .withRecomputation(Recomputation.NONE)
        .withFigures(CostMetrics.NONE)
        .withStages(List.of())
        .withoutFaults()
        .withoutWaits()
        .withNotes(List.of())
        .withSeconds(0);
  }
}
