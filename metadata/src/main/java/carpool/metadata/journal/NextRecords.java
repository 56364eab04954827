package carpool.metadata.journal;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.WriteLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Makes the record for what {@link RetryRules} have decided, and notes the runs to remember. */
final class NextRecords {
  /** The runs to remember from now on, for the jobs whose earlier records are replaced. */
  final Map<String, List<EarlierRun>> remembered = new HashMap<>();

  /** The programs that are refused while another run has their record, and all that need them. */
  final Set<String> behindAnotherRun = new HashSet<>();

  private final Submitted all;
  private final Night night;

  NextRecords(Submitted all) {
    this.all = all;
    night = all.night();
  }

  JobRecord joined(SubmittedJob job) {
    JobRecord joined = shared(job.next());
    return all.isRestartable(job)
        ? joined.withProgram(joined.program().withRestartable(true))
        : joined;
  }

  JobRecord shared(JobRecord record) {
    return record.withNight(night.id()).withIdentity(record.identity().sharedWith(night));
  }

  /** For a script that goes on, or a stopped program that keeps its writes on record. */
  JobRecord resumed(SubmittedJob job, EarlierRun run) {
    JobRecord record = started(job, run, run.writes(), false);
    return record.withProgram(record.program().withScript(job.progressOf(run)));
  }

  /**
   * @param continued the earlier run whose place and run ids the new one takes, or null
   * @param writes those that the new run inherits
   * @param isRedo whether the user has given that run up
   */
  JobRecord started(SubmittedJob job, EarlierRun continued, WriteLog writes, boolean isRedo) {
    rememberBeside(job, continued, isRedo);
    RunIdentity inherited = continued == null ? null : continued.identity();
    if (inherited == null && (job.isRetry() || finishesFailedRun(job))) {
      inherited = job.earlier().identity();
    }
    String parameters = all.options().parameters();
    // Whoever redoes a complete program has changed something that its functions may read.
    boolean mayReuse = reusesUsersCode(job) && !(isRedo && job.hasCompleted());
    if (inherited == null) {
      return queued(job, RunIdentity.of(night, parameters), writes, mayReuse);
    }
    // An operator who retries the scheduler's run must not lock the scheduler out of the next one.
    boolean keepsOwner = job.isRetry() && inherited.submitter() != null;
    String owner = keepsOwner ? inherited.submitter() : night.submitter();
    return queued(
        job, inherited.sharedWith(night).withRequest(parameters, owner), writes, mayReuse);
  }

  /**
   * Notes the runs to remember once a new one has taken the place of {@code continued}. A complete
   * run of this id stays among them unless it is redone, since the new one may fail before it
   * writes.
   */
  void rememberBeside(SubmittedJob job, EarlierRun continued, boolean isRedo) {
    List<EarlierRun> runs = new ArrayList<>(job.runs());
    runs.removeIf(run -> run.equals(continued) && job.hasArgumentsOf(run));
    if (continued != null && night.runId() != null) {
      runs.removeIf(run -> run.hasRunId(night.runId()) && job.hasArgumentsOf(run));
      if (continued.completed() && job.hasArgumentsOf(continued) && !isRedo) {
        runs.add(continued);
      }
    }
    runs.replaceAll(run -> job.hasArgumentsOf(run) ? run.asSettled() : run);
    remembered.put(job.name(), runs);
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

  private JobRecord queued(
      SubmittedJob job, RunIdentity identity, WriteLog writes, boolean mayReuse) {
    ProgramState before =
        job.earlier() == null ? ProgramState.NONE : job.earlier().programForNextRun();
    String salt = job.job().mayRunUsersCode() && !mayReuse ? night.id() : before.functionSalt();
    return job.next()
        .withIdentity(identity)
        .withProgram(before.forNewRun(all.isRestartable(job), writes, salt));
  }

  /**
   * Users' code may read anything, so only a retry or a rerun after a fault reuses its results.
   * Once a program has failed by its own doing, someone has probably mended what it reads.
   */
  private boolean reusesUsersCode(SubmittedJob job) {
    JobRecord earlier = job.earlier();
    if (earlier == null
        || hasFailedByItself(earlier)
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

  private static boolean hasFailedByItself(JobRecord record) {
    return record.job().isProgram()
        && record.state() == JobRecord.State.FAILED
        && record.program().begun()
        && !record.program().interrupted();
  }

  /** Fails this job alone, unless that would stop a run that is better left to finish. */
  JobRecord refused(SubmittedJob job, EarlierRun run, String error) {
    JobRecord earlier = job.earlier();
    if (!earlier.state().finished()) {
      throw RetryMessages.wouldStop(job.name(), error);
    }
    if (job.replacesAProgramOfAnotherRun() && !earlier.identity().equals(run.identity())) {
      return setAside(job, error);
    }
    JobRecord unstarted = run.completed() ? besideItsCompleteRun(job) : resumed(job, run);
    boolean isStillInterrupted = earlier.program().interrupted() && reusesUsersCode(job);
    return unstarted
        .withProgram(unstarted.program().withRefused(true).withInterrupted(isStillInterrupted))
        .withState(JobRecord.State.FAILED)
        .withError(error)
        .withPosting(earlier.posting())
        .withStartedAtMillis(earlier.startedAtMillis());
  }

  private JobRecord besideItsCompleteRun(SubmittedJob job) {
    remembered.put(job.name(), job.runs());
    var identity = RunIdentity.of(night, all.options().parameters());
    return queued(job, identity, WriteLog.EMPTY, reusesUsersCode(job));
  }

  /** Fails the job in this night, and leaves the other run in its record for that run's retry. */
  JobRecord setAside(SubmittedJob job, String error) {
    behindAnotherRun.add(job.name());
    JobRecord intact = KeptProgram.failedButIntact(job.earlier()).withNight(night.id());
    return intact.withProgram(intact.program().withRefused(true)).withError(error);
  }
}
