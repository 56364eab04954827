package carpool.system;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Jars;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P3 for the files under a node's folder. Each is damaged once, between its writing and its
 * reading, so no test depends on timing. A kind of file that is not listed here fails the tests.
 */
@InjectsFaults
class DamagedScratchTest {
  private static final String EXECUTOR = "scratch/executor/";
  private static final String DRIVER = "scratch/driver/";
  private static final String PROGRAM = "scratch/applications/application\\d+/";
  private static final String ANY_PROCESS = "(" + EXECUTOR + "|" + DRIVER + "|" + PROGRAM + ")";
  private static final String STAGE = "stages/\\p{XDigit}{32}/";
  private static final String SPARK = PROGRAM + "spark-[^/]*/";
  private static final String HERE = "this one";

  /** What a node keeps in its folder, and which test damages that. */
  private static final Map<String, String> KINDS =
      Map.ofEntries(
          entry("blobs/\\p{XDigit}{32}", HERE),
          entry(STAGE + "map-\\d+-\\p{XDigit}+", HERE + ", and WorkerFuzzTest for its index"),
          entry(STAGE + "inbox", HERE),
          entry(STAGE + "verified", "WorkerFuzzTest, since only a restarted daemon reads it"),
          entry(
              "stages/incoming/\\p{XDigit}+", "WorkerFuzzTest, as the map output that it becomes"),
          entry("stages/incoming/\\p{XDigit}+\\.spill", "ShuffleWorkerTest"),
          entry("scratch/(part-[^/]*|\\.draft-\\d+)", "StoreTest"),
          entry("receipts/\\p{XDigit}{32}", "ReceiptsTest"),
          entry("zookeeper/.*", "KeeperTest"),
          entry("identity(\\.new)?", "NodeFolderTest"),
          entry("daemon\\.lock|disk-probe|logs/[^/]*", "none: no job reads them"),
          entry(ANY_PROCESS + "[^/]*\\.so(\\.lck)?", "none: these are native libraries"),
          entry(
              ANY_PROCESS + "blockmgr-.*/(temp_local|temp_shuffle|broadcast)_.*",
              "ScratchFilesTest"),
          entry(EXECUTOR + "(.*/buffer\\d+|part\\d+\\.parquet)", "ScratchFilesTest"),
          entry(EXECUTOR + "runs-[^/]*/\\d+", "DivisionTest"),
          entry("stages/(runs/\\p{XDigit}{32}/|incoming/run-)[-\\p{XDigit}]+", "KeptRunsTest"),
          entry(EXECUTOR + "script\\d+/(lines|work/.*)", HERE),
          entry(EXECUTOR + "script\\d+/ended", "none: it is empty"),
          entry(EXECUTOR + "application\\d+/.*", HERE),
          entry(EXECUTOR + "(.*/python-spill-.*|.*/python/\\d+/objects/\\d+)", HERE),
          entry(DRIVER + "(printed\\d+|local-data\\d+\\.tmp)", "ProgramFilesTest"),
          entry(PROGRAM + "(arguments\\d+|application\\d+/.*)", HERE),
          entry("scratch/applications/message\\d+", "ProgramSupervisorTest"),
          entry(PROGRAM + "shipped\\d+", "ProgramFilesTest"),
          entry(PROGRAM + "written\\d+/.*", "ScratchFilesTest"),
          entry(PROGRAM + "lease\\d+", "none: it holds a time, and is rewritten every few seconds"),
          entry(SPARK + "pyspark-[^/]*/tmp[^/]*", HERE),
          entry(SPARK + "userFiles-.*", "StockProgramsTest"));

  private final TestPool pool = new TestPool("damaged-scratch");
  private final FileTree marks = pool.folder().resolve("marks");
  private final Path rates = pool.folder().write("rates.txt", "4".repeat(1000));

