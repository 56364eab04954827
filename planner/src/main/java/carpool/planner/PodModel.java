package carpool.planner;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import carpool.coding.Family;
import carpool.coding.LargeTables;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.coding.Pair;
import carpool.coding.Pairing;
import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;

/** How one pod would store the tables and run the shuffles. */
final class PodModel {
  final int id;
  final List<Member> members;
  final List<Pair> pairs;
  final int cores;
  final double pageCacheBytes;
  final double sweepBytes;
  final Shared shared;
  final Prices prices;

  /** Whether it has a mirrored table. All its stages then deal their partitions to pairs. */
  final boolean isMirrored;

  private final Map<Integer, String> hosts = new HashMap<>();
  private final Map<Integer, Double> keyShares = new HashMap<>();
  private final Map<String, Stored> stored = new HashMap<>();
  private final Map<String, StageModel> stages = new HashMap<>();

  /** The share of a stage's bytes that changes node, if only one node has each input. */
  private final double uncodedLoad;

  private final double[] ownerShares;

  /** What all pods of a forecast have in common. */
  record Shared(
      Hardware hardware,
      Workload workload,
      Setting setting,
      Calibration calibration,
      int busyPods) {}

  /**
   * @throws IllegalArgumentException if the pod is too large for any code
   */
  PodModel(int id, List<Integer> nodes, Shared shared) {
    Hardware hardware = shared.hardware();
    this.id = id;
    this.shared = shared;
    this.members = nodes.stream().map(hardware::member).toList();
    this.cores = nodes.stream().mapToInt(node -> machine(node).cores()).sum();
    this.pageCacheBytes =
        nodes.stream()
            .mapToDouble(node -> Limits.pageCacheBytes(machine(node).memoryBytes()))
            .sum();
    this.sweepBytes =
        nodes.stream()
            .map(this::machine)
            .mapToDouble(it -> Limits.sweepBytes(it.memoryBytes(), it.cores()))
            .sum();
    double diskSpeedForEachCore =
        nodes.stream()
            .map(this::machine)
            .mapToDouble(it -> it.speeds().diskBytesPerSecond() / it.cores())
            .min()
            .orElseThrow();
    this.prices =
        new Prices(
            hardware.network().linkBytesPerSecond() / shared.busyPods(),
            cores,
            diskSpeedForEachCore * cores);
    nodes.forEach(node -> hosts.put(node, machine(node).host()));
    this.pairs = Pairing.of(members, List.of(hosts::get));
    Map<String, Layout> layouts = new HashMap<>();
    shared.workload().tableBytes().keySet().forEach(table -> layouts.put(table, layout(table)));
    this.isMirrored = layouts.values().stream().anyMatch(it -> it.family() == Family.MIRRORED);
    dealKeys();
    this.ownerShares = ownerShares();
    layouts.forEach(
        (table, it) ->
            stored.put(table, new Stored(bytesOf(table), it, keyShares, chunks(table, it))));
    this.uncodedLoad = keyShares.values().stream().mapToDouble(share -> share * (1 - share)).sum();
  }

  private ChunkModel chunks(String table, Layout layout) {
    Long given = shared.setting().chunkBytes();
    return given == null
        ? ChunkModel.of(layout, bytesOf(table), shared.hardware().loaders())
        : ChunkModel.ofSize(layout, bytesOf(table), given);
  }

  private long bytesOf(String table) {
    return shared.workload().tableBytes().get(table);
  }

  /** As {@code load} would store it here. A table that no job reads needs only two copies. */
  private Layout layout(String table) {
    long bytes = bytesOf(table);
    // A load chooses its code by its own size.
    long loadBytes = LargeTables.isLarge(bytes) ? bytes / shared.hardware().loaders() : bytes;
    Storage storage = new Storage(members, pairs, hosts, loadBytes);
    if (shared.workload().jobs().stream().flatMap(Job::allTables).noneMatch(table::equals)) {
      return storage.withCopies(Setting.MIN_COPIES);
    }
    Setting setting = shared.setting();
    return setting.code() == null
        ? storage.withCopies(setting.copies())
        : storage
            .choice()
            .of(setting.code(), setting.copies())
            .orElseGet(() -> storage.withCopies(setting.copies()));
  }

