package carpool.pool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.apache.zookeeper.server.PurgeTxnLog;

/** A keeper's files. */
final class KeeperFolder {
  private static final int SNAPSHOTS_KEPT = 3;

  private final Path root;
  private final Path data;
  private final Path damaged;
  private final Path coldStart;

  KeeperFolder(NodeSpec node) {
    root = node.zooKeeper();
    data = root.resolve("data");
    damaged = root.resolve("damaged");
    coldStart = root.resolve("allow-cold-start");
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
    Path files = data.resolve("version-2");
    try (Stream<Path> listing = Files.list(files)) {
      for (Path file : listing.toList()) {
        try {
          DurableFiles.sync(file);
        } catch (NoSuchFileException purgedOrRenamed) {
          // Whoever renames a file syncs again afterwards.
        }
      }
    }
    for (Path folder : new Path[] {files, data, root, root.getParent()}) {
      DurableFiles.sync(folder);
    }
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

  /** The member is in a serving quorum, so neither the override nor the old data is needed. */
  void caughtUp() throws IOException {
    Files.deleteIfExists(coldStart);
    if (isDamaged()) {
      delete(damaged);
    }
  }

  void purge() throws IOException {
    PurgeTxnLog.purge(data.toFile(), data.toFile(), SNAPSHOTS_KEPT);
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