  @BeforeAll
  void start() throws Exception {
    Files.createDirectory(marks.root());
    pool.up("--nodes", "0,3,0");
    pool.load(pool.oracle().makeTable("numbers", "SELECT i FROM range(10) t(i)"), 2);
    String pairs = "SELECT i, md5(i::VARCHAR) AS s FROM range(100000) t(i)";
    pool.load(pool.oracle().makeTable("pairs", pairs), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @ParameterizedTest
  @CsvSource({
    "flipped_lines, ../lines, printf 5 | dd of=$f bs=1 seek=5000 conv=notrunc status=none",
    "cut_lines, ../lines, truncate -s 5000 $f",
    "flipped_file, rates.txt, printf 5 | dd of=$f bs=1 seek=500 conv=notrunc status=none",
    "cut_file, rates.txt, truncate -s 500 $f"
  })
  void aStreamingJobGivesTheRightLines(String job, String file, String damage) {
    Path mark = marks.root().resolve(job);
    String reducer =
        """
        cat >/dev/null; yes 4444444 | head -n 30000
        while [ "$(cat ../lines | wc -c)" -lt 100000 ]; do sleep 0.01; done
        f=%s; if mkdir %s 2>/dev/null; then %s; fi
        cat rates.txt"""
            .formatted(file, mark, damage);

    run(
            "stream",
            job,
            "--input",
            "numbers",
            "--files",
            rates,
            "--mapper",
            "cat",
            "--reducer",
            reducer,
            "--reducers",
            1)
        .succeeds();

    assertThat(mark).exists();
    List<Path> parts =
        pool.get(job).files().stream()
            .filter(part -> part.getFileName().toString().startsWith("part-"))
            .toList();
    assertThat(parts).hasSize(1);
    assertThat(contentOf(parts.get(0).toFile()))
        .isEqualTo("4444444\n".repeat(30000) + "4".repeat(1000) + "\n");
  }

  @Test
  void aProgramGivesTheRightAnswersOrIsToldWhyNot() {
    Object[] nodes = pool.nodes().stream().map(node -> node.folder().root()).toArray();

    Outcome program =
        run("run", "--files", rates, program("damaged.py"), "--", marks.root(), nodes).succeeds();

    assertThat(program.out().lines())
        .containsExactly(
            "broadcast 4000 4000",
            "shipped_file 4000 4000",
            "sorted_run 4000 4000",
            "large_group 4000 4000",
            "own_broadcast True True",
            "own_collection True True",
            "map_output 199990000 199990000",
            "inbox 199990000 199990000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "cut"})
  void anSqlJobGivesTheRightRowsFromDamagedChunks(String how) throws IOException {
    String sql =
        """
        SELECT a.i % 100 AS k, count(*) AS n, max(b.s) AS s
        FROM pairs a JOIN pairs b ON a.i = b.i + 1 GROUP BY 1 ORDER BY 1""";
    List<Path> blobs = pool.nodes().get(0).folder().resolve("blobs").files();
    assertThat(blobs).isNotEmpty();
    for (Path blob : blobs) {
      if (how.equals("flip")) {
        FileTree.flipBit(blob);
      } else {
        try (var file = FileChannel.open(blob, StandardOpenOption.WRITE)) {
          file.truncate(file.size() / 2);
        } catch (NoSuchFileException collected) {
          // An earlier job's file.
        }
      }
    }

    run("run", "--again", "--coding", 2, pool.job("joined", sql)).succeeds();

    pool.oracle().assertAnswers(pool.get("joined"), sql);
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "cut"})
  void aProgramWritesNothingThatItReadFromItsOwnDamagedFile(String how) {
    run("run", "--files", rates, program("damaged_rates.py"), "--", how)
        .failsSaying("rates.txt is not as it was shipped");

    assertThat(pool.tables()).contains("before_" + how).doesNotContain("after_" + how);
  }

  @Test
  void aJarThatExitsByItselfDoesNotCompleteWithADamagedFile() {
    Path jar = Jars.build(program("DamagedRates.java"), pool.folder());

    run("run", "--files", rates, jar).failsSaying("rates.txt is not as it was shipped");
  }

  @ParameterizedTest
  @CsvSource({
    "flipped, printf 5 | dd of=$4 bs=1 seek=2 conv=notrunc status=none",
    "cut, truncate -s 5 $4"
  })
  void aScriptDoesNotRunWithDamagedArguments(String job, String damage) {
    String wrapper =
        """
        #!/bin/sh
        case $4 in */arguments*) %s;; esac
        exec '%s' "$@"
        """
            .formatted(damage, Python.COMMAND);
    Path python = pool.folder().write(job + "-python", wrapper);
    assertThat(python.toFile().setExecutable(true)).isTrue();
    Path script = pool.folder().write(job + ".py", "import sys\nprint(sys.argv[1:])\n");

    run("run", "--python", python, script, "--", 4444, 4444).failsSaying("arguments have changed");
  }

  private static Path program(String name) {
    return Path.of("src/test/resources/programs", name).toAbsolutePath();
  }

  /** Fails if a file of an unknown kind appears meanwhile. */
  private Outcome run(Object... command) {
    List<FileTree> folders = pool.nodes().stream().map(TestNode::folder).toList();
    Set<String> seen = new TreeSet<>();
    var outcome = new AtomicReference<Outcome>();
    Meanwhile.during(
        () -> outcome.set(pool.carpool(command)),
        () -> {
          for (FileTree folder : folders) {
            folder.files().forEach(file -> seen.add(folder.root().relativize(file).toString()));
          }
        });

    assertThat(seen)
        // A download counts as the file that it becomes.
        .map(name -> name.replaceFirst("/\\.([^/]*)\\.partial$", "/$1"))
        .filteredOn(name -> KINDS.keySet().stream().noneMatch(name::matches))
        .as("files of a kind that no test damages")
        .isEmpty();
    return outcome.get();
  }
}
