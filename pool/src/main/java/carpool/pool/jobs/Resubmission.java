package carpool.pool.jobs;

import carpool.link.Digest;
import carpool.pool.ApplicationSpec;
import carpool.pool.Job;
import carpool.pool.JobRecord;
import carpool.pool.Json;
import carpool.pool.UserError;
import carpool.pool.jobs.ProgramState.OtherRun;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the rule for programs that have written to a job that is being submitted. A program with
 * the same name and the same arguments is the same run, even if its code or its settings have been
 * changed. With other arguments, such as the next night's date, it is another run.
 */
public final class Resubmission {
  private static final int MAX_OTHER_RUNS = 30;

  private static final String REFUSED =
      "it was not started, because an earlier run with these arguments wrote and did not complete.";

  private Resubmission() {}

  /**
   * A submission that joins an unfinished job starts nothing, but can make that job restartable.
   */
  public static JobRecord joining(JobRecord unfinished, RestartOptions options) {
    return options.restartable().contains(unfinished.job().name())
        ? unfinished.withProgram(unfinished.program().withRestartable(true))
        : unfinished;
  }

  /**
   * Returns {@code queued} with what is remembered of earlier runs, or as a failed job if it may
   * not start. Only that job is refused, and not the rest of its night.
   *
   * @param earlier the record that it replaces, or null
   * @throws UserError if it may not start and would have to stop a running program, which is then
   *     better left to finish
   */
  public static JobRecord starting(JobRecord earlier, JobRecord queued, RestartOptions options) {
    Job job = queued.job();
    String arguments = argumentsOf(job);
    ProgramState before = earlier == null ? ProgramState.NONE : earlier.program();
    List<OtherRun> runs = incompleteRuns(earlier);
    WriteLog writes =
        runs.stream()
            .filter(run -> run.arguments().equals(arguments) && !options.forgetWrites())
            .map(OtherRun::writes)
            .findFirst()
            .orElse(WriteLog.EMPTY);
    runs.removeIf(run -> run.arguments().equals(arguments));
    boolean restartable = options.restartable().contains(job.name());
    var state =
        new ProgramState(
            restartable,
            null,
            before.runningAt(),
            writes,
            ProgramState.last(MAX_OTHER_RUNS, runs),
            before.stagingFolders(),
            writes.isEmpty() ? List.of() : before.retainedStages(),
            !restartable && !writes.isEmpty());
    if (!state.refused()) {
      return queued.withProgram(state);
    }
    if (!earlier.state().finished()) {
      throw new UserError(
          state.explain(
              "nothing was submitted, because this would stop the running job %s and repeat writes."
                  .formatted(job.name())));
    }
    return queued
        .withProgram(state)
        .withState(JobRecord.State.FAILED)
        .withError(state.explain(REFUSED))
        .withPosting(earlier.posting())
        .withStartedAtMillis(earlier.startedAtMillis());
  }

  private static List<OtherRun> incompleteRuns(JobRecord earlier) {
    if (earlier == null) {
      return new ArrayList<>();
    }
    List<OtherRun> runs = new ArrayList<>(earlier.program().otherRuns());
    WriteLog writes = earlier.program().writes();
    if (earlier.state() != JobRecord.State.COMPLETE && !writes.isEmpty()) {
      runs.add(new OtherRun(argumentsOf(earlier.job()), writes));
    }
    return runs;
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
