package carpool.metadata.zookeeper;

import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.LocalKeepers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A test cannot cut the power, but the JVM's flight recorder says which files were synced. */
class PowerLossTest {
  @Test
  void everyFileOfAKeeperIsSyncedBeforeAWriteIsConfirmed(@TempDir Path dir) throws IOException {
    Path events = dir.resolve("syncs.jfr");
    try (var recording = new Recording();
        var keepers = new LocalKeepers(dir, 1)) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      keepers.startAll().connect().catalog().commit(table("confirmed", 5));
      recording.dump(events);

      List<String> synced =
          RecordingFile.readAllEvents(events).stream().map(e -> e.getString("path")).toList();
      try (Stream<Path> files = Files.walk(keepers.spec.node(0).zooKeeper())) {
        assertThat(files.map(Path::toString))
            .anyMatch(file -> file.contains("snapshot."))
            .isSubsetOf(synced);
      }
    }
  }
}
