package carpool.pool.jobs;

import carpool.link.Digest;
import carpool.pool.ApplicationSpec;
import carpool.pool.Figures;
import carpool.pool.Job;
import carpool.pool.JobRecord;
import carpool.pool.Json;
import carpool.pool.Night;
import carpool.pool.UserError;
import carpool.pool.jobs.ProgramState.Origin;
import carpool.pool.jobs.ProgramState.OtherRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a submission from repeating what a program has already done. A program with the same name
 * and the same arguments is the same run, even if its code or its settings have been changed. With
 * other arguments, such as the next night's date, it is another run.
 */
public final class Resubmission {
  private static final int MAX_OTHER_RUNS = 30;

  /** Any later, the same command may as well be the next night of a daily schedule. */
  private static final Duration RETRY_WINDOW = Duration.ofHours(20);

  private static final String REFUSED =
      "it was not started, because an earlier run with these arguments wrote and did not complete.";

  private static final String REFUSED_AS_COMPLETE =
      "it was not started, because a run with these arguments completed in a night that did not"
          + " succeed, and this may be a retry of that night.%s%s To run it once more, which repeats"
          + " its writes, give --forget-writes%s.";

  private static final String KEPT =
      "it was not run again, because it had completed in an earlier attempt at this night (see"
          + " --again)";

  /** What has become of a complete program's night and inputs. Each answer may take a reading. */
  public interface Since {
    /** Whether any job of its night is not complete. */
    boolean nightIsIncomplete();

    /** Whether its night is under way, no job of it has failed, and the submission edits none. */
    boolean nightIsRunningWell();

    /** The names of those in its night that the submission leaves running or waiting. */
    Stream<String> unfinishedJobsThatNeedIt();

    /** Those of the unfinished jobs that are programs and have started. */
    Stream<String> runningProgramsThatNeedIt();

    /** Whether the submission replaces a job that it needs, however indirectly. */
    boolean needsAreReplaced();

    /** Whether a program that it needs runs again, and so may undo what this one wrote. */
    boolean neededProgramRunsAgain();

    /** Those in its night, however indirectly, and even if they were refused since. */
    Stream<Job> completeProgramsThatNeedIt();

    /** Whether running it again might undo the writes of one of those, which would not start. */
    boolean mayUndoAProgramThatStays();

    /** Whether it, or a job that it needs, read a table to which others have added rows. */
    boolean tablesHaveNewRows();

    /** Whether others have removed rows that it or such a job read, or those that it saved. */
    boolean tablesHaveLostRows();

    /** The names of those in its night that a fault ended, that were refused, or left writes. */
    Stream<String> programsThatAwaitTheirUser();

    /** The names of those in its night that a fault ended, or that left writes. */
    Stream<String> programsThatEndedHalfway();
  }

  /** What to do about a complete run with the same arguments, whose night has not succeeded. */
  private enum Verdict {
    KEEP,
    RUN_ANEW,
    REFUSE
  }

  private Resubmission() {}

  /**
   * A submission that joins an unfinished job starts nothing, but can make that job restartable.
   */
  public static JobRecord joining(JobRecord unfinished, RestartOptions options) {
    if (options.keep().contains(unfinished.job().name())) {
      throw cannotKeep(unfinished.job());
    }
    ProgramState state = unfinished.program();
    if (options.restartable().contains(unfinished.job().name())) {
      state = state.withRestartable(true);
    }
    return unfinished.withProgram(state);
  }

