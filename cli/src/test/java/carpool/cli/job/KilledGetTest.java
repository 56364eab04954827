package carpool.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.node.client.OutputList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Has strace kill a process that replaces an output, at each call that changes a folder in turn.
 */
class KilledGetTest {
  private static final Map<String, String> OLD =
      output("old", "part-00000", "part-00001", "w/part-00000", "gone/part-00000");
  private static final Map<String, String> NEW =
      output("new", "part-00000", "part-00002", "w/part-00000");

  /** As regular expressions, since processors differ in which of their variants they have. */
  private static final List<String> CALLS =
      List.of("/^rename(at)?$", "renameat2", "/^unlink(at)?$");

  @TempDir Path dir;

  @BeforeAll
  static void requireStrace() throws IOException, InterruptedException {
    boolean works =
        new ProcessBuilder("sh", "-c", "strace -o /dev/null true").start().waitFor() == 0;
    assumeTrue(works, "strace is missing, or may not trace here");
  }

  public static void main(String[] args) throws IOException {
    publish(Path.of(args[0]), NEW);
  }

  /**
   * A file of the user's lets the folder be exchanged. A subfolder takes the switch of links. The
   * folder of an earlier release has no list of its files.
   */
  @ParameterizedTest
  @CsvSource({"notes, true", "keep/notes, true", "notes, false", "keep/notes, false"})
  void theFolderAlwaysHasOneWholeOutputAndTheNextGetTidiesUp(String usersFile, boolean isListed)
      throws Exception {
    Map<String, String> old = new TreeMap<>(OLD);
    if (!isListed) {
      old.remove("gone/part-00000.parquet");
    }
    List<Map<String, String>> seen = new ArrayList<>();
    for (int call = 0; call < CALLS.size(); call++) {
      boolean wasKilled = true;
      for (int nth = 1; wasKilled; nth++) {
        Path out = dir.resolve(call + "-" + nth).resolve("out");
        if (isListed) {
          publish(out, old);
        } else {
          write(out, old);
        }
        write(out, Map.of(usersFile, "mine"));
        String kill = "--inject=%s:signal=KILL:when=%d".formatted(CALLS.get(call), nth);
        wasKilled = traced(out, "--trace=" + CALLS.get(call), kill) != 0;
        assertThat(parts(out)).as(kill).isIn(old, NEW);
        seen.add(parts(out));

        publish(out, NEW);
        assertThat(parts(out)).isEqualTo(NEW);
        assertThat(out.resolve(usersFile)).hasContent("mine");
        assertThat(visible(out)).noneMatch(Files::isSymbolicLink);
        assertThat(out.resolve("gone")).doesNotExist();
        assertThat(out.resolve(".carpool-switch")).doesNotExist();
        assertThat(nth).as("it never ran to its end").isLessThan(50);
      }
    }
    assertThat(seen).contains(old, NEW);
  }

  /** This is why the cases without a list above have no such subfolder: nothing would be done. */
  @Test
  void withoutAListASubfolderOfPartsThatTheNewOutputLacksIsRefusedAndNothingChanges()
      throws IOException {
    Path out = dir.resolve("out");
    write(out, OLD);

    assertThatThrownBy(() -> publish(out, NEW)).hasMessageContaining("gone/part-00000.parquet");
    assertThat(parts(out)).isEqualTo(OLD);
  }

  @Test
  void everyFileAndFolderIsSyncedBeforeTheRenameAndItsParentAfter() throws Exception {
    assertThat(traced(dir.resolve("out"), "--trace=fsync,/^rename", "--decode-fds=path")).isZero();
    String calls = Files.readString(dir.resolve("trace"));
    int rename = calls.indexOf(dir.resolve("out") + "\"");
    assertThat(calls.substring(0, rename))
        .contains(
            "/part-00000.parquet>",
            "/part-00002.parquet>",
            "/w/part-00000.parquet>",
            "/w>",
            "/new>");
    assertThat(calls.substring(rename)).contains("<" + dir + ">");
  }

  /** Each file has its own content, which names Carpool as a Parquet footer would. */
  private static Map<String, String> output(String age, String... parts) {
    Map<String, String> files = new TreeMap<>();
    for (String part : parts) {
      files.put(part + ".parquet", String.join(" ", age, part, OutputList.PARQUET_WRITER));
    }
    return files;
  }

  private int traced(Path out, String... options) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("strace", "-f", "-o", dir + "/trace"));
    command.addAll(List.of(options));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Djna.tmpdir=" + dir));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(getClass().getName(), out.toString()));
    return new ProcessBuilder(command).redirectErrorStream(true).start().waitFor();
  }

  private static void publish(Path out, Map<String, String> files) throws IOException {
    try (var folder = new OutputFolder(out)) {
      write(folder.draft(), files);
      folder.publish();
    }
  }

  private static void write(Path folder, Map<String, String> files) throws IOException {
    for (var file : new TreeMap<>(files).entrySet()) {
      Files.createDirectories(folder.resolve(file.getKey()).getParent());
      Files.writeString(folder.resolve(file.getKey()), file.getValue());
    }
  }

  /** Those that a reader can open. */
  private static Map<String, String> parts(Path out) throws IOException {
    Map<String, String> parts = new TreeMap<>();
    for (Path file : visible(out)) {
      if (file.getFileName().toString().startsWith("part-") && Files.exists(file)) {
        parts.put(out.relativize(file).toString(), Files.readString(file));
      }
    }
    return parts;
  }

  private static List<Path> visible(Path out) throws IOException {
    try (Stream<Path> tree = Files.walk(out)) {
      return tree.filter(path -> !out.relativize(path).toString().startsWith(".")).toList();
    }
  }
}
