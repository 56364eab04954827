package carpool.metadata.journal;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.ProgramState.PendingKeep;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.ScriptProgress;
import carpool.metadata.jobs.WriteLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether each job of a submission joins its earlier run, keeps it, runs anew or is
 * refused. docs/nights.md has the rules as a table, and journal/run-ids.md the reasons.
 *
 * <p>SQL and streaming jobs are always queued. A driver reuses their work if their stages have the
 * same names as before, and for users' code those names include {@link ProgramState#functionSalt}.
 */
public final class RetryRules {
  /**
   * @param records the new record of each job, by name
   * @param runs the runs to remember from now on, for the jobs whose earlier records are replaced
   */
  public record Outcome(Map<String, JobRecord> records, Map<String, List<EarlierRun>> runs) {}

  private final Night night;
  private final RestartOptions options;
  private final List<SubmittedJob> jobs;
  private final Map<String, JobRecord> records = new HashMap<>();
  private final Map<String, List<EarlierRun>> remembered = new HashMap<>();

  /** The complete programs for which only a run id could tell a retry from new work. */
  private final Map<String, EarlierRun> ambiguous = new LinkedHashMap<>();

  /**
   * The programs that are refused although another run has their record, and all that need them.
   */
  private final Set<String> behindAnotherRun = new HashSet<>();

  private RetryRules(Night night, RestartOptions options, List<SubmittedJob> jobs) {
    this.night = night;
    this.options = options;
    this.jobs = jobs;
  }

  /**
   * @param jobs each after the jobs that it needs
   * @param ranLongAgo the programs that have run under this id, and whose runs are forgotten
   * @throws UserError if nothing may be submitted
   */
  public static Outcome apply(
      Night night, RestartOptions options, List<SubmittedJob> jobs, Set<String> ranLongAgo) {
    var rules = new RetryRules(night, options, jobs);
    rules.requireNoForgottenRun(ranLongAgo);
    jobs.forEach(job -> rules.records.put(job.name(), rules.decide(job)));
    if (!rules.ambiguous.isEmpty()) {
      throw RetryMessages.needsRunId(rules.ambiguous, night);
    }
    rules.requireSomeWork();
    rules.protectDependentWrites();
    options.interrupted().forEach(rules::applyVerdict);
    return new Outcome(rules.records, rules.remembered);
  }

  private void requireNoForgottenRun(Set<String> ranLongAgo) {
    List<String> names =
        jobs.stream()
            .filter(job -> ranLongAgo.contains(job.name()) && job.isBatchProgram())
            .filter(job -> !job.isRetry() || job.earlier().program().refused())
            .filter(job -> job.repeatedRun(night).isEmpty())
            .map(SubmittedJob::name)
            .toList();
    if (!names.isEmpty() && !options.forgetWrites()) {
      throw RetryMessages.ranLongAgo(names);
    }
  }

  /**
   * Otherwise the night would only take the other run's records, and put its outputs out of reach.
   */
  private void requireSomeWork() {
    List<JobRecord> all = jobs.stream().map(job -> records.get(job.name())).toList();
    if (!behindAnotherRun.isEmpty()
        && all.stream()
            .allMatch(it -> it.program().refused() || behindAnotherRun.contains(it.job().name()))) {
      throw RetryMessages.startsNothing(all.stream().filter(it -> it.program().refused()).toList());
    }
  }

  private void applyVerdict(String name, ScriptProgress.Verdict verdict) {
    JobRecord record = records.get(name);
    boolean isResumed =
        record != null
            && record.state() == State.QUEUED
            && !record.hasStartedAsProgram()
            && record.program().script() != null;
    if (!isResumed || !record.program().script().wasInterruptedAt(verdict.statement())) {
      throw RetryMessages.notInterrupted(name, verdict.statement());
    }
    if (record.program().script().isOutdated(verdict)) {
      throw RetryMessages.interruptedAgain(name, record.program().script());
    }
    records.put(name, record.withProgram(record.program().mapScript(it -> it.after(verdict))));
  }

