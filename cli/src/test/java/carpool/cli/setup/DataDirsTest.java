package carpool.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirsTest {
  @TempDir Path dir;

  @Test
  void aNodeHasItsOwnFoldersOrOnesOfItsNameInThoseOfItsClass() throws IOException {
    pool("'/x', 'y'").write(dir);
    PoolSpec pool = PoolSpec.read(dir);

    assertThat(pool.node("big1").dataDirs()).containsExactly("/d1/big1", "/d2/big1");
    assertThat(pool.node("own").dataDirs()).containsExactly("/x", dir + "/y");
    assertThat(pool.node("plain1").dataFolders()).containsExactly(pool.node("plain1").ownFolder());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '/x', '/x/'        | overlaps another of its folders
          '/x', '/x/scratch' | overlaps another of its folders
          '/d1/big1'         | overlaps a folder of
          'nodes/plain1'     | overlaps a folder of plain1
          'secret'           | its own files in secret/
          'metastore/disk'   | its own files in metastore/
          '/x,/y'            | without a comma
          ''                 | cannot be a data folder
          """)
  void foldersThatCannotWorkAreRefused(String dirs, String message) {
    assertThatThrownBy(() -> pool(dirs)).hasMessageContaining(message);
  }

  @Test
  void aLinkDoesNotLeadIntoThePoolsSecret() throws IOException {
    Files.createSymbolicLink(dir.resolve("disk"), Files.createDirectories(dir.resolve("secret")));

    assertThatThrownBy(() -> pool("'disk/data'")).hasMessageContaining("secret/");
    assertThatThrownBy(() -> replace("own", List.of("disk/data"))).hasMessageContaining("secret/");
  }

  /** Its disk may hang. Following this link would show as a refusal. */
  @Test
  void aFolderThatThePoolHasIsNotRead() throws IOException {
    PoolSpec pool = pool("'disk/data'");
    Files.createSymbolicLink(dir.resolve("disk"), Files.createDirectories(dir.resolve("secret")));

    assertThat(DataDirRules.resolve(dir, "disk/data")).isEqualTo(dir + "/disk/data");
    assertThat(request("'disk/data'").nodeWithOtherDataDirs(pool, dir)).isEmpty();
  }

  @Test
  void aChangedFileIsNotIgnored() throws IOException {
    assertThat(request("'/y', '/x'").nodeWithOtherDataDirs(pool("'/x', '/y'"), dir)).isEmpty();
    assertThat(request("'/x', '/y'").nodeWithOtherDataDirs(pool("'/x'"), dir)).contains("own");
  }

  @Test
  void aReplacementFollowsItsClassAndOtherFoldersAreNotGuessed() throws IOException {
    assertThat(replace("big1", null).dataDirs()).containsExactly("/d1/new", "/d2/new");
    assertThat(replace("own", List.of("/z")).dataDirs()).containsExactly("/z");
    assertThatThrownBy(() -> replace("own", null)).hasMessageContaining("--data-dir");
  }

  private NodeSpec replace(String old, List<String> dirs) throws IOException {
    PoolSpec pool = pool("'/x'");
    return new NewNode("new", null, null, null, null, null, null, null, null, null, dirs, null)
        .toSpec(pool, Optional.of(pool.node(old)), dir);
  }

  private PoolSpec pool(String dirs) throws IOException {
    return request(dirs).toSpec(dir, new Random(1));
  }

  private PoolRequest request(String dirs) throws IOException {
    String toml =
        """
        classes.big = { count = 1, cores = 1, data_dirs = ['/d1', '/d2'] }
        classes.plain = { count = 1, cores = 1 }
        nodes = [{ name = 'own', class = 'big', data_dirs = [%s] }]
        """;
    return PoolFile.read(Files.writeString(dir.resolve("pool.toml"), toml.formatted(dirs)));
  }
}
