package carpool.shuffle.worker.storage;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Folders for the same kind of file, one on each of a node's disks. New files go to them in turn. A
 * disk that runs low gets a smaller share, and a full or missing one gets none. Thread-safe.
 */
public final class FolderSet {
  private static final long MAX_RESERVE_BYTES = 256L << 20;
  private static final int RESERVE_DIVISOR = 20;

  /** Disks with this much room get equal shares, so that a new one does not take all the I/O. */
  private static final long AMPLE_BYTES = 64L << 30;

  private final List<Path> folders;
  private final ToLongFunction<Path> roomBytes;
  private final long[] credits;

  public FolderSet(List<Path> folders) {
    this(folders, FolderSet::roomBytes);
  }

  public FolderSet(List<Path> folders, ToLongFunction<Path> roomBytes) {
    this.folders = List.copyOf(folders);
    this.roomBytes = roomBytes;
    this.credits = new long[folders.size()];
  }

  public static FolderSet of(Path folder) {
    return new FolderSet(List.of(folder));
  }

  /** The free space of the folder's file system, less a reserve. It is 0 if the folder is gone. */
  public static long roomBytes(Path folder) {
    File file = folder.toFile();
    long reserveBytes = Math.min(MAX_RESERVE_BYTES, file.getTotalSpace() / RESERVE_DIVISOR);
    return Math.max(0, file.getUsableSpace() - reserveBytes);
  }

  public List<Path> all() {
    return folders;
  }

  /** The folder for a new file of at least this size. If none has room, the one with the most. */
  public Path choose(long bytes) {
    return folders.get(chooseIndex(bytes));
  }

  /** As {@link #choose}, but gives the position in {@link #all}. */
  public int chooseIndex(long bytes) {
    if (folders.size() == 1) {
      return 0;
    }
    long[] rooms = folders.stream().mapToLong(roomBytes).toArray();
    int roomiest = 0;
    int chosen = -1;
    long totalWeight = 0;
    synchronized (credits) {
      // Smooth weighted round-robin.
      for (int i = 0; i < rooms.length; i++) {
        roomiest = rooms[i] > rooms[roomiest] ? i : roomiest;
        if (rooms[i] > bytes) {
          long weight = Math.min(rooms[i], AMPLE_BYTES);
          credits[i] += weight;
          totalWeight += weight;
          chosen = chosen < 0 || credits[i] > credits[chosen] ? i : chosen;
        }
      }
      if (chosen < 0) {
        return roomiest;
      }
      credits[chosen] -= totalWeight;
    }
    return chosen;
  }

  /** The file of this name in whichever folder has it, or else its path in the last folder. */
  public Path find(String name) {
    for (Path folder : folders.subList(0, folders.size() - 1)) {
      if (Files.exists(folder.resolve(name))) {
        return folder.resolve(name);
      }
    }
    return folders.get(folders.size() - 1).resolve(name);
  }
}