  private JobRecord decide(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    boolean hasCompleted = job.isBatchProgram() && earlier != null && earlier.hasCompleted();
    if (options.keep().contains(job.name())) {
      boolean isSame = hasCompleted && ApplicationSpec.isSameProgram(earlier.job(), job.job());
      boolean isEdited =
          hasCompleted && job.isRetry() && earlier.job().needs().equals(job.job().needs());
      if (!isSame && !isEdited) {
        throw RetryMessages.cannotKeep(job.name());
      }
      if (!earlier.mayServe(night)) {
        throw RetryMessages.cannotKeepAnotherRun(earlier);
      }
      // The record must go on naming the code that ran.
      JobRecord kept = isSame ? earlier.withJob(job.job()) : earlier;
      return KeptProgram.keptOnRequest(shared(kept), records::get);
    }
    if (job.joins()) {
      JobRecord joined = shared(job.next());
      return isRestartable(job)
          ? joined.withProgram(joined.program().withRestartable(true))
          : joined;
    }
    requireNotMovedWhileRunning(job);
    Optional<String> blocker =
        job.job().needs().values().stream().filter(behindAnotherRun::contains).findFirst();
    if (blocker.isPresent()) {
      behindAnotherRun.add(job.name());
      if (job.replacesAProgramOfAnotherRun()) {
        return setAside(job, RetryMessages.needsARefusedJob(blocker.get()));
      }
    }
    EarlierRun repeated = job.repeatedRun(night).orElse(null);
    if (hasCompleted && job.isRetry() && earlier.job().equals(job.job()) && !night.again()) {
      EarlierRun run = job.lastRun().orElseThrow();
      if (!job.replacedTables().isEmpty() && isNeededByAJobThatStarts(job)) {
        if (!forgetsCompleteRuns(job)) {
          throw RetryMessages.savedRowsWereReplaced(job.name(), job.replacedTables(), run);
        }
        return started(job, run, WriteLog.EMPTY);
      }
      boolean isForgotten = forgetsCompleteRuns(job) && !optionIsMeantForAnother(job);
      boolean seemsHarmless =
          run.writes().isEmpty() && (isMeantToBeRestartable(job, run) || job.isScript());
      boolean mayRunAnew =
          isForgotten
              || !earlier.identity().ranInAnEarlierRelease()
                  && (seemsHarmless || isSafeToRepeat(job, run));
      if (mayRunAnew && night.runId() != null) {
        remembered.put(job.name(), runsBeside(job, run));
      }
      JobRecord kept = shared(earlier);
      if (isForgotten) {
        kept = kept.withIdentity(kept.identity().withAcceptedOutputs(null));
      }
      return KeptProgram.keptOrPending(kept, records::get, mayRunAnew);
    }
    if (repeated == null) {
      return started(job, null, WriteLog.EMPTY);
    }
    if (!repeated.completed()) {
      return afterPartialRun(job, repeated);
    }
    return night.runId() == null
        ? repeatedWithoutId(job, repeated)
        : retriedButNotKept(job, repeated);
  }

  /**
   * A refusal advises {@code --forget-writes} for one program. That repeats it and those that need
   * it. Any other complete program must first be refused itself, so that its user sees its writes.
   */
  private boolean optionIsMeantForAnother(SubmittedJob job) {
    List<SubmittedJob> meant =
        jobs.stream()
            .filter(it -> it.isRetry() && it.isBatchProgram() && it.earlier().hasCompleted())
            .filter(
                it ->
                    it.earlier().program().refused()
                        || !it.earlier().job().equals(it.job())
                        || !it.replacedTables().isEmpty() && isNeededByAJobThatStarts(it))
            .toList();
    Set<String> covered = new HashSet<>();
    for (SubmittedJob other : jobs) {
      if (meant.contains(other)
          || other.job().needs().values().stream().anyMatch(covered::contains)) {
        covered.add(other.name());
      }
    }
    return !meant.isEmpty() && !covered.contains(job.name());
  }

  /** However indirectly. A complete or running program of this run has had its input already. */
  private boolean isNeededByAJobThatStarts(SubmittedJob needed) {
    Set<String> affected = new HashSet<>(Set.of(needed.name()));
    for (SubmittedJob job : jobs) {
      if (job.job().needs().values().stream().anyMatch(affected::contains)) {
        JobRecord earlier = job.earlier();
        boolean stays =
            job.isRetry()
                && job.job().isProgram()
                && earlier.job().equals(job.job())
                && (earlier.hasCompleted() || earlier.isRunningProgram());
        if (!stays) {
          return true;
        }
        affected.add(job.name());
      }
    }
    return false;
  }

