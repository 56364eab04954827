package carpool.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.cli.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFolderTest {
  @TempDir Path dir;

  @Test
  void anAbandonedDraftLeavesNothing() throws IOException {
    try (var folder = new OutputFolder(dir.resolve("deep/out"))) {
      Files.writeString(folder.draft().resolve("part-0"), "half");
    }

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void anAbandonedDraftLeavesEarlierPartsAlone() throws IOException {
    Path earlier = Files.writeString(dir.resolve("part-0"), "whole");

    try (var folder = new OutputFolder(dir)) {
      Files.writeString(folder.draft().resolve("part-0"), "half");
    }

    assertThat(Folders.list(dir)).containsExactly(earlier);
    assertThat(earlier).hasContent("whole");
  }

  @Test
  void publishingMakesMissingParents() throws IOException {
    try (var folder = new OutputFolder(dir.resolve("deep/out"))) {
      Files.writeString(folder.draft().resolve("part-0"), "whole");
      folder.publish();
    }

    assertThat(dir.resolve("deep/out/part-0")).hasContent("whole");
    assertThat(Folders.list(dir)).hasSize(1);
  }
}
