package carpool.pool;

import java.io.IOException;
import java.nio.file.Files;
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

  /** ZooKeeper syncs its files' contents, but not the folders that name them. */
  void syncFolders() throws IOException {
    for (Path folder : new Path[] {data.resolve("version-2"), data, root, root.getParent()}) {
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
