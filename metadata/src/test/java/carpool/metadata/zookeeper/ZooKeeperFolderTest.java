package carpool.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ZooKeeperFolderTest {
  @TempDir Path dir;
  private ZooKeeperFolder folder;
  private Path files;

  @BeforeEach
  void makeFiles() throws IOException {
    folder =
        new ZooKeeperFolder(
            new NodeSpec(0, "n0", "mid", 0, "host", "127.0.0.1", 1, 2, 0, 0, dir.toString()));
    files = Files.createDirectories(folder.data().resolve("version-2"));
    for (int zxid = 0; zxid < 14; zxid++) {
      Files.createFile(files.resolve("log." + zxid));
    }
  }

  @Test
  void noSyncOfAFileOrFolderWaitsForAnother() throws IOException {
    Phaser allHaveBegun = new Phaser(14 + 4);
    Set<Path> synced = ConcurrentHashMap.newKeySet();

    folder.sync(
        path -> {
          allHaveBegun.arriveAndAwaitAdvance();
          synced.add(path);
        });

    try (Stream<Path> all = Files.walk(dir)) {
      assertThat(synced).containsExactlyInAnyOrderElementsOf(all.toList());
    }
  }

  @Test
  void onlyAFileThatHasGoneMayFailItsSync() throws IOException {
    Path log = files.resolve("log.3");
    folder.sync(failing(log, new NoSuchFileException("purged")));

    IOException broken = new IOException("the disk is broken");
    assertThatThrownBy(() -> folder.sync(failing(log, broken))).isSameAs(broken);
    assertThatThrownBy(() -> folder.sync(failing(files, new NoSuchFileException("gone"))))
        .isInstanceOf(NoSuchFileException.class);
  }

  private static ZooKeeperFolder.Syncer failing(Path one, IOException failure) {
    return path -> {
      if (path.equals(one)) {
        throw failure;
      }
    };
  }
}