  /**
   * Returns {@code queued} with what is remembered of earlier runs, or as a failed job if it may
   * not start. Only that job is refused, and not the rest of its night. If the night is a retry and
   * the program is complete, returns its earlier record.
   *
   * @param earlier the record that it replaces, or null
   * @throws UserError if it may not start and would have to stop a running program, or take an
   *     output from an unfinished job. Those are better left to finish.
   */
  public static JobRecord starting(
      JobRecord earlier, JobRecord queued, Night night, RestartOptions options, Since since) {
    Job job = queued.job();
    if (options.keep().contains(job.name())) {
      return keptOnRequest(earlier, job, night);
    }
    if (night.again()
        && job.isProgram()
        && earlier != null
        && earlier.state() == JobRecord.State.COMPLETE) {
      Optional<String> running = since.runningProgramsThatNeedIt().findFirst();
      if (running.isPresent()) {
        throw new UserError(
            "nothing was submitted, because --again would run %s again under the running program %s, which needs it. Wait for that program, or cancel it."
                .formatted(job.name(), running.get()));
      }
    }
    String arguments = argumentsOf(job);
    boolean restartable = options.restartable().contains(job.name());
    boolean isMoved = earlier != null && isMoved(earlier.job(), job);
    if (isMoved && !restartable && !earlier.state().finished() && earlier.hasStartedAsProgram()) {
      throw new UserError(
          "nothing was submitted, because this would stop the running job %s and start it again.%s Give the command in the same way to join it, or cancel it."
              .formatted(job.name(), whereFrom(earlier.job())));
    }
    ProgramState before = earlier == null ? ProgramState.NONE : earlier.program();
    List<OtherRun> runs = new ArrayList<>(before.otherRuns());
    for (OtherRun last : toRemember(earlier, since).stream().toList()) {
      boolean isRepeated = last.completed() && last.arguments().equals(arguments);
      if (!isRepeated || isAskedToRunAgain(earlier, night, options, since)) {
        runs.add(last);
        continue;
      }
      switch (judge(earlier, job, night, options, since)) {
        case KEEP -> {
          return kept(earlier, night);
        }
        case REFUSE -> runs.add(last);
        case RUN_ANEW -> {}
      }
    }
    List<OtherRun> same = runs.stream().filter(run -> run.arguments().equals(arguments)).toList();
    WriteLog writes =
        same.stream()
            .filter(run -> !run.completed() && !options.forgetWrites())
            .map(OtherRun::writes)
            .findFirst()
            .orElse(WriteLog.EMPTY);
    boolean repeatsComplete =
        same.stream().anyMatch(OtherRun::completed)
            && !mayRepeatComplete(earlier, night, options, since);
    boolean refused = repeatsComplete || !restartable && !writes.isEmpty();
    if (!repeatsComplete) {
      runs.removeAll(same);
    }
    if (!refused || !earlier.job().equals(job) && !isMoved) {
      runs.replaceAll(OtherRun::superseded);
    }
    boolean resumes = before.interrupted() && earlier.job().equals(job);
    var state =
        new ProgramState(
            restartable && !refused,
            null,
            before.runningAt(),
            writes,
            ProgramState.last(MAX_OTHER_RUNS, runs),
            before.stagingFolders(),
            refused,
            false,
            resumes && refused,
            resumes || !job.isProgram() ? before.functionSalt() : night.id(),
            // A notebook's server is never a retry: each one that is asked for must start.
            job.isProgram() && !ApplicationSpec.isServer(job)
                ? new Origin(
                    options.parameters(), night.submittedAtMillis(), true, OutsideInputs.NONE)
                : null);
    if (!refused) {
      return queued.withProgram(state);
    }
    if (!earlier.state().finished()) {
      throw new UserError(
          state.explain(
              "nothing was submitted, because this would stop the running job %s and repeat writes."
                  .formatted(job.name())));
    }
    String doubt =
        inputsToCompare(earlier, night)
            .flatMap(inputs -> inputs.doubt(options.listings()))
            .map(" "::concat)
            .orElse(isMoved ? whereFrom(earlier.job()) : "");
    String keeping =
        runs.stream().anyMatch(OtherRun::keepable)
            ? " To finish the night with what that run did, give --keep %s.".formatted(job.name())
            : "";
    if (earlier.state() == JobRecord.State.COMPLETE && earlier.job().equals(job)) {
      Optional<String> needing = since.unfinishedJobsThatNeedIt().findFirst();
      if (needing.isPresent()) {
        throw new UserError(
            "nothing was submitted, because %s cannot be kept unasked, and the unfinished job %s needs its output.%s%s"
                .formatted(job.name(), needing.get(), doubt, keeping));
      }
    }
    String when =
        endedHalfway(earlier, night, since)
            .findFirst()
            .map(" once %s is complete"::formatted)
            .orElse("");
    String asComplete = REFUSED_AS_COMPLETE.formatted(doubt, keeping, when);
    return queued
        .withProgram(state)
        .withState(JobRecord.State.FAILED)
        .withError(state.explain(repeatsComplete ? asComplete : REFUSED))
        .withPosting(earlier.posting())
        .withStartedAtMillis(earlier.startedAtMillis());
  }