  /** For a program that wrote and did not complete. */
  private JobRecord afterPartialRun(SubmittedJob job, EarlierRun run) {
    boolean isResumable = progressOf(job, run) != null && mayResume(job);
    List<String> others = isResumable ? othersThatAskToForget(job) : List.of();
    if (options.forgetWrites() && others.isEmpty()) {
      return started(job, run, WriteLog.EMPTY);
    }
    JobRecord resumed = started(job, run, run.writes());
    JobRecord withProgress =
        resumed.withProgram(resumed.program().withScript(progressOf(job, run)));
    if (options.forgetWrites() && !options.interrupted().containsKey(job.name())) {
      return isRestartable(job) || job.earlier().program().refused()
          ? started(job, run, WriteLog.EMPTY)
          : refused(job, run, withProgress, RetryMessages.mayBeResumed(others));
    }
    if (isResumable) {
      return withProgress;
    }
    if (isRestartable(job)) {
      return resumed;
    }
    String error =
        withProgress.program().explain(RetryMessages.WROTE_AND_FAILED, job.earlier().identity());
    return refused(job, run, withProgress, error);
  }

  /**
   * The jobs whose errors advise {@code --forget-writes}. The option may be meant only for them, so
   * a script that could go on is refused once before it repeats its finished statements.
   */
  private List<String> othersThatAskToForget(SubmittedJob script) {
    return jobs.stream()
        .filter(it -> it != script && !options.keep().contains(it.name()))
        .filter(
            it ->
                it.repeatedRun(night)
                    .filter(run -> !run.completed() || it.earlier().program().refused())
                    .isPresent())
        .map(SubmittedJob::name)
        .toList();
  }

  /** Null if a later run has come between, since that may have changed the script's tables. */
  private static ScriptProgress progressOf(SubmittedJob job, EarlierRun run) {
    boolean isLatest = job.earlier().identity().equals(run.identity());
    return job.isScript() && isLatest ? job.earlier().program().script() : null;
  }

  /** Without a run id, the next night's command could not be told from a retry. */
  private boolean mayResume(SubmittedJob job) {
    return night.runId() != null && !night.again() && job.earlier().state().finished();
  }

  /** For a program that completed with these arguments, in a night that has not succeeded. */
  private JobRecord repeatedWithoutId(SubmittedJob job, EarlierRun run) {
    // Carpool cannot see every write, so the very same command is refused even if it saw none.
    boolean isSameCommand =
        ApplicationSpec.isSameProgram(job.earlier().job(), job.job())
            && job.earlier().identity().mayHaveParameters(options.parameters());
    if ((isSameCommand || !run.writes().isEmpty()) && !night.again() && !mayRepeat(job, run)) {
      ambiguous.put(job.name(), run);
    }
    return started(job, null, WriteLog.EMPTY);
  }

  /** For a program that completed under this run id, but has changed or has been replaced. */
  private JobRecord retriedButNotKept(SubmittedJob job, EarlierRun run) {
    boolean isLatest = job.isRetry() && job.earlier().hasCompleted();
    // Carpool cannot see every write of a program, so it takes the user's word to repeat even one
    // that has none on record. A run that has been started since had that word.
    boolean isAllowed =
        isLatest
            ? night.again() || job.isScript()
            : job.isRetry() && !job.earlier().program().refused();
    boolean seemsHarmless =
        run.writes().isEmpty() && (isAllowed || isMeantToBeRestartable(job, run));
    if (seemsHarmless || (job.isRetry() ? mayRepeat(job, run) : forgetsCompleteRuns(job))) {
      return started(job, run, WriteLog.EMPTY);
    }
    if (isLatest) {
      throw RetryMessages.changedAfterWriting(job, run, night, othersThatWouldRepeat(job));
    }
    remembered.put(job.name(), job.runs());
    JobRecord unstarted = queued(job, RunIdentity.of(night, options.parameters()), WriteLog.EMPTY);
    return refused(job, run, unstarted, RetryMessages.replacedAfterWriting(run.writes()));
  }

  private boolean mayRepeat(SubmittedJob job, EarlierRun complete) {
    return forgetsCompleteRuns(job) || isSafeToRepeat(job, complete);
  }

  /** A restartable program is safe to repeat over its own writes, but not over those of others. */
  private boolean isSafeToRepeat(SubmittedJob job, EarlierRun complete) {
    return isMeantToBeRestartable(job, complete)
        && job.laterWrites().isEmpty()
        && !mayUndoUnseenChanges(job, complete);
  }

