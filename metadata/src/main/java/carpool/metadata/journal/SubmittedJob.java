package carpool.metadata.journal;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ScriptProgress;
import carpool.metadata.jobs.Verdict;
import java.util.List;
import java.util.Optional;

/**
 * One job of a submission, with what the journal knows about its name.
 *
 * @param earlier the record that it replaces, or null
 * @param next the record that it gets if it joins the earlier run, or else if it starts
 * @param joins whether the earlier run is unfinished and goes on
 * @param isRetry whether the earlier record belongs to the run that the submission retries or joins
 * @param runs the remembered runs of programs under this name, oldest first. The earlier record's
 *     run is the last, if it is a program that has completed or written.
 * @param replacedTables for a retry, the tables in which others have replaced the rows that the
 *     earlier run saved
 * @param laterWrites if the earlier record's run has completed once, a phrase for each write of
 *     others that another run could undo
 */
record SubmittedJob(
    JobRecord earlier,
    JobRecord next,
    boolean joins,
    boolean isRetry,
    List<EarlierRun> runs,
    List<String> replacedTables,
    List<String> laterWrites) {

  Job job() {
    return next.job();
  }

  String name() {
    return job().name();
  }

  /** A notebook server repeats no statement when it starts, so the rules for programs skip it. */
  boolean isBatchProgram() {
    return job().isProgram() && !ApplicationSpec.isServer(job());
  }

  /** Whether it is a program, and the earlier record holds a complete run. */
  boolean hasCompleted() {
    return isBatchProgram() && earlier != null && earlier.hasCompleted();
  }

  /** Ask this only of a program. */
  boolean isScript() {
    return ApplicationSpec.of(job()).form() == ApplicationSpec.Form.SQL;
  }

  /** The run that this program would repeat: the one with its run id, or else its arguments. */
  Optional<EarlierRun> repeatedRun(Night night) {
    if (!isBatchProgram()) {
      return Optional.empty();
    }
    return runs.stream()
        .filter(
            run ->
                night.runId() != null
                    ? run.hasRunId(night.runId())
                    : !run.settled() && hasArgumentsOf(run))
        .reduce((older, newer) -> newer);
  }

  /** Whether the run that the submission continues has already had this verdict. */
  boolean hasUsed(Verdict verdict, Night night) {
    return (isRetry || joins) && earlier.identity().verdicts().contains(verdict)
        || repeatedRun(night)
            .map(EarlierRun::identity)
            .filter(run -> run.verdicts().contains(verdict))
            .isPresent();
  }

  /** Null if a later run has come between, since that may have changed the script's tables. */
  ScriptProgress progressOf(EarlierRun run) {
    return isScript() && earlier.identity().equals(run.identity())
        ? earlier.program().script()
        : null;
  }

  boolean isStillRunning(EarlierRun run) {
    return earlier.isRunningProgram() && earlier.identity().equals(run.identity());
  }

  /** Whether the earlier record has the same program, submitted with the same parameters. */
  boolean isSameCommand(String parameters) {
    return ApplicationSpec.isSameProgram(earlier.job(), job())
        && earlier.identity().mayHaveParameters(parameters);
  }

  /** A run that has neither completed nor written has nothing to lose, and does not count. */
  boolean replacesAProgramOfAnotherRun() {
    return earlier != null
        && earlier.job().isProgram()
        && earlier.state().finished()
        && !isRetry
        && (earlier.hasCompleted() || !earlier.program().writes().isEmpty());
  }

  boolean hasArgumentsOf(EarlierRun run) {
    return isBatchProgram() && run.arguments().equals(ApplicationSpec.of(job()).argumentsDigest());
  }

  /** The earlier record's run if that is complete, or else the latest with a recorded write. */
  Optional<EarlierRun> lastRun() {
    return runs.stream()
        .filter(run -> earlier.hasCompleted() || !run.writes().isEmpty())
        .reduce((older, newer) -> newer);
  }
}
