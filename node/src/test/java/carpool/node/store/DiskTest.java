package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.node.daemon.DiskWatchdog;
import carpool.shuffle.protocol.DiskCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  @Test
  void anExecutorsSpillsCountAgainstTheNodesDisk(@TempDir Path folder) throws IOException {
    Disk disk = new Disk("mid1", 20_000, Long.MAX_VALUE, () -> Long.MAX_VALUE);
    disk.enforce();
    Path spill = Files.createDirectories(folder.resolve("a/b")).resolve("spill");

    Files.write(spill, new byte[15_000]);
    disk.measureUnreserved(List.of(folder, folder.resolve("absent")), file -> false);
    assertThatThrownBy(() -> disk.reserve(5_000)).hasMessageContaining("mid1 is full");

    Files.delete(spill);
    disk.measureUnreserved(List.of(folder), file -> false);
    assertThat(disk.freeBytes()).isEqualTo(19_000);
  }

  @Test
  void cachedFilesCountAsFreeAndGoOnlyAsTheirRoomIsNeeded(@TempDir Path folder) throws IOException {
    Disk disk = new Disk("mid1", 20_000, Long.MAX_VALUE, () -> Long.MAX_VALUE);
    Cache cache = new Cache(disk, 6);
    assertThat(disk.freeBytes()).isEqualTo(19_000);

    assertThatThrownBy(() -> disk.reserve(19_001)).hasMessageContaining("mid1 is full");
    disk.reserve(1_000);
    assertThat(cache.files).isEqualTo(6);

    disk.reserve(4_000);
    assertThat(cache.files).isEqualTo(4);

    Files.write(folder.resolve("spill"), new byte[4_000]);
    disk.measureUnreserved(List.of(folder), file -> false);
    assertThat(cache.files).isEqualTo(3);
    assertThat(disk.freeBytes()).isEqualTo(10_000);
  }

  @Test
  void cachedFilesGoWhenOthersFillTheFileSystem() {
    Disk disk = new Disk("mid1", 20_000, 20_000, () -> 2_000);
    Cache cache = new Cache(disk, 2);

    disk.measureUnreserved(List.of(), file -> false);

    assertThat(cache.files).isZero();
  }

  @Test
  void cachedFilesStayOnASmallFileSystemUntilItIsHalfFull() {
    AtomicLong freeBytes = new AtomicLong(900L << 20);
    Disk disk = new Disk("mid1", 8L << 30, 1L << 30, freeBytes::get);
    Cache cache = new Cache(disk, 2);

    disk.measureUnreserved(List.of(), file -> false);
    assertThat(cache.files).isEqualTo(2);

    freeBytes.set(500L << 20);
    disk.measureUnreserved(List.of(), file -> false);
    assertThat(cache.files).isZero();
  }

  private static final class Cache implements DiskCache {
    private static final long FILE_BYTES = 3_000;

    private final Disk disk;
    int files;

    Cache(Disk disk, int files) {
      this.disk = disk;
      this.files = files;
      disk.reserve(files * FILE_BYTES);
      disk.evictFrom(this);
      disk.enforce();
    }

    @Override
    public long evictableBytes() {
      return files * FILE_BYTES;
    }

    @Override
    public boolean evictOldest() {
      if (files == 0) {
        return false;
      }
      files--;
      disk.release(FILE_BYTES);
      return true;
    }
  }

  @Test
  void aDiskThatNeverAnswersIsNoticed() throws InterruptedException {
    CountDownLatch noticed = new CountDownLatch(1);
    try (DiskWatchdog watchdog =
        new DiskWatchdog(1, new CountDownLatch(1)::await, noticed::countDown)) {
      assertThat(noticed.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
