package carpool.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.cli.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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

  @Test
  void aLinkedSubfolderIsRefusedAndNothingChanges() throws IOException {
    Path elsewhere = Files.createDirectory(dir.resolve("elsewhere"));
    Path precious = Files.writeString(elsewhere.resolve("part-9"), "precious");
    Path out = Files.createDirectory(dir.resolve("out"));
    Path earlier = Files.writeString(out.resolve("part-0"), "whole");
    Files.createSymbolicLink(out.resolve("second"), elsewhere);
    try (var folder = new OutputFolder(out)) {
      Files.writeString(
          Files.createDirectory(folder.draft().resolve("second")).resolve("part-0"), "");
      assertThatThrownBy(folder::publish).hasMessageContaining("second is a link");
    }
    assertThat(Folders.list(elsewhere)).containsExactly(precious);
    assertThat(earlier).hasContent("whole");
  }

  @Test
  void aReplacedFolderKeepsItsPermissionsAndALinkedPartsFileIsSpared() throws IOException {
    Path out = Files.createDirectory(dir.resolve("out"));
    Files.setPosixFilePermissions(out, PosixFilePermissions.fromString("rwxr-x---"));
    Path precious = Files.writeString(dir.resolve("precious"), "precious");
    Files.createSymbolicLink(out.resolve("part-0"), precious);
    Path named = Files.createSymbolicLink(dir.resolve("latest"), out);
    try (var folder = new OutputFolder(named)) {
      Files.writeString(folder.draft().resolve("part-0"), "new");
      folder.publish();
    }
    assertThat(out.resolve("part-0")).hasContent("new");
    assertThat(precious).hasContent("precious");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(out)))
        .isEqualTo("rwxr-x---");
    assertThat(Folders.list(dir)).containsExactly(named, out, precious);
  }
}
