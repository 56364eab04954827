package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import carpool.system.harness.FileTree;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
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

/**
 * P3 for temporary files. Each job damages a file of its own once, between its writing and its
 * reading, so no test depends on timing. A kind of file that is not listed here fails the tests.
 */
class DamagedScratchTest {
  /** What an executor keeps in its scratch folder, and which test damages that. */
  private static final Map<String, String> KINDS =
      Map.of(
          "script\\d+/(lines|work/.*)", "this one",
          "script\\d+/ended", "none: it is empty",
          "application\\d+/.*", "this one",
          ".*/python-spill-.*|.*/python/\\d+/objects/\\d+", "this one",
          "blockmgr-.*/(temp_local|temp_shuffle|broadcast)_.*|.*/buffer\\d+", "ScratchFilesTest",
          "part\\d+\\.parquet", "ScratchFilesTest",
          "[^/]*\\.so(\\.lck)?", "none: these are native libraries, and hold no data");

  private final TestPool pool = new TestPool("damaged-scratch");
  private final FileTree marks = pool.folder().resolve("marks");
  private final Path rates = pool.folder().write("rates.txt", "4".repeat(1000));

  @BeforeAll
  void start() throws Exception {
    Files.createDirectory(marks.root());
    pool.up("--nodes", "0,3,0");
    pool.load(pool.oracle().makeTable("numbers", "SELECT i FROM range(10) t(i)"), 2);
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
        1);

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
    Path script = Path.of("src/test/resources/programs/damaged.py").toAbsolutePath();

    Outcome program = run("run", "--files", rates, script, "--", marks.root());

    assertThat(program.out().lines())
        .containsExactly(
            "broadcast 4000 4000",
            "shipped_file 4000 4000",
            "sorted_run 4000 4000",
            "large_group 4000 4000",
            "own_broadcast True True");
  }

  private Outcome run(Object... command) {
    List<FileTree> folders =
        pool.nodes().stream().map(node -> node.folder().resolve("scratch/executor")).toList();
    Set<String> seen = new TreeSet<>();
    var outcome = new AtomicReference<Outcome>();
    Meanwhile.during(
        () -> outcome.set(pool.carpool(command).succeeds()),
        () -> {
          for (FileTree folder : folders) {
            folder.files().forEach(file -> seen.add(folder.root().relativize(file).toString()));
          }
        });

    assertThat(seen)
        .filteredOn(name -> KINDS.keySet().stream().noneMatch(name::matches))
        .as("files of a kind that no test damages")
        .isEmpty();
    return outcome.get();
  }
}
