package carpool.node.store;

import carpool.link.RefusedException;
import carpool.planner.Limits;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.DiskCache;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A node's one {@link DiskBudget}, shared by its store and its exchange. It keeps a reserve, for
 * logs and ZooKeeper, within both the declared size and the file system's free space.
 */
public final class Disk implements DiskBudget {
  private static final long MAX_FILE_SYSTEM_RESERVE_BYTES = 256L << 20;
  private static final int HEADROOM_IN_RESERVES = 4;

  /** Beyond the reserve, the headroom is at most this part of the file system. */
  private static final int HEADROOM_DIVISOR = 4;

  private final String nodeName;
  private final long capacityBytes;
  private final long fileSystemReserveBytes;
  private final long headroomBytes;
  private final LongSupplier fileSystemFreeBytes;
  private volatile DiskCache cache = DiskCache.NONE;
  private long usedBytes;
  private long unreservedBytes;
  private boolean enforced;

  public Disk(
      String nodeName, long declaredBytes, long fileSystemBytes, LongSupplier fileSystemFreeBytes) {
    long reserveBytes = Limits.diskReserveBytes(declaredBytes);
    this.nodeName = nodeName;
    this.capacityBytes = declaredBytes - reserveBytes;
    this.fileSystemReserveBytes = Math.min(reserveBytes, MAX_FILE_SYSTEM_RESERVE_BYTES);
    this.headroomBytes =
        Math.min(
            HEADROOM_IN_RESERVES * fileSystemReserveBytes,
            fileSystemReserveBytes + fileSystemBytes / HEADROOM_DIVISOR);
    this.fileSystemFreeBytes = fileSystemFreeBytes;
  }

  /** Until now nothing was refused, so that a node can account for a disk that is already full. */
  public synchronized void enforce() {
    enforced = true;
  }

  /** From now on the cache's files count as free, and are evicted when their room is needed. */
  public void evictFrom(DiskCache cache) {
    this.cache = cache;
  }

  /** The cache is never called under this object's lock, which it takes to release its bytes. */
  @Override
  public void reserve(long bytes) {
    boolean hasEvicted = true;
    while (!tryReserve(bytes)) {
      if (!hasEvicted) {
        throw new RefusedException(
            FULL,
            "the disk of %s is full: it needs %,d bytes and has %,d left"
                .formatted(nodeName, bytes, freeBytes()));
      }
      hasEvicted = bytes <= freeBytes() && cache.evictOldest();
    }
  }

  private synchronized boolean tryReserve(long bytes) {
    boolean fits = !enforced || bytes <= Math.max(0, roomBytes());
    usedBytes += fits ? bytes : 0;
    return fits;
  }

  @Override
  public synchronized void release(long bytes) {
    usedBytes -= bytes;
  }

  /**
   * Takes note of what is in these folders, where the executor writes without asking first, and
   * makes room for it.
   *
   * @param isReserved whether an entry of a folder is one for which the executor did ask
   */
  public void measureUnreserved(List<Path> folders, Predicate<File> isReserved) {
    long bytes =
        folders.stream()
            .flatMap(folder -> Stream.ofNullable(folder.toFile().listFiles()))
            .flatMap(Arrays::stream)
            .filter(isReserved.negate())
            .mapToLong(Disk::bytesIn)
            .sum();
    synchronized (this) {
      unreservedBytes = bytes;
    }
    boolean hasEvicted = true;
    while (hasEvicted && isShortOfRoom()) {
      hasEvicted = cache.evictOldest();
    }
  }

  /** Spills, and other nodes on the same file system, need room before they can be measured. */
  private synchronized boolean isShortOfRoom() {
    return roomBytes() < 0 || fileSystemFreeBytes.getAsLong() < headroomBytes;
  }

  /** A file that vanishes meanwhile counts as nothing. */
  public static long bytesIn(File file) {
    File[] entries = file.listFiles();
    return entries == null ? file.length() : Arrays.stream(entries).mapToLong(Disk::bytesIn).sum();
  }

  public synchronized long usedBytes() {
    return usedBytes;
  }

  /** With all that could be evicted. */
  long freeBytes() {
    return Math.max(0, cache.evictableBytes() + roomBytes());
  }

  long evictableBytes() {
    return cache.evictableBytes();
  }

  /** Negative if the disk is overfull. */
  private synchronized long roomBytes() {
    long onFileSystem = fileSystemFreeBytes.getAsLong() - fileSystemReserveBytes;
    return Math.min(capacityBytes - usedBytes - unreservedBytes, onFileSystem);
  }

  public static boolean isOutOfSpace(IOException failure) {
    String reason = String.valueOf(failure.getMessage());
    return reason.contains("No space left") || reason.contains("quota");
  }

  /** What to tell a caller about a failed read or write. */
  RefusedException refusal(IOException failure) {
    // Java gives no errno, and the text may be translated: so the free space is asked too.
    String reason = String.valueOf(failure.getMessage());
    return isOutOfSpace(failure) || freeBytes() == 0
        ? new RefusedException(FULL, "the disk of " + nodeName + " is full: " + reason)
        : new RefusedException(
            StoreClient.DISK_ERROR, "the disk of " + nodeName + " failed: " + failure);
  }
}
