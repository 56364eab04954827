package carpool.pool;

import java.util.List;
import java.util.Objects;

/**
 * The latest submission under a job's name, and what became of it.
 *
 * @param night the id of the night that last submitted it
 * @param error null unless it failed
 * @param decisions null until first decided. A new submission keeps the earlier ones.
 * @param output null until first committed. A new submission keeps the earlier one, so it is this
 *     job's result only when the state is {@link State#COMPLETE}.
 * @param progress a few words for a waiting client, or empty
 */
public record JobRecord(
    Job job,
    String night,
    State state,
    String error,
    Decisions decisions,
    Output output,
    Figures figures,
    List<StageReport> stages,
    List<String> notes,
    double seconds,
    String progress) {

  public enum State {
    QUEUED,
    RUNNING,
    COMPLETE,
    FAILED;

    public boolean finished() {
      return this == COMPLETE || this == FAILED;
    }
  }

  public JobRecord {
    Objects.requireNonNull(job);
    Objects.requireNonNull(state);
    stages = List.copyOf(stages);
    notes = List.copyOf(notes);
  }

  /** A job that has never run. */
  public static JobRecord queued(Job job, String night) {
    return new JobRecord(
        job, night, State.QUEUED, null, null, null, Figures.NONE, List.of(), List.of(), 0, "");
  }

  JobRecord withJob(Job job) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withNight(String night) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withState(State state) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withError(String error) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withDecisions(Decisions decisions) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withOutput(Output output) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withFigures(Figures figures) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withStages(List<StageReport> stages) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withNotes(List<String> notes) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withSeconds(double seconds) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }

  public JobRecord withProgress(String progress) {
    return new JobRecord(
        job, night, state, error, decisions, output, figures, stages, notes, seconds, progress);
  }
}
