package carpool.cli.doctor;

import carpool.cli.report.Answers;
import carpool.cli.text.Units;
import carpool.metadata.spec.NodeSpec;
import carpool.node.checkup.DiskSpeed;
import carpool.node.checkup.DiskStatus;
import carpool.node.checkup.Machine;
import carpool.node.store.StoreStats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Judges the nodes' disks. */
record DiskFindings(Consumer<Finding> findings) {
  private static final double MIN_FREE_SHARE = 0.1;
  private static final long MIN_WRITE_BYTES_PER_SECOND = 30_000_000;
  private static final double MAX_SYNC_MILLIS = 100;

  /** Names each data folder that is not in order. */
  void judgeFolders(Answers<NodeSpec, List<DiskStatus>> folders) {
    List<Finding> troubles = new ArrayList<>();
    folders
        .results()
        .forEach(
            (node, disks) -> disks.forEach(disk -> troubleOf(node, disk).ifPresent(troubles::add)));
    if (!folders.failures().isEmpty()) {
      troubles.add(
          Finding.problem(
              "folders",
              "some nodes could not test their data folders: " + folders.firstFailure(),
              folders.failures().keySet(),
              "A disk may hang. Run this again in a minute."));
    }
    troubles.forEach(findings);
    int count = folders.results().values().stream().mapToInt(List::size).sum();
    if (troubles.isEmpty() && count > 0) {
      findings.accept(Finding.ok("folders", "all %d data folders take writes".formatted(count)));
    }
  }

  private static Optional<Finding> troubleOf(NodeSpec node, DiskStatus disk) {
    String advice =
        switch (disk.state()) {
          case OK -> null;
          case FULL -> "New files go to the node's other disks, if it has any. Free some room.";
          case WAITING -> "Nothing needs doing, unless it fails again.";
          case FAILED, HUNG ->
              disk.inUse()
                  ? "Work fails on that node for as long as it uses the folder. Repair the disk, or `carpool replace` the node."
                  : "The node goes on without it. Repair or replace the disk, or use `carpool disks --remove`.";
        };
    boolean stopsWork = disk.inUse() && disk.problem() != null;
    return Optional.ofNullable(advice)
        .map(
            it ->
                stopsWork
                    ? Finding.problem("folders", disk.describe(), List.of(node), it)
                    : Finding.warning("folders", disk.describe(), List.of(node), it));
  }

  void judgeUnknownBlobs(Answers<NodeSpec, Integer> counts) {
    List<NodeSpec> keeping = counts.where(count -> count > 0);
    if (!keeping.isEmpty()) {
      findings.accept(
          Finding.warning(
              "unknown files",
              "some nodes keep files that the catalog does not list, %s in all"
                  .formatted(
                      Units.count(counts.results().values().stream().mapToLong(n -> n).sum())),
              keeping,
              "If a table is missing, stop the pool and restore its newest catalog. Otherwise"
                  + " delete unknown-blobs in those nodes' folders, and run `carpool restart`."));
    }
  }

  void judgeSpace(Answers<NodeSpec, Machine> machines, Answers<NodeSpec, StoreStats> stores) {
    if (stores.results().isEmpty()) {
      return;
    }
    String free = "a node has " + stores.range(StoreStats::freeBytes, Units::bytes) + " free";
    Map<NodeSpec, StoreStats> stats = stores.results();
    List<NodeSpec> full =
        stats.keySet().stream()
            .filter(node -> stats.get(node).freeBytes() < MIN_FREE_SHARE * node.diskBytes())
            .toList();
    if (!full.isEmpty()) {
      findings.accept(
          Finding.problem(
              "space",
              free + ", and some under a tenth of their disk",
              full,
              "Shuffles need room. Free some with `carpool drop`, or `carpool add` nodes."));
    } else {
      findings.accept(
          Finding.ok("space", free)
              .unless(
                  overbooked(machines.results(), stats),
                  free + ", but some file systems are smaller than their nodes were told",
                  "Plans count on the `disk` of the pool's file, and large loads or jobs may not fit."));
    }
    List<NodeSpec> lacking = stores.where(store -> store.missingCopies() > 0);
    findings.accept(
        Finding.ok("copies", "each node that answers has all that it should hold")
            .unless(
                lacking,
                "some nodes lack copies that they should hold",
                "They fetch them by themselves. If this lasts, their logs/daemon.log says why."));
  }

  void judgeSpeed(Answers<NodeSpec, DiskSpeed> speeds) {
    if (!speeds.failures().isEmpty()) {
      findings.accept(
          Finding.problem(
              "disks",
              "a test file could not be written: " + speeds.firstFailure(),
              speeds.failures().keySet(),
              "Look for a full, read-only or failing disk. `carpool replace` moves a node's data."));
    }
    if (speeds.results().isEmpty()) {
      return;
    }
    String found =
        "they write %s a second, and sync in %s ms"
            .formatted(
                speeds.range(DiskSpeed::writeBytesPerSecond, Units::bytes),
                speeds.range(speed -> (long) Math.ceil(speed.syncMillis()), Units::count));
    List<NodeSpec> slow =
        speeds.where(
            speed ->
                speed.writeBytesPerSecond() < MIN_WRITE_BYTES_PER_SECOND
                    || speed.syncMillis() > MAX_SYNC_MILLIS);
    findings.accept(
        Finding.ok("disks", found)
            .unless(
                slow,
                found
                    + slow.stream()
                        .map(node -> speeds.results().get(node).folder())
                        .collect(Collectors.joining(", ", ". Slowest: ", "")),
                "Loads, shuffles and commits wait for the slowest. Give them local disks that"
                    + " nothing else uses."));
  }

  private static List<NodeSpec> overbooked(
      Map<NodeSpec, Machine> machines, Map<NodeSpec, StoreStats> stats) {
    return MachineFindings.byMachine(stats.keySet()).stream()
        .flatMap(
            nodes ->
                nodes.stream()
                    .collect(Collectors.groupingBy(node -> machines.get(node).fileSystem()))
                    .values()
                    .stream())
        .filter(
            sharing ->
                sharing.stream().mapToLong(n -> n.diskBytes() - stats.get(n).usedBytes()).sum()
                    > machines.get(sharing.get(0)).fileSystemFreeBytes())
        .flatMap(List::stream)
        .toList();
  }
}
