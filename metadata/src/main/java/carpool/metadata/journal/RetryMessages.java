package carpool.metadata.journal;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.ScriptProgress;
import carpool.metadata.jobs.WriteLog;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a user is told when {@link RetryRules} refuse a program. Each message says how to go on. */
final class RetryMessages {
  static final String WROTE_AND_FAILED =
      "it was not started, because an earlier attempt wrote and did not complete.";

  private static final String HOW_TO_REPEAT =
      "To run it again, which repeats its writes, give --forget-writes. That applies to a complete"
          + " program only if no other program of the night has stopped halfway. If this is new"
          + " work, give another --run-id.";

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

  static UserError changedAfterWriting(
      SubmittedJob job, EarlierRun run, Night night, List<String> alike) {
    String cause =
        night.again()
            ? "--again would run it again"
            : "its code, arguments, settings or files have changed since";
    String remedy = night.again() ? "leave out --again" : "give --keep " + job.name();
    String risk =
        job.laterWrites().isEmpty()
            ? riskOutsideThePool(run.writes())
            : "Another run could undo %s. ".formatted(String.join(" and ", job.laterWrites()));
    return new UserError(
        "nothing was submitted, because %s has completed under this run id, and %s. %s%sTo keep that run, %s. %s"
                .formatted(job.name(), cause, risk, describe(run.writes()), remedy, HOW_TO_REPEAT)
            + (alike.isEmpty()
                ? ""
                : "\nThat option would also repeat the writes of %s."
                    .formatted(String.join(", ", alike))));
  }

  static UserError ranLongAgo(List<String> programs) {
    return new UserError(
        "nothing was submitted, because this run id is so old that Carpool no longer knows what %s wrote under it. To repeat those writes, give --forget-writes or a new --run-id."
            .formatted(String.join(", ", programs)));
  }

  static String mayBeResumed(List<String> others) {
    return "it was not started, because --forget-writes may have been meant only for %s, and would repeat this script's finished statements. Retry without that option to resume the script, or with it once more to start from its first statement."
        .formatted(String.join(", ", others));
  }

  static String replacedAfterWriting(WriteLog writes) {
    return "it was not started, because it has completed under this run id, and a later run has taken its place. "
        + describe(writes)
        + (writes.isEmpty()
            ? "If it is safe to repeat, run it with --restartable."
            : HOW_TO_REPEAT);
  }

  static String needsARefusedJob(String needed) {
    return "it was not started, because it needs %s, which cannot start.".formatted(needed);
  }

  static UserError startsNothing(List<JobRecord> refused) {
    return new UserError(
        refused.stream()
            .map(it -> "\n%s: %s".formatted(it.job().name(), it.error()))
            .reduce("nothing was submitted, because no job could start.", String::concat));
  }

  static String inputChangedAfterWriting(JobRecord program) {
    WriteLog writes = program.program().writes();
    String result =
        program.identity().ranInAnEarlierRelease()
            ? "may have another result since the upgrade"
            : "now has another result";
    return "it was not started, because it has completed under this run id, and a job that it needs %s. %s%sTo finish the night with what it did, give --keep %s. %s"
        .formatted(
            result,
            riskOutsideThePool(writes),
            describe(writes),
            program.job().name(),
            HOW_TO_REPEAT);
  }

  private static String riskOutsideThePool(WriteLog writes) {
    return CatalogWrites.areAllOf(writes)
        ? ""
        : "Another run could undo later changes to what it wrote outside the pool's tables. ";
  }

  static UserError savedRowsWereReplaced(String name, List<String> tables, EarlierRun run) {
    return new UserError(
        "nothing was submitted, because another job needs %s, and the rows that it saved to %s have since been replaced or dropped. %sTo go on with the tables as they are, give --keep %s. %s"
            .formatted(
                name, String.join(", ", tables), describe(run.writes()), name, HOW_TO_REPEAT));
  }

  static UserError cannotKeep(String name) {
    return new UserError(
        "nothing was submitted, because the last run of %s did not complete, or had other code or arguments. Leave out --keep."
            .formatted(name));
  }

  static UserError cannotKeepAnotherRun(JobRecord program) {
    return new UserError(
        "nothing was submitted, because the last run of %s had another run id. To retry that run, give --run-id %s. For new work, leave out --keep."
            .formatted(program.job().name(), program.identity().idForShell()));
  }

  static UserError notInterrupted(String name, int statement) {
    return new UserError(
        "nothing was submitted, because %s is not an SQL script that stopped within statement %d under this --run-id. Leave out its --repeat or --skip."
            .formatted(name, statement));
  }

  static UserError interruptedAgain(String name, ScriptProgress progress) {
    return new UserError(
        "nothing was submitted, because this --repeat is not about the latest interruption of statement %2$d of %1$s. Look at its target again, and give --skip %1$s=%2$d or --repeat %1$s=%3$s."
            .formatted(name, progress.confirmed() + 1, progress.latestInterruption()));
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
            : "To run both again, which repeats their writes, give a new --run-id and no --keep.";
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
