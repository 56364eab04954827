package carpool.metadata.zookeeper;

import carpool.link.Threads;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.zookeeper.server.PurgeTxnLog;

/** A keeper's files. */
final class ZooKeeperFolder {
  private static final int SNAPSHOTS_KEPT = 3;
  private static final Executor SYNCS = Threads.pool("keeper-sync", 64);

  /** Empty files that name a zxid which the logs and snapshots are known to have reached. */
  private static final String MILESTONE = "reached.";

  /** Empty files that name a list of servers in whose quorum this data has served. */
  private static final String SERVED = "served-in-set.";

  private static final String SNAPSHOT = "snapshot.";
  private static final String LOG = "log.";

  private final Path root;
  private final Path files;
  private final Path data;
  private final Path damaged;
  private final Path coldStart;

  ZooKeeperFolder(NodeSpec node) {
    root = node.zooKeeper();
    data = root.resolve("data");
    files = data.resolve("version-2");
    damaged = root.resolve("damaged");
    coldStart = new NodeFolder(node).coldStartFile();
  }

  /** ZooKeeper's logs and snapshots. */
  Path data() {
    return data;
  }

  /**
   * Makes all that ZooKeeper has written survive a power loss. By itself it syncs what it appends
   * to its log, but not most snapshots, nor a log that it cuts short, nor the folders that name its
   * files.
   */
  void sync() throws IOException {
    sync(DurableFiles::sync);
  }

  interface Syncer {
    void sync(Path fileOrFolder) throws IOException;
  }

  /**
   * Syncs them all at once. Where each sync waits for a busy device, an election that took them in
   * turn would outlast ZooKeeper's limit, and each attempt leaves more files.
   */
  void sync(Syncer syncer) throws IOException {
    List<Path> all = new ArrayList<>(List.of(files, data, root, root.getParent()));
    try (Stream<Path> listing = Files.list(files)) {
      listing.forEach(all::add);
    }
    try {
      CompletableFuture.allOf(
              all.stream()
                  .map(path -> CompletableFuture.runAsync(() -> sync(path, syncer), SYNCS))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  private void sync(Path path, Syncer syncer) {
    try {
      syncer.sync(path);
    } catch (IOException e) {
      // A file may have been purged or renamed. Whoever renames one syncs again afterwards.
      if (!(e instanceof NoSuchFileException && files.equals(path.getParent()))) {
        throw new UncheckedIOException(e);
      }
    }
  }

  LogEnd logEnd() {
    return new LogEnd(files.resolve("end-of-log"));
  }

  /** Repairs what can be repaired in the logs. */
  void repairLogs() throws IOException {
    for (long zxid : zxids(LOG)) {
      LogFraming.repair(file(LOG, zxid));
    }
  }

  /** Notes that the files hold everything up to that zxid. */
  void addMilestone(long zxid) throws IOException {
    sync(); // First, or a power loss could leave the milestone without the records.
    Files.write(file(MILESTONE, zxid), new byte[0]);
  }

  /** The zxids that a replay must come to, unless its snapshot is already past them. */
  NavigableSet<Long> milestones() throws IOException {
    NavigableSet<Long> all = zxids(MILESTONE);
    all.addAll(zxids(SNAPSHOT));
    return all;
  }

  void removeMilestonesAfter(long zxid) throws IOException {
    for (long later : zxids(MILESTONE).tailSet(zxid, false)) {
      Files.delete(file(MILESTONE, later));
    }
    DurableFiles.sync(files);
  }

  boolean hasData() {
    return Files.exists(data);
  }

  /** Makes way for a copy from the others. The first data set aside is kept until that arrives. */
  void setAside() throws IOException {
    if (isDamaged()) {
      delete(data);
    } else {
      Files.move(data, damaged);
    }
    DurableFiles.sync(root);
  }

  /** Moves away a log that has no catalog. Unlike damaged data, it need not be replaced. */
  void startEmpty() throws IOException {
    Path unused = root.resolve("without-catalog");
    if (Files.exists(unused)) {
      delete(unused);
    }
    Files.move(data, unused);
    DurableFiles.sync(root);
  }

  boolean isDamaged() {
    return Files.exists(damaged);
  }

  void allowColdStart() throws IOException {
    Files.createDirectories(root);
    Files.write(coldStart, new byte[0]);
  }

  boolean isColdStartAllowed() {
    return Files.exists(coldStart);
  }

  /**
   * The member is in a serving quorum, so the override lapses. The data that was last set aside
   * stays, under another name: after several faults it may have the last copy of a write.
   */
  void caughtUp() throws IOException {
    Files.deleteIfExists(coldStart);
    if (isDamaged()) {
      Path kept = root.resolve("set-aside");
      if (Files.exists(kept)) {
        delete(kept);
      }
      Files.move(damaged, kept);
    }
  }

  /** The note goes wherever the data goes. A disk that goes back can lose it, but not invent it. */
  void noteServedIn(int set) throws IOException {
    if (!hasServedIn(set)) {
      DurableFiles.replace(data.resolve(SERVED + set), new byte[0]);
    }
  }

  boolean hasServedIn(int set) {
    return Files.exists(data.resolve(SERVED + set));
  }

  void purge() throws IOException {
    PurgeTxnLog.purge(data.toFile(), data.toFile(), SNAPSHOTS_KEPT);
    long oldestSnapshot = zxids(SNAPSHOT).stream().findFirst().orElse(0L);
    for (long earlier : zxids(MILESTONE).headSet(oldestSnapshot, false)) {
      Files.delete(file(MILESTONE, earlier));
    }
  }

  private Path file(String prefix, long zxid) {
    return files.resolve(prefix + Long.toHexString(zxid));
  }

  private NavigableSet<Long> zxids(String prefix) throws IOException {
    try (Stream<Path> listing = Files.list(files)) {
      return listing
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(Pattern.quote(prefix) + "[0-9a-f]{1,16}"))
          .map(name -> Long.parseUnsignedLong(name.substring(prefix.length()), 16))
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
