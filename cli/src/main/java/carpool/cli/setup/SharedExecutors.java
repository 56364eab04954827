package carpool.cli.setup;

import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Whether a pool on one host needs {@link SharedExecutor}s, and how many and how large they are.
 */
public record SharedExecutors(PoolSpec spec, long hostMemoryBytes, int hostCores) {
  private static final long IDLE_DAEMON_BYTES = 130 * NodeSize.MIB;
  private static final long OFF_HEAP_BYTES = 900 * NodeSize.MIB;
  private static final long MIN_CREW_BYTES = 6 * NodeSize.GIB;
  private static final long BASE_DRIVER_BYTES = 1536 * NodeSize.MIB;
  private static final long DRIVER_BYTES_PER_POD = 256 * NodeSize.MIB;
  private static final long MAX_DRIVER_BYTES = 3 * NodeSize.GIB;

  /** A driver launches tasks from one thread, which keeps about this many cores busy. */
  private static final int HOST_CORES_FOR_A_CREW = 8;

  /** Tasks also wait, for their daemons and for the disk. */
  private static final double TASKS_FOR_A_CORE = 1.5;

  /** No node has this address in any subnet. */
  private static final String LAST_BYTE = ".251";

  public static SharedExecutors onThisHost(PoolSpec spec) {
    return new SharedExecutors(
        spec, StandardNodes.hostMemoryBytes(), Runtime.getRuntime().availableProcessors());
  }

  /** Whether all nodes are on this host's loopback device, as those of a crew must be. */
  public boolean arePossible() {
    return spec.node(0).address().startsWith("127.");
  }

  /** Whether the smallest executor for each node, and a driver for each pod, would not fit. */
  public boolean areNeeded() {
    long nodeBytes = NodeSize.MIN_MEMORY_BYTES + StandardNodes.DAEMON_BYTES;
    return arePossible()
        && spec.nodes().size() * nodeBytes + spec.pods().size() * StandardNodes.DRIVER_BYTES
            > usableBytes();
  }

  /** Whether the host has room for the daemons and one crew. */
  public boolean fit() {
    return spareBytes() >= OFF_HEAP_BYTES + 2 * NodeSize.GIB;
  }

  public List<SharedExecutor> plan(Path poolDir) {
    long most = Math.min(hostCores / HOST_CORES_FOR_A_CREW, spareBytes() / MIN_CREW_BYTES);
    int count = (int) Math.max(1, Math.min(spec.pods().size(), most));
    return IntStream.range(0, count).mapToObj(index -> crew(poolDir, index, count)).toList();
  }

  private SharedExecutor crew(Path poolDir, int index, int count) {
    List<Integer> all = spec.pods();
    List<Integer> pods = all.subList(index * all.size() / count, (index + 1) * all.size() / count);
    int claimed =
        pods.stream().flatMap(pod -> spec.nodesOf(pod).stream()).mapToInt(NodeSpec::cores).sum();
    int cores = (int) Math.min(claimed, Math.ceil(TASKS_FOR_A_CORE * hostCores / count));
    long heapBytes = spareBytes() / count - OFF_HEAP_BYTES;
    long wantedBytes =
        Math.min(MAX_DRIVER_BYTES, BASE_DRIVER_BYTES + pods.size() * DRIVER_BYTES_PER_POD);
    long driverBytes = Math.max(NodeSize.GIB, Math.min(wantedBytes, heapBytes / 3));
    long executorBytes =
        Math.max(NodeSize.GIB, Math.min(cores * NodeSize.GIB, heapBytes - driverBytes));
    NodeSpec first = spec.node(0);
    String name = "crew" + (index + 1);
    return new SharedExecutor(
        name,
        pods,
        first.address().substring(0, first.address().lastIndexOf('.')) + LAST_BYTE,
        first.port() + index * NodeSpec.PORTS,
        cores,
        driverBytes,
        executorBytes,
        poolDir.resolve("crews").resolve(name).toString());
  }

  private long usableBytes() {
    return (long) (StandardNodes.USABLE_SHARE * hostMemoryBytes);
  }

  private long spareBytes() {
    return usableBytes() - spec.nodes().size() * IDLE_DAEMON_BYTES;
  }
}
