package carpool.node.store;

import carpool.link.Threads;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeFolder.Label;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The labels of the data folders that a node uses besides its own folder. They keep the node's
 * stamp on the same disks as the blobs that it protects. Thread-safe.
 */
final class DataFolderLabels {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolderLabels.class);

  /** A disk that takes longer gets its label later, so that a hung one holds up no witness. */
  private static final long WRITE_TIMEOUT_MILLIS = 2_000;

  private final class Folder {
    final NodeFolder folder;
    final Executor thread = Threads.pool("label", 1);

    /** As it was last read, or as it is to be written. Null until it has been read. */
    volatile Label label;

    CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

    Folder(Path root) {
      folder = new NodeFolder(self, root);
    }
  }

  private final NodeSpec self;
  private final String poolId;
  private final Map<Path, Folder> folders = new ConcurrentHashMap<>();

  DataFolderLabels(NodeSpec self, String poolId) {
    this.self = self;
    this.poolId = poolId;
  }

  /** Changes which folders are in use, and reads their labels. It blocks on a disk that hangs. */
  void use(List<DataFolder> inUse) {
    List<Path> roots =
        inUse.stream().filter(it -> !it.equals(self.ownFolder())).map(DataFolder::root).toList();
    folders.keySet().retainAll(roots);
    roots.forEach(root -> folders.computeIfAbsent(root, Folder::new));
    read();
  }

  /** Notices a disk that has been mounted over a folder in use. It blocks on a disk that hangs. */
  void read() {
    for (Folder each : folders.values()) {
      labelOnDisk(each).ifPresent(found -> note(each, found));
    }
  }

  private synchronized void note(Folder each, Label found) {
    if (each.label == null || found.disk() != 0 && found.disk() != each.label.disk()) {
      long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
      each.label = found.disk() == 0 ? found.onDisk(id) : found;
    }
  }

  /** Each has a disk id. One that has never been stamped names no catalog. */
  List<Label> all() {
    return folders.values().stream().map(it -> it.label).filter(Objects::nonNull).toList();
  }

  /** Gives the node's own label to those disks, side by side. */
  void write(Label own, List<Long> disks) {
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    synchronized (this) {
      for (Folder each : folders.values()) {
        if (each.label != null && disks.contains(each.label.disk())) {
          Label label = own.onDisk(each.label.disk());
          boolean isIdle = each.lastWrite.isDone();
          each.label = label;
          each.lastWrite = CompletableFuture.runAsync(() -> save(each, label), each.thread);
          if (isIdle) {
            awaited.add(each.lastWrite);
          }
        }
      }
    }
    CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  /**
   * A folder that was wiped or unmounted must go on looking so, and another disk keeps its label.
   */
  private void save(Folder each, Label label) {
    try {
      if (each.label == label
          && labelOnDisk(each)
              .filter(it -> it.disk() == 0 || it.disk() == label.disk())
              .isPresent()) {
        each.folder.write(label);
      }
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", each.folder.labelFile(), e.toString());
    }
  }

  private Optional<Label> labelOnDisk(Folder each) {
    return each.folder.label().filter(it -> it.pool().equals(poolId) && it.node() == self.id());
  }
}
