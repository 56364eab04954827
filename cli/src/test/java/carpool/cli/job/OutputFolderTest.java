package carpool.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.cli.host.Folders;
import carpool.metadata.common.UserError;
import carpool.node.client.OutputList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputFolderTest {
  @TempDir Path dir;

  @Test
  void anAbandonedDraftLeavesNothing() throws IOException {
    try (var folder = new OutputFolder(dir.resolve("deep/out"))) {
      Files.writeString(folder.draft().resolve("part-00000"), "half");
    }

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void anAbandonedDraftLeavesEarlierPartsAlone() throws IOException {
    Path earlier = Files.writeString(dir.resolve("part-00000"), "whole");

    try (var folder = new OutputFolder(dir)) {
      Files.writeString(folder.draft().resolve("part-00000"), "half");
    }

    assertThat(Folders.list(dir)).containsExactly(earlier);
    assertThat(earlier).hasContent("whole");
  }

  @Test
  void publishingMakesMissingParents() throws IOException {
    try (var folder = new OutputFolder(dir.resolve("deep/out"))) {
      Files.writeString(folder.draft().resolve("part-00000"), "whole");
      folder.publish();
    }

    assertThat(dir.resolve("deep/out/part-00000")).hasContent("whole");
    assertThat(Folders.list(dir)).hasSize(1);
  }

  @Test
  void aLinkedSubfolderIsRefusedAndNothingChanges() throws IOException {
    Path elsewhere = Files.createDirectory(dir.resolve("elsewhere"));
    Path precious = Files.writeString(elsewhere.resolve("part-00009"), "precious");
    Path out = Files.createDirectory(dir.resolve("out"));
    Path earlier = Files.writeString(out.resolve("part-00000"), "whole");
    Files.createSymbolicLink(out.resolve("second"), elsewhere);
    try (var folder = new OutputFolder(out)) {
      Files.writeString(
          Files.createDirectory(folder.draft().resolve("second")).resolve("part-00000"), "");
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
    get(out, "part-00000");
    Files.delete(out.resolve("part-00000"));
    Files.createSymbolicLink(out.resolve("part-00000"), precious);
    Path named = Files.createSymbolicLink(dir.resolve("latest"), out);
    try (var folder = new OutputFolder(named)) {
      Files.writeString(folder.draft().resolve("part-00000"), "new");
      folder.publish();
    }
    assertThat(out.resolve("part-00000")).hasContent("new");
    assertThat(precious).hasContent("precious");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(out)))
        .isEqualTo("rwxr-x---");
    assertThat(Folders.list(dir)).containsExactly(named, out, precious);
  }

  /** A file of the user's lets the folder be exchanged. A subfolder takes the switch of links. */
  @ParameterizedTest
  @ValueSource(strings = {"part-numbers.xlsx", "part-time/drivers.csv", "rejects/why.txt"})
  void anEarlierOutputGoesWithItsFoldersAndChecksumsAndNothingElseDoes(String usersFile)
      throws IOException {
    Path out = dir.resolve("out");
    write(out, usersFile);
    get(out, "invoices/part-00000.parquet", "rejects/part-00000.parquet", "_stdout");
    write(out, "invoices/.part-00000.parquet.crc", "rejects/.part-00000.parquet.crc");

    get(out, "invoices/part-00000.parquet");
    assertThat(filesIn(out)).containsExactlyInAnyOrder("invoices/part-00000.parquet", usersFile);
    assertThat(Files.exists(out.resolve("rejects"))).isEqualTo(usersFile.startsWith("rejects"));

    get(out, "part-00000.parquet");
    assertThat(filesIn(out)).containsExactlyInAnyOrder("part-00000.parquet", usersFile);
    assertThat(out.resolve("invoices")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"notes", "keep/notes"})
  void withoutAListOnlyExactNamesAndTheirChecksumsAreReplaced(String usersFile) throws IOException {
    Path out = dir.resolve("out");
    write(out, "_SUCCESS", "._SUCCESS.crc", ".notes.crc", usersFile);
    for (String part : List.of("part-00000.parquet", "part-00001.parquet")) {
      Files.writeString(out.resolve(part), "rows".repeat(50_000) + OutputList.PARQUET_WRITER);
      write(out, "." + part + ".crc");
    }

    get(out, "part-00000.parquet", "_SUCCESS");

    assertThat(filesIn(out))
        .containsExactlyInAnyOrder("part-00000.parquet", "_SUCCESS", ".notes.crc", usersFile);
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-00000", "part-00007", "part-00000.parquet", "part-00007.parquet"})
  void withoutAListAPartThatAnotherToolMayHaveWrittenIsRefused(String file) throws IOException {
    Path out = dir.resolve("out");
    write(out, file);

    for (String part : List.of("part-00000", "part-00000.parquet")) {
      assertThatThrownBy(() -> get(out, part)).hasMessageContaining(file);
    }

    assertThat(filesIn(out)).containsExactly(file);
    assertThat(out.resolve(file)).hasContent(file);
  }

  @Test
  void aLinkThatWouldPassForAPartIsCalledALink() throws IOException {
    Path out = Files.createDirectories(dir.resolve("out"));
    write(dir, "precious");
    Path link =
        Files.createSymbolicLink(out.resolve("part-00000.parquet"), dir.resolve("precious"));

    assertThatThrownBy(() -> get(out, "part-00000.parquet"))
        .hasMessageContaining("the link " + link);
    assertThat(link).isSymbolicLink().hasContent("precious");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-00000-1f.snappy.parquet",
        "part-r-00000",
        "part-00000",
        "rejects/part-00000.parquet"
      })
  void whatLooksLikeAnOutputButMayBeTheUsersIsRefused(String file) throws IOException {
    Path out = dir.resolve("out");
    write(out, file);

    assertThatThrownBy(() -> get(out, "part-00000.parquet")).hasMessageContaining(file);

    assertThat(filesIn(out)).containsExactly(file);
  }

  @Test
  void aPartThatTheListLacksIsRefusedAndAnotherOutputInASubfolderStays() throws IOException {
    Path out = dir.resolve("out");
    get(out.resolve("other"), "part-00000.parquet");
    get(out, "part-00000.parquet");
    write(out, "part-00001.parquet");

    assertThatThrownBy(() -> get(out, "part-00001.parquet")).hasMessageContaining("in the way");
    assertThatThrownBy(() -> get(out, "part-00000.parquet")).hasMessageContaining("part-00001");
    assertThatThrownBy(() -> get(out, "other/part-00000.parquet")).isInstanceOf(UserError.class);

    assertThat(filesIn(out))
        .containsExactly("other/part-00000.parquet", "part-00000.parquet", "part-00001.parquet");
  }

  private static void get(Path out, String... files) throws IOException {
    try (var folder = new OutputFolder(out)) {
      write(folder.draft(), files);
      folder.publish();
    }
  }

  private static void write(Path folder, String... files) throws IOException {
    for (String file : files) {
      Files.createDirectories(folder.resolve(file).getParent());
      Files.writeString(folder.resolve(file), file);
    }
  }

  private static List<String> filesIn(Path folder) throws IOException {
    try (Stream<Path> tree = Files.walk(folder)) {
      return tree.filter(path -> !Files.isDirectory(path) && !path.endsWith(".carpool-files"))
          .map(path -> folder.relativize(path).toString())
          .sorted()
          .toList();
    }
  }
}
