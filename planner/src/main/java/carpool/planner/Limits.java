package carpool.planner;

/** The sizes by which a running pool goes, and which the planner must therefore know. */
public final class Limits {
  /** In one pod. */
  public static final int JOBS_AT_ONCE = 12;

  public static final long DAEMON_BYTES = 280L << 20;

  /** What a Spark process takes beside its heap: classes, compiled code, buffers and stacks. */
  public static final long OFF_HEAP_BYTES = 320L << 20;

  /** An executor takes this much more for each core: native buffers, and the collector's tables. */
  public static final long OFF_HEAP_BYTES_A_CORE = 100L << 20;

  public static final long LEAST_EXECUTOR_HEAP_BYTES = 512L << 20;

  /** Of the largest table, as stored. Its rows take several times that in a reducer's memory. */
  static final long PARTITION_BYTES = 48L << 20;

  /** A map output's footer has at most 8 MiB, and about 20 bytes for each piece. */
  static final long MOST_PARTITIONS = 400_000;

  /** A document has at most 1 GiB, and a table's has about 110 bytes for each chunk. */
  static final long MOST_CHUNKS = 9_000_000;

  private static final long LEAST_DRIVER_HEAP_BYTES = 1L << 30;

  private static final long LEAST_DAEMON_HEAP_BYTES = 256L << 20;

  private Limits() {}

  /** Of each shuffle of a job: whole rounds of the pod's cores. */
  public static long partitions(long largestTableBytes, int cores) {
    return cores * (largestTableBytes / (PARTITION_BYTES * cores) + 1);
  }

  public static long driverHeapBytes(long nodeMemoryBytes) {
    return Math.max(LEAST_DRIVER_HEAP_BYTES, nodeMemoryBytes / 4);
  }

  public static long daemonHeapBytes(long nodeMemoryBytes) {
    return Math.max(LEAST_DAEMON_HEAP_BYTES, nodeMemoryBytes / 4);
  }

  /** The part of a disk that a node leaves to its logs and ZooKeeper. */
  public static long diskReserveBytes(long diskBytes) {
    return diskBytes / 20;
  }
}
