package carpool.cli.change;

import carpool.cli.host.Deadline;
import carpool.cli.report.DiskReport;
import carpool.cli.setup.DataDirRules;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.node.checkup.DiskStatus;
import carpool.node.checkup.DiskStatus.State;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Adds data folders to a node of the running pool, and removes those that have failed. */
public record DiskChange(Pool pool, Path poolDir, Progress progress) {
  private static final long POLL_MILLIS = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /**
   * Returns when the node uses the added folders, or at once if it is down.
   *
   * @param diskBytes the most that the node may store in all its folders
   * @throws UserError if the node cannot use an added folder. The change is then undone, except for
   *     the added folders that work, which may have confirmed copies by now.
   */
  public void apply(NodeSpec node, List<String> added, List<String> removed, long diskBytes)
      throws IOException, InterruptedException {
    Optional<List<DiskStatus>> disks = disksOf(node);
    removed.forEach(dir -> requireRemovable(node, dir, disks));
    change(node, added, removed, diskBytes);
    if (disks.isEmpty()) {
      progress.print(node.name() + " does not answer. It will test its folders when it starts.");
      return;
    }
    List<DiskStatus> unusable = awaitUse(node, added);
    if (!unusable.isEmpty()) {
      List<String> kept = new ArrayList<>(added);
      kept.removeAll(dirsOf(node));
      List<String> undone = unusable.stream().map(DiskStatus::path).filter(kept::contains).toList();
      kept.removeAll(undone);
      change(node, removed, undone, node.diskBytes());
      String outcome =
          kept.isEmpty()
              ? "nothing was changed"
              : "the only change was to add " + String.join(", ", kept);
      throw new UserError(
          "%s, because on %s %s".formatted(outcome, node.name(), unusable.get(0).describe()));
    }
  }

  private void change(NodeSpec node, List<String> added, List<String> removed, long diskBytes) {
    pool.specStore()
        .changeDisks(
            node.id(),
            spec -> {
              Set<String> dirs = new LinkedHashSet<>(dirsOf(spec.node(node.id())));
              removed.forEach(dirs::remove);
              dirs.addAll(added);
              NodeSpec changed = spec.node(node.id()).withDisks(List.copyOf(dirs), diskBytes);
              DataDirRules.check(
                  spec.nodes().stream().map(it -> it.id() == node.id() ? changed : it).toList());
              return changed;
            });
  }

  /** A folder that works may have the last copy of a file. */
  private static void requireRemovable(
      NodeSpec node, String dir, Optional<List<DiskStatus>> disks) {
    if (!dirsOf(node).contains(dir)) {
      throw new UserError(
          "%s has no data folder %s. It has %s.".formatted(node.name(), dir, dirsOf(node)));
    }
    if (disks.isEmpty()) {
      throw new UserError(
          node.name() + " does not answer, so its folders may be in use. Start it first.");
    }
    if (disks.get().stream().anyMatch(disk -> disk.path().equals(dir) && !isUnusable(disk))) {
      throw new UserError(
          "%s still uses %s, or is about to, and only a folder that has failed can be removed. To move the node's data, use `carpool replace`."
              .formatted(node.name(), dir));
    }
  }

  private static boolean isUnusable(DiskStatus disk) {
    return !disk.inUse() && disk.state() != State.WAITING;
  }

  /** Returns those of the folders that have failed or hang, or none once the node uses them all. */
  private List<DiskStatus> awaitUse(NodeSpec node, List<String> dirs)
      throws IOException, InterruptedException {
    var deadline = Deadline.after(TIMEOUT);
    while (true) {
      List<DiskStatus> found =
          disksOf(node).orElse(List.of()).stream().filter(it -> dirs.contains(it.path())).toList();
      if (found.size() == Set.copyOf(dirs).size() && found.stream().allMatch(DiskStatus::inUse)) {
        return List.of();
      }
      List<DiskStatus> unusable = found.stream().filter(DiskChange::isUnusable).toList();
      boolean isLate = deadline.hasPassed();
      if (unusable.stream().anyMatch(it -> it.state() == State.FAILED || isLate)) {
        return unusable;
      } else if (isLate) {
        throw new UserError(
            "the folders were added, but %s has not said that it uses them. See `carpool disks`."
                .formatted(node.name()));
      }
      progress.update("waiting for " + node.name() + " to test its folders");
      Thread.sleep(POLL_MILLIS);
    }
  }

  private Optional<List<DiskStatus>> disksOf(NodeSpec node) throws IOException {
    return Optional.ofNullable(DiskReport.ask(poolDir, List.of(node)).get(node));
  }

  private static List<String> dirsOf(NodeSpec node) {
    return node.dataFolders().stream().map(folder -> folder.root().toString()).toList();
  }
}
