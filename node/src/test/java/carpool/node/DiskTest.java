package carpool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  @Test
  void anExecutorsSpillsCountAgainstTheNodesDisk(@TempDir Path folder) throws IOException {
    Disk disk = new Disk("mid1", 20_000, () -> Long.MAX_VALUE);
    disk.enforce();
    Path spill = Files.createDirectories(folder.resolve("a/b")).resolve("spill");

    Files.write(spill, new byte[15_000]);
    disk.measureUnreserved(List.of(folder, folder.resolve("absent")));
    assertThatThrownBy(() -> disk.reserve(5_000)).hasMessageContaining("mid1 is full");

    Files.delete(spill);
    disk.measureUnreserved(List.of(folder));
    assertThat(disk.freeBytes()).isEqualTo(19_000);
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
