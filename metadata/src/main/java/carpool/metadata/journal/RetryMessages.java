package carpool.metadata.journal;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.ScriptProgress;
import carpool.metadata.jobs.Verdict;
import carpool.metadata.jobs.WriteLog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** What a user is told when {@link RetryRules} refuse a program. Each message says how to go on. */
final class RetryMessages {
  private RetryMessages() {}

  /** The rest of the command is not echoed, since its arguments may hold passwords. */
  static UserError needsRunId(Map<String, EarlierRun> programs, Night night) {
    var text =
        new StringBuilder(
            "nothing was submitted, because this could repeat the writes of a night that has not succeeded.\n");
    programs.forEach(
        (name, run) ->
            text.append(name)
                .append(
                    run.retryId() == null
                        ? " has completed. "
                        : " has completed in run " + run.retryId() + ". ")
                .append(describe(run.writes())));
    List<String> ids = programs.values().stream().map(EarlierRun::retryId).distinct().toList();
    if (ids.size() == 1 && ids.get(0) != null) {
      text.append(
              "To retry that night, and keep its complete programs, add its id to your command:\n")
          .append("  carpool run --run-id %s ...\n".formatted(RunIdentity.forShell(ids.get(0))));
    } else if (ids.stream().anyMatch(Objects::nonNull)) {
      text.append("To retry those nights, give each one's own command with its --run-id.\n");
    }
    return new UserError(
        text
            + "To run everything anew, as new work, add an id that has not been used:\n"
            + "  carpool run --run-id %s ...".formatted(night.id()));
  }

  static String notStarted(SubmittedJob job, EarlierRun run) {
    if (run.completed()) {
      return superseded(job.name(), run);
    }
    return ProgramState.NONE
        .withWrites(none -> run.writes())
        .withScript(job.progressOf(run))
        .explain(
            run.writes().mayBeIncomplete()
                ? "it was not started, because its record may be out of date."
                : "it was not started, because an earlier attempt wrote and did not complete.",
            job.name(),
            Objects.requireNonNullElse(run.identity(), job.earlier().identity()));
  }

  static String changed(SubmittedJob job, EarlierRun run, Night night) {
    String cause =
        night.again()
            ? "--again would run it again"
            : "its code, arguments, settings or files have changed since";
    String remedy = night.again() ? "leave out --again" : "give --done " + job.name();
    String risk =
        job.laterWrites().isEmpty()
            ? riskOutsideThePool(run.writes())
            : "Another run could undo %s. ".formatted(String.join(" and ", job.laterWrites()));
    return "%s has completed under this run id, and %s. %s%sTo keep that run, %s. %s"
        .formatted(
            job.name(),
            cause,
            risk,
            describe(run.writes()),
            remedy,
            howToRepeat(job.name(), run.identity()));
  }

  private static String howToRepeat(String job, RunIdentity run) {
    return "To run it again, which repeats its writes, give %s, which takes the place of --forget-writes. If this is new work, give another --run-id."
        .formatted(run.redoOption(job));
  }

  static String ranLongAgo(String program) {
    return "this run id is so old that Carpool no longer knows what %1$s wrote under it. To repeat those writes, give --redo %1$s or a new --run-id."
        .formatted(program);
  }

  static String mayBeResumed(String script, EarlierRun run, List<String> others) {
    return "it was not started, because --forget-writes may have been meant only for %s, and would repeat this script's finished statements. Retry without that option to resume the script, or with %s to start from its first statement."
        .formatted(String.join(", ", others), run.identity().redoOption(script));
  }

  private static String superseded(String job, EarlierRun run) {
    return "it was not started, because it has completed under this run id, and a later run has taken its place. "
        + describe(run.writes())
        + (run.writes().isEmpty() ? "If it is always safe to repeat, give --restartable. " : "")
        + "If what it wrote is still there for the jobs that need it, give --done %s. "
            .formatted(job)
        + howToRepeat(job, run.identity());
  }

  static UserError hasTheRealTime(JobRecord job) {
    String name = job.job().name();
    String remedy =
        job.job().isProgram() && !job.isRunningProgram()
            ? "add %s, which repeats its writes".formatted(job.identity().redoOption(name))
            : "cancel that job first";
    return new UserError(
        "nothing was submitted, because an earlier retry has given %s the real time, and with --clock run other jobs would miss the rows that it stamps. Give --clock real, or %s."
            .formatted(name, remedy));
  }

  static AlreadyComplete alreadyComplete(List<SubmittedJob> jobs) {
    return new AlreadyComplete(
        "nothing was run, because all had completed under this run id. Their outputs are gone, since a later run has taken the place of %s."
            .formatted(jobs.stream().map(SubmittedJob::name).collect(Collectors.joining(", "))));
  }