  /**
   * @param next what a submission would make of its jobs, each after those that it needs
   * @throws UserError if a program would start although one that needs it is kept on request
   */
  public static void requireKeptProgramsSafe(Map<String, JobRecord> next, RestartOptions options) {
    // For each job, a program that starts and is that job or one that it needs.
    Map<String, String> starting = new HashMap<>();
    next.forEach(
        (name, record) -> {
          Optional<String> needed =
              record.job().needs().values().stream()
                  .map(starting::get)
                  .filter(Objects::nonNull)
                  .findFirst();
          if (needed.isPresent() && options.keep().contains(name)) {
            throw new UserError(
                "nothing was submitted, because %1$s would run again, and may undo the writes of %2$s, which needs it. Give --keep %1$s too, or leave out --keep %2$s."
                    .formatted(needed.get(), name));
          }
          boolean starts = record.job().isProgram() && !record.state().finished();
          starting.put(name, starts ? name : needed.orElse(null));
        });
  }

  /**
   * @param next as for {@link #requireKeptProgramsSafe}
   * @param latest the record of each job before the submission, by name
   * @throws UserError if a program would start although one that needs it is refused, and the rows
   *     of a complete run of that one may stand
   */
  public static void requireRefusedProgramsSafe(
      Map<String, JobRecord> next, Map<String, JobRecord> latest) {
    Map<String, String> starting = new HashMap<>();
    Set<String> doomed = new HashSet<>();
    next.forEach(
        (name, record) -> {
          Collection<String> needs = record.job().needs().values();
          Optional<String> needed =
              needs.stream().map(starting::get).filter(Objects::nonNull).findFirst();
          if (needed.isPresent() && record.program().refused() && rowsMayStand(latest.get(name))) {
            throw new UserError(
                "nothing was submitted, because %1$s would run again, and may undo the writes of %2$s, which needs it. %2$s would not start, because it has run with these arguments in a night that did not succeed. To run both, which repeats their writes, give --forget-writes. If another program has failed or was refused, give --again too. Either option also repeats the night's other complete programs, except those that you name with --keep."
                    .formatted(needed.get(), name));
          }
          if (record.state().endedShort() || needs.stream().anyMatch(doomed::contains)) {
            doomed.add(name);
          }
          boolean starts =
              record.job().isProgram()
                  && !record.state().finished()
                  && record.firstNight().equals(record.night())
                  && !doomed.contains(name);
          starting.put(name, starts ? name : needed.orElse(null));
        });
  }

  /** A refusal leaves the rows of an earlier complete run in place. */
  public static boolean rowsMayStand(JobRecord record) {
    ProgramState state = record.program();
    return record.state() == JobRecord.State.COMPLETE
        || state.refused() && state.otherRuns().stream().anyMatch(OtherRun::completed);
  }

  /** What a program has read, if it is complete and that night may be a retry which keeps it. */
  public static Optional<OutsideInputs> inputsToCompare(JobRecord earlier, Night night) {
    boolean mayBeKept =
        earlier.state() == JobRecord.State.COMPLETE
            && night.jobs().contains(earlier.job())
            && !night.again();
    return Optional.ofNullable(earlier.program().origin())
        .filter(origin -> mayBeKept && isRecent(origin, night))
        .map(Origin::inputs);
  }

  /** Whether the job edits a complete program that made no write, so that a retry runs it anew. */
  public static boolean isEditOfAReader(JobRecord earlier, Job job) {
    return earlier.state() == JobRecord.State.COMPLETE
        && earlier.program().writes().isEmpty()
        && !earlier.job().equals(job)
        && !isMoved(earlier.job(), job);
  }

  /** The record for the retry of a night whose complete run another command has replaced. */
  public static JobRecord asOutrun(JobRecord record) {
    ProgramState state = record.program();
    if (record.state().endedShort()) {
      var run = new OtherRun(argumentsOf(record.job()), WriteLog.EMPTY, true, false);
      return record.withProgram(state.withOtherRun(run));
    }
    var inputs =
        new OutsideInputs(
            state.origin().inputs().listings(), "another command has since run it anew");
    return record.withProgram(state.withInputs(inputs));
  }

