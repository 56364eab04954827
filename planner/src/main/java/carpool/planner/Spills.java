package carpool.planner;

import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.function.DoubleUnaryOperator;

/**
 * What a job's reducers write to disk because their partitions do not fit in memory.
 * journal/planner-disks.md says how the constants were measured.
 */
public final class Spills {
  /**
   * For a job whose spills were not measured: the mean of the benchmark's night, for each byte that
   * a reducer reads.
   */
  public static final double BYTES_PER_SHUFFLED_BYTE = 0.7;

  /** A sort keeps encoded runs in up to this part of its memory, and sorts new rows in the rest. */
  public static final double ENCODED_SHARE_OF_MEMORY = 2.0 / 3;

  /** What it keeps in the end: some of that part goes to its last rows, and to other operators. */
  private static final double KEPT_SHARE_OF_MEMORY = ENCODED_SHARE_OF_MEMORY;

  /** To encode rows, and later to read and merge them. */
  private static final double BYTES_PER_CPU_SECOND = 45e6;

  /** A partition's rows in a sort, for each stored byte. */
  private static final int ROW_BYTES_PER_STORED_BYTE = 6;

  /** An executor's heap is three quarters of its node's memory, and Spark gives tasks 60% of it. */
  public static final double TASKS_SHARE_OF_MEMORY = 0.75 * 0.6;

  private Spills() {}

  /** The memory that the job's largest partition needs. */
  static double taskBytes(PodModel pod, Job job) {
    double largest = job.stages().stream().mapToDouble(Stage::bytes).max().orElse(0);
    return largest * ROW_BYTES_PER_STORED_BYTE / pod.partitions(job);
  }

  /** For one pass of all its reducers: what their memory has no room for. */
  static double diskBytes(PodModel pod, Job job) {
    long partitions = pod.partitions(job);
    return job.diskSpillBytes()
        + sumOverSpillingNodes(
            pod,
            job,
            memory ->
                job.aggregateSpillBytes()
                    + Math.max(0, job.spillBytes() - KEPT_SHARE_OF_MEMORY * memory * partitions));
  }

  /** On disk at one time, if every core runs one of the job's reducers. */
  static double peakBytes(PodModel pod, Job job) {
    return diskBytes(pod, job) * pod.cores / pod.partitions(job);
  }

  /** For one pass of all its reducers. A run costs as much whether or not it reaches the disk. */
  static double cpuSeconds(PodModel pod, Job job) {
    return sumOverSpillingNodes(pod, job, memory -> job.spillBytes() + job.aggregateSpillBytes())
        / BYTES_PER_CPU_SECOND;
  }

  /**
   * Nodes with enough memory spill nothing.
   *
   * @param ofAllReducers gives the whole job's bytes, if every task had this much memory
   */
  private static double sumOverSpillingNodes(
      PodModel pod, Job job, DoubleUnaryOperator ofAllReducers) {
    double neededBytes = taskBytes(pod, job);
    double sum = 0;
    for (var member : pod.members) {
      double memory = memoryOfATask(pod.machine(member.node()));
      if (memory < neededBytes) {
        sum += pod.keyShare(member.node()) * ofAllReducers.applyAsDouble(memory);
      }
    }
    return sum;
  }

  private static double memoryOfATask(Machine machine) {
    return TASKS_SHARE_OF_MEMORY * machine.memoryBytes() / machine.cores();
  }
}
