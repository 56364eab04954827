package carpool.planner;

import carpool.planner.Plan.ClassUse;
import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The most that a pod's night takes of its nodes' disks and memory, with so many jobs at once. */
final class Footprint {
  /** A partition's rows in a sort, for each stored byte. With less memory a task spills. */
  private static final int ROW_BYTES_PER_STORED_BYTE = 6;

  private final PodNight night;
  private final PodModel pod;
  private final Hardware hardware;

  /**
   * Map outputs lie where their table does: so many bytes for each share of it that a node holds.
   */
  private final Map<Stored, Double> mappedBytes = new LinkedHashMap<>();

  /** Inboxes and later stages' outputs lie with the owners, by their shares of the keys. */
  private double ownedShuffleBytes;

  Footprint(PodNight night, Hardware hardware, int jobsAtOnce) {
    this.night = night;
    this.pod = night.pod;
    this.hardware = hardware;
    List<Job> running = night.heaviest(jobsAtOnce);
    PodNight.forEachStageOnce(running, (job, stage) -> add(stage));
    for (Job job : running) {
      ownedShuffleBytes += pod.sentToTwins(job).stream().mapToDouble(pod::uncodedBytes).sum();
    }
  }

  private void add(Stage stage) {
    ownedShuffleBytes += pod.uncodedBytes(stage);
    pod.scanned(stage)
        .ifPresentOrElse(
            table ->
                mappedBytes.merge(
                    table, stage.bytes() * pod.coding(stage) / table.layout.r(), Double::sum),
            () -> ownedShuffleBytes += stage.bytes());
  }

  /** One for each node. */
  List<ClassUse> uses() {
    double outputBytes = 2 * night.jobs.stream().mapToDouble(Job::outputBytes).sum();
    return pod.members.stream().map(member -> use(member.node(), outputBytes)).toList();
  }

  private ClassUse use(int node, double outputBytes) {
    Machine machine = hardware.nodes().get(node);
    double tables =
        night.tables.stream().map(pod::stored).mapToDouble(t -> t.bytes * t.heldShare(node)).sum();
    double shuffles =
        ownedShuffleBytes * pod.keyShare(node)
            + mappedBytes.entrySet().stream()
                .mapToDouble(m -> m.getValue() * m.getKey().heldShare(node))
                .sum();
    return new ClassUse(
        machine.nodeClass(),
        Math.round(tables),
        Math.round(shuffles),
        Math.round(outputBytes * pod.keyShare(node)),
        machine.diskBytes() - Limits.diskReserveBytes(machine.diskBytes()),
        memoryBytes(machine),
        machine.memoryBytes());
  }

  /** What it would use without spilling, held to what it has, but never below the heaps' floors. */
  private static long memoryBytes(Machine machine) {
    long least = Limits.DAEMON_BYTES + Limits.OFF_HEAP_BYTES + Limits.LEAST_EXECUTOR_HEAP_BYTES;
    long tasks = machine.cores() * Limits.PARTITION_BYTES * ROW_BYTES_PER_STORED_BYTE;
    return Math.max(least, Math.min(machine.memoryBytes(), least + tasks));
  }
}
