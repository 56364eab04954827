package carpool.metadata.metrics;

import java.util.List;

/**
 * How much work a stage is, whatever its r, its pod and the jobs that share it: what the planner
 * needs to predict it elsewhere.
 *
 * @param tables the tables that it scans
 * @param alignedInputs the ids of the stages that it reads partition by partition, if it reads
 *     nothing else. Only such a stage can have twins.
 * @param bytes all that it shuffles, or 0 if it writes the job's output
 * @param cpuSeconds of its tasks, for one pass over its input
 * @param longestTaskSeconds the processor time of its slowest input. It is 0 if no task ran, and in
 *     the records of releases up to 0.3.0.
 */
public record StageSize(
    List<String> tables,
    List<String> alignedInputs,
    long bytes,
    double cpuSeconds,
    double longestTaskSeconds,
    double medianTaskSeconds) {
  public StageSize {
    tables = List.copyOf(tables);
    alignedInputs = List.copyOf(alignedInputs);
  }
}