  /** Only the user knows whether others have changed a path or a database since. */
  private boolean mayUndoUnseenChanges(SubmittedJob job, EarlierRun complete) {
    boolean isAllowed = options.forgetWrites() && !optionIsMeantForAnother(job);
    return job.isRetry() && !isAllowed && !CatalogWrites.areAllOf(complete.writes());
  }

  private boolean isMeantToBeRestartable(SubmittedJob job, EarlierRun complete) {
    return isRestartable(job) && (complete.restartable() || optionsApplyToCompleteRuns(job));
  }

  /** This job's refusal ends the submission, so theirs are never shown. */
  private List<String> othersThatWouldRepeat(SubmittedJob job) {
    return jobs.stream()
        .filter(it -> it != job && !options.keep().contains(it.name()) && repeatsIfForgotten(it))
        .map(SubmittedJob::name)
        .toList();
  }

  private boolean repeatsIfForgotten(SubmittedJob job) {
    if (job.isRetry() && job.earlier().hasCompleted()) {
      boolean isEdited = !job.earlier().job().equals(job.job());
      return job.earlier().program().writes().isEmpty()
          ? isEdited && job.isBatchProgram() && !job.isScript() && !isRestartable(job)
          : isEdited || night.again();
    }
    return !job.joins() && job.repeatedRun(night).filter(EarlierRun::completed).isPresent();
  }

  private boolean forgetsCompleteRuns(SubmittedJob job) {
    return options.forgetWrites() && optionsApplyToCompleteRuns(job);
  }

  /**
   * The error of a program that stopped halfway tells its user to give an option, and options hold
   * for the whole night. So they repeat a complete program only if no other has stopped halfway.
   */
  private boolean optionsApplyToCompleteRuns(SubmittedJob job) {
    return jobs.stream().filter(other -> other != job).noneMatch(this::stoppedHalfway);
  }

  private boolean stoppedHalfway(SubmittedJob job) {
    return job.isBatchProgram()
        && job.earlier() != null
        && (job.earlier().program().interrupted()
            || job.repeatedRun(night).filter(run -> !run.completed()).isPresent());
  }

  /**
   * @param continued the earlier run whose place and run ids the new one takes, or null
   * @param writes those that the new run inherits
   */
  private JobRecord started(SubmittedJob job, EarlierRun continued, WriteLog writes) {
    remembered.put(job.name(), runsBeside(job, continued));

    RunIdentity inherited = continued == null ? null : continued.identity();
    if (inherited == null && (job.isRetry() || finishesFailedRun(job))) {
      inherited = job.earlier().identity();
    }
    if (inherited == null) {
      return queued(job, RunIdentity.of(night, options.parameters()), writes);
    }
    // An operator who retries the scheduler's run must not lock the scheduler out of the next one.
    boolean keepsOwner = job.isRetry() && inherited.submitter() != null;
    String owner = keepsOwner ? inherited.submitter() : night.submitter();
    return queued(
        job, inherited.sharedWith(night).withRequest(options.parameters(), owner), writes);
  }

  /**
   * The runs to remember once a new one has taken the place of {@code continued}. A complete run of
   * this id stays among them, because the new one may fail before it writes.
   */
  private List<EarlierRun> runsBeside(SubmittedJob job, EarlierRun continued) {
    List<EarlierRun> runs = new ArrayList<>(job.runs());
    runs.removeIf(run -> run.equals(continued) && job.hasArgumentsOf(run));
    if (continued != null && night.runId() != null) {
      runs.removeIf(run -> run.hasRunId(night.runId()) && job.hasArgumentsOf(run));
      if (continued.completed() && job.hasArgumentsOf(continued) && !options.forgetWrites()) {
        runs.add(continued);
      }
    }
    runs.replaceAll(run -> job.hasArgumentsOf(run) ? run.asSettled() : run);
    return runs;
  }

  /**
   * If someone reruns a failed program by hand, the scheduler's retry must not run it once more.
   */
  private boolean finishesFailedRun(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    return night.runId() == null
        && job.isBatchProgram()
        && earlier != null
        && earlier.job().isProgram()
        && !earlier.hasCompleted()
        && !earlier.program().refused()
        && job.hasArgumentsOf(EarlierRun.of(earlier, null));
  }