  static UserError wouldReplace(
      List<SubmittedJob> jobs, Map<String, JobRecord> records, boolean runsNothing) {
    String outputs =
        jobs.stream()
            .map(it -> "%s (run %s)".formatted(it.name(), it.earlier().identity().idForShell()))
            .collect(Collectors.joining(", "));
    String remedy =
        ProgramNames.isNumbered(jobs.get(0).name())
            ? "To run it as new work, which repeats its writes, give another --run-id."
            : runsNothing
                ? "Its own jobs had all completed, but their outputs are gone. There is nothing to run, so mark it as done in your scheduler, or give --replace."
                : "Fetch what is still needed with `carpool get`, and retry with --replace.";
    String refusals =
        records.values().stream()
            .filter(it -> it.program().refused())
            .map(it -> "\n" + it.job().name() + ": " + it.error())
            .sorted()
            .collect(Collectors.joining());
    return new UserError(
        "nothing was submitted, because this retry would replace the output of a later run: %s. %s%s"
            .formatted(outputs, remedy, refusals));
  }

  static UserError stillNeeded(String job, String dependent) {
    return new UserError(
        "nothing was submitted, because %s would run again while %s, which needs it, is unfinished. Wait for that job, or cancel it."
            .formatted(job, dependent));
  }

  static String needsARefusedJob(String needed) {
    return "it was not started, because it needs %s, which cannot start.".formatted(needed);
  }

  static String inputChangedAfterWriting(JobRecord program) {
    WriteLog writes = program.program().writes();
    String result =
        program.identity().ranInAnEarlierRelease()
            ? "may have another result since the upgrade"
            : "now has another result";
    return "it was not started, because it has completed under this run id, and a job that it needs %s. %s%sTo finish the night with what it did, give --done %s. %s"
        .formatted(
            result,
            riskOutsideThePool(writes),
            describe(writes),
            program.job().name(),
            howToRepeat(program.job().name(), program.identity()));
  }

  private static String riskOutsideThePool(WriteLog writes) {
    return CatalogWrites.areAllOf(writes)
        ? ""
        : "Another run could undo later changes to what it wrote outside the pool's tables. ";
  }

  static String rowsWereReplaced(SubmittedJob job, EarlierRun run) {
    String name = job.name();
    return "another job needs %s, and the rows that it saved to %s may since have been replaced or dropped. %sTo go on with the tables as they are, give --done %s. %s"
        .formatted(
            name,
            String.join(", ", job.replacedTables()),
            describe(run.writes()),
            name,
            howToRepeat(name, run.identity()));
  }

  static UserError cannotKeep(SubmittedJob job, Night night) {
    return new UserError(
        job.hasCompleted() && !job.earlier().mayServe(night)
            ? "nothing was submitted, because the last run of %s had another run id. To retry that run, give --run-id %s. For new work, leave out --done."
                .formatted(job.name(), job.earlier().identity().idForShell())
            : "nothing was submitted, because the last run of %1$s did not complete, or had other code or arguments. Leave out --done %1$s."
                .formatted(job.name()));
  }

  static UserError notInterrupted(String name, Verdict verdict) {
    return new UserError(
        "nothing was submitted, because %s is not an SQL script that stopped within statement %d under this --run-id. Leave out %s."
            .formatted(name, verdict.statement(), verdict.asOption(name)));
  }

  static UserError interruptedAgain(JobRecord script, Verdict verdict) {
    String name = script.job().name();
    ScriptProgress progress = script.program().script();
    RunIdentity run = script.identity();
    return new UserError(
        "nothing was submitted, because %s has been used, and the statement was interrupted again. Look at its target, and give %s or %s."
            .formatted(
                verdict.asOption(name),
                run.unused(new Verdict(verdict.statement(), true)).asOption(name),
                run.unused(progress.nextRedo()).asOption(name)));
  }

  static UserError wouldStop(String name, String refusal) {
    return new UserError(
        "nothing was submitted, because this would stop the running job %s, and then fail with this error: %s"
            .formatted(name, refusal));
  }

  static UserError movedWhileRunning(JobRecord running) {
    ApplicationSpec spec = ApplicationSpec.of(running.job());
    return new UserError(
        "nothing was submitted, because this would stop the running job %s and start it again. It was submitted from the folder %s, with the interpreter %s. To join it, give --run-id %s. Or cancel it."
            .formatted(
                running.job().name(),
                spec.folder(),
                spec.python(),
                running.identity().idForShell()));
  }

  static UserError inAnotherNight(String program, Night other) {
    return new UserError(
        "nothing was submitted, because %s is unfinished in night %s, which has other jobs and its own tables. To join that night, give the same jobs. To run %s once more afterwards, give a new --run-id."
            .formatted(program, other.id(), program));
  }

  static UserError couldUndo(String name, JobRecord dependent) {
    String remedy =
        dependent.isRunningProgram()
            ? "That program is still running: wait for it, or cancel it."
            : "To run both again, which repeats their writes, add %s."
                .formatted(dependent.identity().redoOption(dependent.job().name()));
    return new UserError(
        "nothing was submitted, because %s would run again, and may undo the writes of %s, which needs it and would not run again. %s"
            .formatted(name, dependent.job().name(), remedy));
  }

  private static String describe(WriteLog writes) {
    return writes.isEmpty()
        ? "Carpool saw no write, but cannot see all that a program's own code does.\n"
        : "It had written:\n" + writes.describe() + "\n";
  }
}