  private static boolean isRecent(Origin origin, Night night) {
    return isRecent(origin.submittedAtMillis(), night);
  }

  /** Whether the night comes soon enough to be the retry of one that was submitted then. */
  public static boolean isRecent(long submittedAtMillis, Night night) {
    return night.submittedAtMillis() - submittedAtMillis < RETRY_WINDOW.toMillis();
  }

  /**
   * The last run, if it wrote and did not complete, or if it completed and its night may yet be
   * retried. A client that waited and never reported success is retried even if all went well.
   */
  private static Optional<OtherRun> toRemember(JobRecord earlier, Since since) {
    if (earlier == null) {
      return Optional.empty();
    }
    ProgramState state = earlier.program();
    boolean completed = earlier.state() == JobRecord.State.COMPLETE;
    boolean matters =
        completed
            ? state.origin() != null && (state.origin().awaited() || since.nightIsIncomplete())
            : !state.writes().isEmpty();
    return matters
        ? Optional.of(
            new OtherRun(argumentsOf(earlier.job()), state.writes(), completed, completed))
        : Optional.empty();
  }

  /**
   * Keeping a program that should have run loses its writes, and running one that should have been
   * kept doubles them. So whatever is not clearly a retry or clearly a new run is refused.
   */
  private static Verdict judge(
      JobRecord earlier, Job job, Night night, RestartOptions options, Since since) {
    Origin origin = earlier.program().origin();
    boolean mayBeARetry = origin.mayHave(options.parameters()) && isRecent(origin, night);
    if (!earlier.job().equals(job)) {
      boolean mayRepeat =
          earlier.program().writes().isEmpty()
              ? mayBeARetry && isMoved(earlier.job(), job)
              : mayBeARetry || since.nightIsIncomplete();
      return mayRepeat ? Verdict.REFUSE : Verdict.RUN_ANEW;
    }
    if (mayBeARetry) {
      // Such a submission waits for the night's own result, as it does for a running program's.
      boolean onlyJoins =
          origin.inputs().changed(options.listings()).isEmpty() && since.nightIsRunningWell();
      boolean isStale =
          since.needsAreReplaced()
              || since.neededProgramRunsAgain()
              || since.completeProgramsThatNeedIt().anyMatch(it -> getsOtherArguments(it, night))
              || since.tablesHaveNewRows()
              || since.tablesHaveLostRows()
              || origin.inputs().doubt(options.listings()).isPresent() && !onlyJoins;
      return isStale ? Verdict.REFUSE : Verdict.KEEP;
    }
    boolean isNewNight = since.needsAreReplaced() || !since.nightIsIncomplete();
    return isNewNight ? Verdict.RUN_ANEW : Verdict.REFUSE;
  }

  /**
   * A failed program's error tells its user to give an option, which then holds for the whole
   * night. That is no request to repeat the programs that completed.
   */
  private static boolean isAskedToRunAgain(
      JobRecord complete, Night night, RestartOptions options, Since since) {
    boolean isForAnother = since.programsThatAwaitTheirUser().anyMatch(other -> isIn(night, other));
    boolean isRestartable =
        options.restartable().contains(complete.job().name())
            && (complete.program().restartable() || !isForAnother);
    boolean isAsked =
        options.forgetWrites() && !isForAnother
            || isRestartable && !since.mayUndoAProgramThatStays();
    return night.again() || isAsked && !since.nightIsRunningWell() && !isInUse(complete, since);
  }

  /** The submission only joins such a job, which would not make up for rows that it has lost. */
  private static boolean isInUse(JobRecord earlier, Since since) {
    return earlier.state() == JobRecord.State.COMPLETE
        && since.unfinishedJobsThatNeedIt().findAny().isPresent();
  }

  /** Whether the night has a job of the program's name that is another run of it. */
  public static boolean getsOtherArguments(Job program, Night night) {
    return night.jobs().stream()
        .filter(job -> job.name().equals(program.name()))
        .anyMatch(job -> !argumentsOf(job).equals(argumentsOf(program)));
  }

