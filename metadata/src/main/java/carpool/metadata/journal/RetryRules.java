package carpool.metadata.journal;

import static carpool.metadata.journal.RetryTable.COMPLETE;
import static carpool.metadata.journal.RetryTable.ROWS_REPLACED;
import static carpool.metadata.journal.RetryTable.STOPPED;
import static carpool.metadata.journal.RetryTable.SUPERSEDED;
import static carpool.metadata.journal.RetryTable.UNRECORDED;
import static carpool.metadata.journal.RetryTable.WITHOUT_ID;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ScriptProgress;
import carpool.metadata.jobs.Verdict;
import carpool.metadata.jobs.WriteLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies the {@link RetryTable} to each job of a submission. journal/run-ids.md has the reasons.
 *
 * <p>SQL and streaming jobs are always queued. A driver reuses their work if their stages have the
 * same names as before.
 */
final class RetryRules {
  /**
   * @param records the new record of each job, by name
   * @param runs the runs to remember from now on, for the jobs whose earlier records are replaced
   */
  record Outcome(Map<String, JobRecord> records, Map<String, List<EarlierRun>> runs) {}

  private final Submitted all;
  private final Night night;
  private final NextRecords next;
  private final ForgetWrites forgetWrites;
  private final Refusals refusals;
  private final Map<String, JobRecord> records = new HashMap<>();

  private RetryRules(Submitted all) {
    this.all = all;
    night = all.night();
    next = new NextRecords(all);
    refusals = new Refusals(night);
    forgetWrites = new ForgetWrites(all);
  }

  /**
   * @throws UserError if nothing may be submitted
   */
  static Outcome apply(Submitted all) {
    var rules = new RetryRules(all);
    all.jobs().forEach(job -> rules.records.put(job.name(), rules.answered(job)));
    List<JobRecord> made = all.jobs().stream().map(job -> rules.records.get(job.name())).toList();
    rules.refusals.requireNone(made, rules.next.behindAnotherRun);
    DependentWrites.protect(all.jobs(), rules.records);
    return new Outcome(rules.records, rules.next.remembered);
  }

  /** A verdict is noted in the job's run, so that it counts once. */
  private JobRecord answered(SubmittedJob job) {
    Verdict verdict = all.options().verdicts().get(job.name());
    if (verdict == null) {
      return decide(job, forgetWrites.names(job), false);
    }
    if (verdict.concernsWholeJob() && verdict.done()) {
      return decide(job, false, true); // It repeats no write, and so may hold for every attempt.
    }
    boolean isSpent = job.hasUsed(verdict, night);
    JobRecord record =
        verdict.concernsWholeJob()
            ? decide(job, !isSpent, false)
            : withStatementSettled(job, decide(job, false, false), verdict, isSpent);
    return record.program().refused()
        ? record
        : record.withIdentity(record.identity().with(verdict));
  }

  private JobRecord decide(SubmittedJob job, boolean isRedo, boolean isDone) {
    RetryTable row = RetryTable.rowOf(job, all);
    for (String needed : job.job().needs().values()) {
      if (!job.joins() && !isDone && next.behindAnotherRun.contains(needed)) {
        next.behindAnotherRun.add(job.name());
        if (job.replacesAProgramOfAnotherRun()) {
          return next.setAside(job, RetryMessages.needsARefusedJob(needed));
        }
      }
    }
    requireNotMovedWhileRunning(job);
    EarlierRun run =
        (row == COMPLETE || row == ROWS_REPLACED ? job.lastRun() : job.repeatedRun(night))
            .orElse(null);
    boolean mayRedo = isRedo && !(row == STOPPED && job.isStillRunning(run));
    boolean isSafe = isSafeToRepeat(job, row, run);
    if (row == COMPLETE && forgetWrites.names(job)) {
      return kept(job, run, true, true); // That option spares a program whose input stays the same.
    }
    return switch (isDone ? row.ifDone : mayRedo ? row.ifRedo : isSafe ? row.ifSafe : row.unasked) {
      case JOINS -> next.joined(job);
      case RUNS -> started(job, row, run, mayRedo);
      case RESUMES -> resumed(job, run);
      case KEEPS -> isDone ? keptOnRequest(job) : kept(job, run, isSafe, false);
      case REFUSES -> {
        if (isDone) {
          throw RetryMessages.cannotKeep(job, night);
        }
        yield refused(job, row, run);
      }
    };
  }

