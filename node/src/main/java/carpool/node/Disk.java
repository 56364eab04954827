package carpool.node;

import carpool.link.RefusedException;
import carpool.planner.Limits;
import carpool.shuffle.protocol.DiskBudget;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A node's one {@link DiskBudget}, shared by its store and its exchange. It keeps a reserve, for
 * logs and ZooKeeper, within both the declared size and the file system's free space.
 */
final class Disk implements DiskBudget {
  private static final long MAX_FILE_SYSTEM_RESERVE_BYTES = 256L << 20;

  private final String nodeName;
  private final long capacityBytes;
  private final long fileSystemReserveBytes;
  private final LongSupplier fileSystemFreeBytes;
  private long usedBytes;
  private long unreservedBytes;
  private boolean enforced;

  Disk(String nodeName, long declaredBytes, LongSupplier fileSystemFreeBytes) {
    long reserveBytes = Limits.diskReserveBytes(declaredBytes);
    this.nodeName = nodeName;
    this.capacityBytes = declaredBytes - reserveBytes;
    this.fileSystemReserveBytes = Math.min(reserveBytes, MAX_FILE_SYSTEM_RESERVE_BYTES);
    this.fileSystemFreeBytes = fileSystemFreeBytes;
  }

  /** Until now nothing was refused, so that a node can account for a disk that is already full. */
  synchronized void enforce() {
    enforced = true;
  }

  @Override
  public synchronized void reserve(long bytes) {
    if (enforced && bytes > freeBytes()) {
      throw new RefusedException(
          FULL,
          "the disk of %s is full: it needs %,d bytes and has %,d left"
              .formatted(nodeName, bytes, freeBytes()));
    }
    usedBytes += bytes;
  }

  @Override
  public synchronized void release(long bytes) {
    usedBytes -= bytes;
  }

  /** Takes note of what is in these folders, where the executor writes without asking first. */
  void measureUnreserved(List<Path> folders) {
    long bytes = folders.stream().map(Path::toFile).mapToLong(Disk::bytesIn).sum();
    synchronized (this) {
      unreservedBytes = bytes;
    }
  }

  /** A file that vanishes meanwhile counts as nothing. */
  private static long bytesIn(File file) {
    File[] entries = file.listFiles();
    return entries == null ? file.length() : Arrays.stream(entries).mapToLong(Disk::bytesIn).sum();
  }

  synchronized long usedBytes() {
    return usedBytes;
  }

  synchronized long freeBytes() {
    long onFileSystem = fileSystemFreeBytes.getAsLong() - fileSystemReserveBytes;
    return Math.max(0, Math.min(capacityBytes - usedBytes - unreservedBytes, onFileSystem));
  }

  /** What to tell a caller about a failed read or write. */
  RefusedException refusal(IOException failure) {
    // Java gives no errno, and the text may be translated: so the free space is asked too.
    String reason = String.valueOf(failure.getMessage());
    return reason.contains("No space left") || reason.contains("quota") || freeBytes() == 0
        ? new RefusedException(FULL, "the disk of " + nodeName + " is full: " + reason)
        : new RefusedException(
            StoreClient.DISK_ERROR, "the disk of " + nodeName + " failed: " + failure);
  }
}