  /**
   * Whether a program that cannot be kept runs again. Its user may have given the option for
   * another program, and then knows nothing of this one's refusal, or has not been asked to decide
   * about it.
   */
  private static boolean mayRepeatComplete(
      JobRecord earlier, Night night, RestartOptions options, Since since) {
    if (!night.again() && isInUse(earlier, since)) {
      return false;
    }
    String name = earlier.job().name();
    boolean restartable = options.restartable().contains(name) && !since.mayUndoAProgramThatStays();
    if (night.again() || restartable && earlier.program().restartable()) {
      return true;
    }
    Stream<String> others =
        earlier.state() == JobRecord.State.COMPLETE
            ? since.programsThatAwaitTheirUser().filter(other -> isIn(night, other))
            : endedHalfway(earlier, night, since);
    return (restartable || options.forgetWrites()) && others.findAny().isEmpty();
  }

  /** The other programs of the submission for which their errors ask for an option. */
  private static Stream<String> endedHalfway(JobRecord earlier, Night night, Since since) {
    return since
        .programsThatEndedHalfway()
        .filter(other -> isIn(night, other) && !other.equals(earlier.job().name()));
  }

  private static boolean isIn(Night night, String name) {
    return night.jobs().stream().anyMatch(job -> job.name().equals(name));
  }

  /**
   * A refusal leaves the complete run's output and decisions in the record, so it can be undone.
   */
  private static JobRecord keptOnRequest(JobRecord earlier, Job job, Night night) {
    if (earlier == null || !earlier.job().equals(job) && !isMoved(earlier.job(), job)) {
      throw cannotKeep(job);
    }
    if (earlier.state() == JobRecord.State.COMPLETE) {
      return kept(earlier.withJob(job), night);
    }
    ProgramState refusal = earlier.program();
    List<OtherRun> others = new ArrayList<>(refusal.otherRuns());
    OtherRun run =
        others.stream().filter(OtherRun::keepable).findFirst().orElseThrow(() -> cannotKeep(job));
    others.remove(run);
    var state =
        new ProgramState(
            false,
            null,
            refusal.runningAt(),
            run.writes(),
            others,
            refusal.stagingFolders(),
            false,
            true,
            false,
            refusal.functionSalt(),
            refusal.origin());
    return kept(
        earlier
            .withJob(job)
            .withState(JobRecord.State.COMPLETE)
            .withError(null)
            .withProgram(state.withInputs(OutsideInputs.KEPT_ON_REQUEST)),
        night);
  }

  /**
   * Whether a program differs only in the folder that it was submitted from, or in its interpreter.
   * A scheduler may change those for each try. But a relative path then names other files, so such
   * a program is neither kept nor run again unasked.
   */
  private static boolean isMoved(Job earlier, Job job) {
    if (!earlier.isProgram() || !job.isProgram() || ApplicationSpec.isServer(job)) {
      return false;
    }
    ApplicationSpec was = ApplicationSpec.of(earlier);
    ApplicationSpec is = ApplicationSpec.of(job);
    var movedBack =
        new ApplicationSpec(is.form(), is.main(), is.arguments(), was.python(), was.folder());
    return !is.equals(was)
        && movedBack.equals(was)
        && new Job(job.name(), job.kind(), earlier.text(), job.settings(), job.files(), job.needs())
            .equals(earlier);
  }

  private static String whereFrom(Job program) {
    ApplicationSpec spec = ApplicationSpec.of(program);
    return " It was last submitted from the folder %s, with the interpreter %s."
        .formatted(spec.folder(), spec.python());
  }

  private static UserError cannotKeep(Job job) {
    return new UserError(
        "nothing was submitted, because the last run of %s did not complete, or had other code or arguments. Leave out --keep."
            .formatted(job.name()));
  }

  /** Its costs stay with the night that ran it. */
  private static JobRecord kept(JobRecord complete, Night night) {
    return complete
        .withNight(night.id())
        .withFigures(Figures.NONE)
        .withStages(List.of())
        .withSeconds(0)
        .withNotes(List.of(KEPT));
  }

  /** A digest, since arguments may be long or hold a password. A jar's class counts as one. */
  private static String argumentsOf(Job job) {
    if (!job.isProgram() || ApplicationSpec.isServer(job)) {
      return "";
    }
    ApplicationSpec spec = ApplicationSpec.of(job);
    String mainClass = spec.form() == ApplicationSpec.Form.JAR ? spec.main() : "";
    return Digest.of(Json.toBytes(List.of(mainClass, spec.arguments()))).hex();
  }
}