  /** Each partner counts for half of its pair's share. A node without a partner then has none. */
  private void dealKeys() {
    if (isMirrored) {
      double capacity = 2 * pairs.stream().mapToDouble(Pair::capacity).sum();
      pairs.forEach(
          pair -> pair.nodes().forEach(it -> keyShares.put(it, pair.capacity() / capacity)));
    } else {
      members.forEach(member -> keyShares.put(member.node(), member.capacity() / cores));
    }
  }

  Machine machine(int node) {
    return shared.hardware().nodes().get(node);
  }

  Stored stored(String table) {
    return stored.get(table);
  }

  /** The node's share of the pod's partitions, and so of its work. */
  double keyShare(int node) {
    return keyShares.getOrDefault(node, 0.0);
  }

  /**
   * The share of the pod's multicast frames that one card hears. A frame for two owners goes only
   * to their two blocks of nodes, and one for more owners goes to the whole pod.
   */
  double heardShare() {
    double ownBlock = 1.0 / Limits.multicastBlocks(pairs.size());
    return stored.values().stream().allMatch(table -> table.ownersPerFrame() <= 2)
        ? 1 - (1 - ownBlock) * (1 - ownBlock)
        : 1;
  }

  /** The share of the partitions that each node owns, or each pair in a mirrored pod. */
  private double[] ownerShares() {
    return isMirrored
        ? pairs.stream().mapToDouble(pair -> 2 * keyShare(pair.first().node())).toArray()
        : members.stream().mapToDouble(member -> keyShare(member.node())).toArray();
  }

  /** What this pod's driver would measure for work that took so long when it was sized. */
  double onOwnCores(double cpuSeconds) {
    return cpuSeconds / shared.hardware().coreSpeed();
  }

  /** Measured bytes hold only for the number of partitions that they were measured with. */
  private static Optional<Workload.Measured> measured(Stage stage, long partitions) {
    return Optional.ofNullable(stage.measured()).filter(it -> it.partitions() == partitions);
  }

  private boolean hasCodebook(Stage stage, long partitions) {
    return !stage.tables().isEmpty()
        && measured(stage, partitions).map(it -> it.codebookBytes() != null).orElse(true)
        && BlockSizes.codebookPays(
            stage.bytes() / ShareModel.BYTES_PER_ROW, members.size(), isMirrored);
  }

  /** By one mapper of each chunk. */
  double scannedBytes(Stage stage) {
    return stage.tables().stream().mapToDouble(this::bytesOf).sum() * stage.scanShare();
  }

  double uncodedBytes(Stage stage) {
    return stage.bytes() * uncodedLoad;
  }

  long partitions(Job job) {
    return Limits.partitions(job.allTables().mapToLong(this::bytesOf).max().orElse(0), cores);
  }

  /** A stage that several jobs share is modelled once, for the first. */
  StageModel stage(Job job, Stage stage) {
    return stages.computeIfAbsent(stage.id(), any -> model(job, stage));
  }

  private StageModel model(Job job, Stage stage) {
    Stored table =
        stage.tables().stream().map(this::stored).max(comparingLong(it -> it.bytes)).orElse(null);
    long partitions = partitions(job);
    if (stage.repliesTo() != null) {
      return reply(stage, stored(stage.repliesTo()), partitions);
    } else if (measured(stage, 1).isPresent()) {
      return gathered(stage, table, table == null ? partitions : table.chunks);
    } else if (table == null) {
      var shares = shares(stage.bytes(), partitions, partitions);
      return model(stage, null, stage.bytes(), partitions, partitions, shares);
    }
    double chunks = stage.tables().stream().mapToDouble(name -> stored(name).chunks).sum();
    var shares = shares(table.bytes, table.chunks, partitions);
    double bytes =
        stage.bytes()
            * (hasCodebook(stage, partitions)
                ? ShareModel.growthWithCodebook(partitions)
                : shares.growth(stage.blockRows()));
    return model(stage, table, bytes, chunks, partitions, shares);
  }

  private StageModel model(
      Stage stage,
      Stored table,
      double estimatedBytes,
      double inputs,
      long partitions,
      ShareModel shares) {
    boolean hasCodebook = hasCodebook(stage, partitions);
    double bytes =
        measured(stage, partitions)
            .map(it -> hasCodebook ? it.codebookBytes() : it.bytes())
            .orElse(estimatedBytes);
    int r = table == null ? 1 : coding(stage, table, bytes);
    int receivers = receivers(table, r);
    double delivered;
    if (r == 1 && receivers == 2) {
      delivered = 1; // A mapper's own partner needs the rows too.
    } else {
      delivered = table == null ? uncodedLoad : table.missedShare(r);
    }
    double sent = r == 1 ? delivered : table.expectedLoad(r);
    return new StageModel(
        stage,
        table,
        r,
        receivers,
        bytes,
        bytes * delivered,
        bytes * sent,
        inputs,
        shares,
        ownerShares.length,
        dividedShare(stage, bytes, partitions, shares),
        hasCodebook);
  }

