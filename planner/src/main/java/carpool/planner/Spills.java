package carpool.planner;

import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;

/**
 * What a job's reducers write to disk because their partitions do not fit in memory.
 * journal/planner-disks.md says how the constants were measured.
 */
public final class Spills {
  /** For a job whose spills were not measured: the mean of the benchmark's night. */
  public static final double BYTES_PER_SHUFFLED_BYTE = 0.65;

  /** To compress rows, and later to read and merge them. */
  private static final double BYTES_PER_CPU_SECOND = 45e6;

  /** A partition's rows in a sort, for each stored byte. */
  private static final int ROW_BYTES_PER_STORED_BYTE = 6;

  /** An executor's heap is three quarters of its node's memory, and Spark gives tasks 60% of it. */
  private static final double TASKS_SHARE_OF_MEMORY = 0.75 * 0.6;

  private Spills() {}

  /** The memory that the job's largest partition needs. */
  static double taskBytes(PodModel pod, Job job) {
    double largest = job.stages().stream().mapToDouble(Stage::bytes).max().orElse(0);
    return largest * ROW_BYTES_PER_STORED_BYTE / pod.partitions(job);
  }

  /** For one pass of all its reducers. Those on nodes with enough memory spill nothing. */
  static double bytes(PodModel pod, Job job) {
    double neededBytes = taskBytes(pod, job);
    double shareThatSpills =
        pod.members.stream()
            .filter(member -> memoryOfATask(pod.machine(member.node())) < neededBytes)
            .mapToDouble(member -> pod.keyShare(member.node()))
            .sum();
    return job.spillBytes() * shareThatSpills;
  }

  /** On disk at one time, if every core runs one of the job's reducers. */
  static double peakBytes(PodModel pod, Job job) {
    return bytes(pod, job) * pod.cores / pod.partitions(job);
  }

  static double cpuSeconds(double spilledBytes) {
    return spilledBytes / BYTES_PER_CPU_SECOND;
  }

  private static double memoryOfATask(Machine machine) {
    return TASKS_SHARE_OF_MEMORY * machine.memoryBytes() / machine.cores();
  }
}