  private JobRecord queued(SubmittedJob job, RunIdentity identity, WriteLog writes) {
    ProgramState before =
        job.earlier() == null ? ProgramState.NONE : job.earlier().programForNextRun();
    boolean needsNewSalt = job.job().mayRunUsersCode() && !reusesUsersCode(job);
    String salt = needsNewSalt ? night.id() : before.functionSalt();
    return job.next()
        .withIdentity(identity)
        .withProgram(before.forNewRun(isRestartable(job), writes, salt));
  }

  /** Users' code may read anything, so only a retry or a rerun after a fault reuses its results. */
  private boolean reusesUsersCode(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    if (earlier == null
        || !job.isRetry() && (night.runId() != null || !earlier.program().interrupted())) {
      return false;
    }
    return earlier.job().equals(job.job())
        || job.isRetry()
            && ApplicationSpec.isSameProgram(earlier.job(), job.job())
            && ApplicationSpec.of(earlier.job())
                .python()
                .equals(ApplicationSpec.of(job.job()).python());
  }

  /** Fails this job alone, unless that would stop a run that is better left to finish. */
  private JobRecord refused(SubmittedJob job, EarlierRun run, JobRecord unstarted, String error) {
    JobRecord earlier = job.earlier();
    if (!earlier.state().finished()) {
      throw RetryMessages.wouldStop(job.name(), error);
    }
    if (job.replacesAProgramOfAnotherRun() && !earlier.identity().equals(run.identity())) {
      return setAside(job, error);
    }
    boolean isStillInterrupted = earlier.program().interrupted() && reusesUsersCode(job);
    return unstarted
        .withProgram(unstarted.program().withRefused(true).withInterrupted(isStillInterrupted))
        .withState(State.FAILED)
        .withError(error)
        .withPosting(earlier.posting())
        .withStartedAtMillis(earlier.startedAtMillis());
  }

  /** Fails the job in this night, and leaves the other run in its record for that run's retry. */
  private JobRecord setAside(SubmittedJob job, String error) {
    behindAnotherRun.add(job.name());
    remembered.remove(job.name());
    JobRecord intact = KeptProgram.failedButIntact(job.earlier()).withNight(night.id());
    return intact.withProgram(intact.program().withRefused(true)).withError(error);
  }

  private void requireNotMovedWhileRunning(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    if (night.runId() == null
        && earlier != null
        && earlier.isRunningProgram()
        && !isRestartable(job)
        && !earlier.job().equals(job.job())
        && ApplicationSpec.isSameProgram(earlier.job(), job.job())) {
      throw RetryMessages.movedWhileRunning(earlier);
    }
  }

  /**
   * A program that overwrites a table removes what a dependent program has appended to it. So a
   * program that has written runs again only if its dependents can then run again too.
   */
  private void protectDependentWrites() {
    // For each job, a program that needs it, however indirectly, and will not run again.
    Map<String, String> dependents = new HashMap<>();
    for (int i = jobs.size() - 1; i >= 0; i--) {
      SubmittedJob job = jobs.get(i);
      JobRecord record = records.get(job.name());
      String dependent = dependents.get(job.name());
      boolean couldUndoWrites =
          dependent != null
              && job.isBatchProgram()
              && !job.joins()
              && !record.state().finished()
              && record.program().pendingKeep() != PendingKeep.ANYWAY
              && job.lastRun()
                  .filter(
                      run -> !run.writes().isEmpty() || records.get(dependent).isRunningProgram())
                  .isPresent();
      if (couldUndoWrites) {
        if (!record.hasCompleted()) {
          throw RetryMessages.couldUndo(job.name(), records.get(dependent));
        }
        record = record.withProgram(record.program().withPendingKeep(PendingKeep.OR_REFUSE));
        records.put(job.name(), record);
      }
      String staying = keepsItsWrites(job, record) ? job.name() : dependent;
      if (staying != null) {
        job.job().needs().values().forEach(needed -> dependents.put(needed, staying));
      }
    }
  }

  private static boolean keepsItsWrites(SubmittedJob job, JobRecord record) {
    if (record.program().refused()) {
      return job.lastRun().filter(EarlierRun::completed).isPresent();
    }
    return record.state() == State.COMPLETE
        || record.program().pendingKeep() == PendingKeep.OR_REFUSE
        || record.program().pendingKeep() == PendingKeep.ANYWAY
        || record.isRunningProgram();
  }

  private JobRecord shared(JobRecord record) {
    return record.withNight(night.id()).withIdentity(record.identity().sharedWith(night));
  }

  private boolean isRestartable(SubmittedJob job) {
    return options.restartable().contains(job.name());
  }
}
