package carpool.node.daemon;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.spec.NodeSpec;
import carpool.node.store.FileSystems;
import carpool.node.store.PeriodicTask;
import carpool.node.store.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Turns a hang of the disk with the node's own folder, where its logs are, into a crash. A daemon
 * stuck on its disk would go on answering signs of life, so the others would wait for it; of one
 * that has ended they know what to do.
 */
public final class DiskWatchdog implements AutoCloseable {
  static final long TICK_MILLIS = 2_000;
  static final String PROBE_FILE = "disk-probe";

  /** Counted in ticks and not by the clock, so that a pause of the whole process is not blamed. */
  static final int MAX_SILENT_TICKS = 60;

  private final AtomicInteger silentTicks = new AtomicInteger();
  private final Resources chores = new Resources();

  /** Runs {@code onHang} when {@code touch} has not returned, even with an error, for too long. */
  public DiskWatchdog(long tickMillis, PeriodicTask.Step touch, Runnable onHang) {
    PeriodicTask.Step probe =
        () -> {
          try {
            touch.run();
          } catch (IOException e) {
            // A full or failing disk answers, and so refuses work by itself.
          }
          silentTicks.set(0);
        };
    PeriodicTask.Step count =
        () -> {
          if (silentTicks.incrementAndGet() == MAX_SILENT_TICKS) {
            onHang.run();
          }
        };
    chores.add(new PeriodicTask("disk-probe", 5 * tickMillis, probe));
    chores.add(new PeriodicTask("disk-watchdog", tickMillis, count));
  }

  /** Halts the process, without a word in the log: that is on the same disk. */
  public static DiskWatchdog of(NodeSpec node) {
    return new DiskWatchdog(TICK_MILLIS, () -> touch(node), () -> Runtime.getRuntime().halt(1));
  }

  /**
   * Its subfolders may be mounts of other disks. {@link DiskMonitor} watches listed data folders.
   */
  private static void touch(NodeSpec node) throws IOException {
    Path own = Path.of(node.dir());
    Files.write(
        own.resolve(PROBE_FILE), new byte[1], StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    if (node.dataDirs().isEmpty()) {
      for (Path subfolder : node.ownFolder().subfolders()) {
        if (Files.exists(subfolder)
            && FileSystems.deviceOf(subfolder) != FileSystems.deviceOf(own)) {
          DurableFiles.sync(subfolder);
        }
      }
    }
  }

  @Override
  public void close() {
    chores.close();
  }
}
