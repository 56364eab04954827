package carpool.pool.jobs;

import carpool.pool.JobRecord;
import carpool.pool.Output;
import java.util.Objects;

/**
 * The run of a needed job that a program began with.
 *
 * @param snapshotNight that run's, by which its writes to tables are known
 * @param outputId names its output's files, or is null if it had none
 */
public record NeededRun(String snapshotNight, String outputId) {
  public static NeededRun of(JobRecord needed) {
    Output output = needed.output();
    return new NeededRun(needed.snapshotNight(), output == null ? null : output.idOfParts());
  }

  /**
   * Whether that job's record still has this run's output. A later submission of a program may have
   * kept the files, but it no longer says which table they were saved to.
   */
  public boolean stillGivesOutputOf(JobRecord needed) {
    NeededRun latest = of(needed);
    return needed.job().isProgram()
        ? latest.equals(this) || needed.output() == null || needed.output().schemaJson() == null
        : Objects.equals(latest.outputId, outputId);
  }
}