  /**
   * Whether the program may run again unasked. It is never safe over the later writes of others.
   */
  private boolean isSafeToRepeat(SubmittedJob job, RetryTable row, EarlierRun run) {
    if (run == null || !run.completed()) {
      return run == null || all.isRestartable(job);
    }
    boolean isRestartable =
        all.isRestartable(job) && (run.restartable() || !all.hasAnotherStoppedHalfway(job));
    // Only the user knows whether others have changed a path or a database since.
    boolean undoesNothing =
        job.laterWrites().isEmpty() && (!job.isRetry() || CatalogWrites.areAllOf(run.writes()));
    // Carpool sees every write of a script, but only some of another program's.
    boolean wroteNothing = run.writes().isEmpty();
    return switch (row) {
      case COMPLETE ->
          !job.earlier().identity().ranInAnEarlierRelease()
              && (wroteNothing ? isRestartable || job.isScript() : isRestartable && undoesNothing);
      // Another release may have described the same program in other words.
      case CHANGED ->
          wroteNothing
              ? isRestartable || job.isScript() || night.again()
              : isRestartable
                  && undoesNothing
                  && (night.again() || !job.earlier().identity().ranInAnEarlierRelease());
      case WITHOUT_ID ->
          night.again()
              || wroteNothing && !job.isSameCommand(all.options().parameters())
              || isRestartable && undoesNothing;
      // A retry that has been started since the run completed had the user's word.
      default ->
          wroteNothing
              ? isRestartable
                  || job.isScript()
                  || job.isRetry() && !job.earlier().program().refused()
              : isRestartable && undoesNothing && job.isRetry();
    };
  }

  private JobRecord started(SubmittedJob job, RetryTable row, EarlierRun run, boolean isRedo) {
    if (row == COMPLETE) {
      for (SubmittedJob dependent : all.dependentsOf(job)) {
        if (dependent.joins()) {
          throw RetryMessages.stillNeeded(job.name(), dependent.name());
        }
      }
    }
    WriteLog inherited = row == STOPPED && !isRedo ? run.writes() : WriteLog.EMPTY;
    return next.started(job, row == WITHOUT_ID ? null : run, inherited, isRedo);
  }

  private JobRecord resumed(SubmittedJob script, EarlierRun run) {
    List<String> rivals = forgetWrites.rivalsOf(script);
    return rivals.isEmpty()
        ? next.resumed(script, run)
        : next.refused(script, run, RetryMessages.mayBeResumed(script.name(), run, rivals));
  }

  /**
   * The program waits for the jobs that it needs. If their outputs change, it counts as changed.
   */
  private JobRecord kept(SubmittedJob job, EarlierRun run, boolean mayRunAnew, boolean isRedo) {
    if (mayRunAnew && night.runId() != null) {
      next.rememberBeside(job, run, isRedo);
    }
    return KeptProgram.keptOrPending(next.shared(job.earlier()), records::get, mayRunAnew);
  }

  private JobRecord keptOnRequest(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    boolean isSame = job.hasCompleted() && ApplicationSpec.isSameProgram(earlier.job(), job.job());
    boolean isEdited =
        job.hasCompleted() && job.isRetry() && earlier.job().needs().equals(job.job().needs());
    if (!isSame && !isEdited || !earlier.mayServe(night)) {
      throw RetryMessages.cannotKeep(job, night);
    }
    // The record must go on naming the code that ran.
    JobRecord kept = isSame ? earlier.withJob(job.job()) : earlier;
    return KeptProgram.keptOnRequest(next.shared(kept), records::get);
  }

  private JobRecord refused(SubmittedJob job, RetryTable row, EarlierRun run) {
    if (row == STOPPED || row == UNRECORDED || row == SUPERSEDED) {
      return next.refused(job, run, RetryMessages.notStarted(job, run));
    }
    refusals.add(job, row, run);
    return job.next();
  }

  private static JobRecord withStatementSettled(
      SubmittedJob job, JobRecord record, Verdict verdict, boolean isSpent) {
    ScriptProgress progress = record.program().script();
    boolean isResumed =
        record.state() == JobRecord.State.QUEUED
            && !record.hasStartedAsProgram()
            && progress != null;
    if (!isResumed || !progress.wasInterruptedAt(verdict.statement())) {
      if (isSpent || job.joins()) {
        return record;
      }
      throw RetryMessages.notInterrupted(job.name(), verdict);
    }
    if (isSpent || progress.isOutdated(verdict)) {
      throw RetryMessages.interruptedAgain(record, verdict);
    }
    return record.withProgram(record.program().withScript(progress.after(verdict)));
  }

  private void requireNotMovedWhileRunning(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    if (night.runId() == null
        && earlier != null
        && earlier.isRunningProgram()
        && !all.isRestartable(job)
        && !earlier.job().equals(job.job())
        && ApplicationSpec.isSameProgram(earlier.job(), job.job())) {
      throw RetryMessages.movedWhileRunning(earlier);
    }
  }
}
