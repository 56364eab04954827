package carpool.node.daemon;

import carpool.metadata.spec.DataFolder;
import carpool.node.store.Disk;
import carpool.shuffle.worker.storage.FolderSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data folders that a node's executor spills to. Spark chooses among its folders by a hash,
 * even one that is full, so the executor is replaced by one that does not have that folder.
 */
final class SpillFolders {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFolders.class);
  private static final long AMPLE_BYTES = 8L << 30;
  private static final int AMPLE_DIVISOR = 10;

  private final List<DataFolder> all;
  private volatile List<DataFolder> current;

  SpillFolders(List<DataFolder> all) {
    this.all = all;
    current = all;
    review();
  }

  List<DataFolder> current() {
    return current;
  }

  /** Call this now and then, from one thread. If all disks run low, a change would gain nothing. */
  void review() {
    if (all.stream().anyMatch(it -> isAmple(it, roomBytes(it)))) {
      List<DataFolder> next = all.stream().filter(this::isUsable).toList();
      if (!next.isEmpty() && !next.equals(current)) {
        LOG.info("From now on tasks spill to {}", next.stream().map(DataFolder::root).toList());
        current = next;
      }
    }
  }

  /** A folder that the executor's own spills have filled stays, since they will soon be deleted. */
  private boolean isUsable(DataFolder folder) {
    return current.contains(folder)
        ? roomBytes(folder) > 0 || isAmple(folder, spilledBytes(folder))
        : isAmple(folder, roomBytes(folder));
  }

  private static long spilledBytes(DataFolder folder) {
    return Disk.bytesIn(folder.executorTemp().toFile())
        + Disk.bytesIn(folder.programsTemp().toFile());
  }

  private static long roomBytes(DataFolder folder) {
    return FolderSet.roomBytes(folder.scratch());
  }

  private static boolean isAmple(DataFolder folder, long bytes) {
    return bytes > Math.min(AMPLE_BYTES, folder.scratch().toFile().getTotalSpace() / AMPLE_DIVISOR);
  }
}
