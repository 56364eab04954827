package carpool.node.checkup;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * How fast a node's disk takes what must survive a power loss.
 *
 * @param syncMillis the median for a small write
 * @param folder where that rate was measured
 */
public record DiskSpeed(long writeBytesPerSecond, double syncMillis, String folder) {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCKS = 32;
  private static final int SMALL_BYTES = 4096;
  private static final int SYNCS = 9;

  /** The lowest rate and the longest sync among these folders. */
  static DiskSpeed ofSlowest(List<Path> folders) throws IOException {
    DiskSpeed slowest = new DiskSpeed(Long.MAX_VALUE, 0, null);
    for (Path folder : folders) {
      DiskSpeed speed = measure(folder);
      DiskSpeed slower = speed.writeBytesPerSecond < slowest.writeBytesPerSecond ? speed : slowest;
      slowest =
          new DiskSpeed(
              slower.writeBytesPerSecond,
              Math.max(speed.syncMillis, slowest.syncMillis),
              slower.folder);
    }
    return slowest;
  }

  /** The file is unlinked as soon as it is open, so not even a crash leaves it behind. */
  private static DiskSpeed measure(Path folder) throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    new Random().nextBytes(block); // Some file systems compress.
    Path path = folder.resolve("checkup-" + UUID.randomUUID());
    try (var file = new FileOutputStream(path.toFile())) {
      Files.delete(path);
      long writeNanos = timeSynced(file, block, BLOCKS);
      long[] syncNanos = new long[SYNCS];
      for (int i = 0; i < SYNCS; i++) {
        syncNanos[i] = timeSynced(file, Arrays.copyOf(block, SMALL_BYTES), 1);
      }
      Arrays.sort(syncNanos);
      return new DiskSpeed(
          Math.round(1e9 * BLOCKS * BLOCK_BYTES / writeNanos),
          syncNanos[SYNCS / 2] / 1e6,
          folder.toString());
    }
  }

  private static long timeSynced(FileOutputStream file, byte[] block, int times)
      throws IOException {
    long startNanos = System.nanoTime();
    for (int i = 0; i < times; i++) {
      file.write(block);
    }
    file.getFD().sync();
    return System.nanoTime() - startNanos;
  }
}