  /**
   * One multicast reaches all the holders of a chunk, or one pair of them if that is to write the
   * output. Without multicast only one holder is sent it.
   */
  private StageModel reply(Stage stage, Stored table, long inputs) {
    double bytes = stage.measured() == null ? stage.bytes() : stage.measured().bytes();
    int holders = isMirrored && stage.feedsOutput() ? 2 : table.layout.r();
    int receivers = shared.hardware().network().multicast() ? holders : 1;
    var shares = shares(bytes, inputs, Math.round(table.chunks));
    return new StageModel(
        stage,
        null,
        1,
        receivers,
        bytes,
        bytes,
        bytes,
        inputs,
        shares,
        ownerShares.length,
        0,
        false);
  }

  private ShareModel shares(double inputBytes, double inputs, long partitions) {
    boolean hasMulticast = shared.hardware().network().multicast();
    return ShareModel.of(inputBytes, inputs, partitions, ownerShares, isMirrored, hasMulticast);
  }

  /** A sample or a broadcast is mapped once, and goes to one node. */
  private StageModel gathered(Stage stage, Stored table, double maxInputs) {
    double bytes = stage.measured().bytes();
    double inputs = Math.min(maxInputs, 1 / stage.longestTaskShare());
    return new StageModel(
        stage, table, 1, 1, bytes, bytes, bytes, inputs, ShareModel.ONE_PARTITION, 1, 0, false);
  }

  private double dividedShare(Stage stage, double bytes, long partitions, ShareModel shares) {
    if (stage.isSorted() || stage.isKept()) {
      return 1;
    }
    int jobs = shared.workload().jobsThatRead(stage);
    double divided = 0;
    for (Member member : members) {
      double keyShare = keyShare(member.node());
      long owned = Math.round(keyShare * partitions * (isMirrored ? 2 : 1));
      int size = (int) Math.min(shares.size(), owned);
      long limitBytes = BlockSizes.maxUndividedBytes(machine(member.node()).memoryBytes());
      divided +=
          BlockSizes.isDivided(size, bytes / partitions * size, jobs, limitBytes) ? keyShare : 0;
    }
    return Math.min(1, divided);
  }

  /**
   * Uncoded rows go to both partners where multicast makes that free. Coded frames can be decoded
   * only by a partner that has mapped, and at r=2 just one of them has.
   */
  private int receivers(Stored table, int r) {
    boolean bothListen =
        r == 1
            ? isMirrored && shared.hardware().network().multicast()
            : r == Layout.MIRRORED_COPIES && table.layout.family() == Family.MIRRORED;
    return bothListen ? 2 : 1;
  }

  /**
   * As the driver chooses it, once it knows the size of each job's output from an earlier night.
   */
  private int coding(Stage stage, Stored table, double bytes) {
    int forced = shared.setting().coding();
    if (forced != Setting.AUTO) {
      return table.codings().filter(r -> r <= forced).max().orElseThrow();
    }
    if (!shared.hardware().network().multicast() || prices.isTooSmallToCode(table.bytes)) {
      return 1;
    }
    var once = new Prices.Mapping(scannedBytes(stage), bytes, onOwnCores(stage.cpuSeconds()));
    IntToDoubleFunction seconds =
        r -> {
          double linkBytes = bytes * table.load(r) + secondCopyBytes(stage, table, r, bytes);
          return prices.stageSeconds(table.layout.family(), r, linkBytes, once);
        };
    return table.codings().boxed().min(comparingDouble(seconds::applyAsDouble)).orElseThrow();
  }

  /** What the second copies of outputs cost because only one partner of each pair listens. */
  private double secondCopyBytes(Stage stage, Stored table, int r, double bytes) {
    if (table.layout.family() != Family.MIRRORED || receivers(table, r) == 2) {
      return 0;
    }
    return shared.workload().jobs().stream()
        .filter(
            job ->
                job.stages().stream()
                    .anyMatch(it -> it.feedsOutput() && it.id().equals(stage.id())))
        .mapToDouble(job -> Math.min(job.outputBytes(), bytes * table.load(1)))
        .sum();
  }
}
