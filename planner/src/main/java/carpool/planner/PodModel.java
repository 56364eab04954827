package carpool.planner;

import static java.util.Comparator.comparingLong;

import carpool.coding.Chunking;
import carpool.coding.LargeTables;
import carpool.coding.Member;
import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What tables, stages and outputs would cost in one pod. */
final class PodModel {
  final int id;
  final List<Member> members;
  final int cores;
  private final Workload workload;
  private final Setting setting;
  private final Calibration calibration;
  private final boolean multicast;
  private final int loaders;
  private final Prices prices;
  private final Map<Integer, String> hosts = new HashMap<>();
  private final Map<Integer, Double> keyShares = new HashMap<>();
  private final Map<String, Stored> stored = new HashMap<>();
  private final double uncodedLoad;

  /** What all pods of a forecast have in common. */
  record Shared(
      Hardware hardware,
      Workload workload,
      Setting setting,
      Calibration calibration,
      int busyPods) {}

  PodModel(int id, List<Integer> nodes, Shared shared) {
    Hardware hardware = shared.hardware();
    this.id = id;
    this.members = nodes.stream().map(hardware::member).toList();
    this.cores = nodes.stream().mapToInt(node -> hardware.nodes().get(node).cores()).sum();
    this.workload = shared.workload();
    this.setting = shared.setting();
    this.calibration = shared.calibration();
    this.loaders = hardware.loaders();
    this.multicast = hardware.multicast();
    this.prices = new Prices(hardware.linkBytesPerSecond() / shared.busyPods(), cores);
    for (Member member : members) {
      hosts.put(member.node(), hardware.nodes().get(member.node()).host());
      keyShares.put(member.node(), member.capacity() / cores);
    }
    this.uncodedLoad = keyShares.values().stream().mapToDouble(share -> share * (1 - share)).sum();
  }

  /**
   * The table as {@code load} would store it here. One that no job reads needs only two copies.
   *
   * @throws IllegalArgumentException if the pod is too large for any code
   */
  Stored stored(String table) {
    return stored.computeIfAbsent(
        table,
        name -> {
          boolean isRead = workload.jobs().stream().flatMap(Job::allTables).anyMatch(name::equals);
          int copies = isRead ? setting.copies() : Setting.LEAST_COPIES;
          long bytes = workload.tableBytes().get(name);
          // A load chooses its code by its own size.
          long loadBytes = LargeTables.isLarge(bytes) ? bytes / loaders : bytes;
          return new Stored(
              bytes, new Storage(members, hosts, loadBytes).withCopies(copies), keyShares);
        });
  }

  /** The largest table that a stage scans, which decides its code. */
  Optional<Stored> scanned(Stage stage) {
    return stage.tables().stream().map(this::stored).max(comparingLong(table -> table.bytes));
  }

  int coding(Stage stage) {
    return scanned(stage).map(table -> coding(stage, table)).orElse(1);
  }

  private int coding(Stage stage, Stored table) {
    if (setting.coding() != Setting.AUTO) {
      return Math.min(setting.coding(), table.layout.r());
    }
    return !multicast || prices.isTooSmallToCode(table.bytes)
        ? 1
        : prices.cheapestR(table.layout.r(), table::load, stage.bytes(), stage.cpuSeconds());
  }

  double keyShare(int node) {
    return keyShares.get(node);
  }

  double uncodedBytes(Stage stage) {
    return stage.bytes() * uncodedLoad;
  }

  /** Without multicast, each of a frame's receivers is sent its own copy. */
  double computedBytes(Stage stage) {
    int r = coding(stage);
    return scanned(stage)
        .map(table -> stage.bytes() * table.load(r) * (multicast ? 1 : r))
        .orElse(uncodedBytes(stage));
  }

  /** How many chunks or partitions a stage of the job maps. */
  double inputs(Job job, Stage stage) {
    return stage.tables().isEmpty()
        ? partitions(job)
        : stage.tables().stream().mapToDouble(table -> stored(table).chunks).sum();
  }

  long partitions(Job job) {
    long largest = job.allTables().mapToLong(workload.tableBytes()::get).max().orElse(0);
    return Limits.partitions(largest, cores);
  }

  Cost shuffle(Job job, Stage stage) {
    double controlBytes = inputs(job, stage) * Chunking.controlBytes(members.size());
    return stageCost(computedBytes(stage), stage.cpuSeconds() * coding(stage))
        .plus(new Cost(controlBytes, 0));
  }

  /** The job's last stage, and the second copy of its output: by twins, or else by copying. */
  Cost output(Job job) {
    List<Stage> twinned = sentToTwins(job);
    return twinned.isEmpty()
        ? stageCost(job.outputBytes(), job.cpuSeconds())
        : stageCost(computedBytes(twinned), 2 * job.cpuSeconds());
  }

  /** None if the job's output is copied instead. */
  List<Stage> sentToTwins(Job job) {
    List<Stage> feeds = job.stages().stream().filter(Stage::feedsOutput).toList();
    return prices.twinsPay(job.outputBytes() - computedBytes(feeds), job.cpuSeconds())
        ? feeds
        : List.of();
  }

  private double computedBytes(List<Stage> stages) {
    return stages.stream().mapToDouble(this::computedBytes).sum();
  }

  private Cost stageCost(double payloadBytes, double taskSeconds) {
    int nodes = members.size();
    return new Cost(
        payloadBytes * calibration.wireFactor() + nodes * calibration.stageBytesPerNode(),
        taskSeconds * calibration.cpuFactor() + nodes * calibration.stageCpuSecondsPerNode());
  }
}
