package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Hdfs;
import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tasks save to a path, and the pool keeps copies only if that could be lost with a node. */
class DirectSavesTest {
  private static final Path PROGRAM =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/direct_saves.py");
  private static final String ROWS =
      "SELECT range AS id, 'a:' || range % 3 AS depot, md5(range::TEXT) AS label FROM range(3000)";

  private TestPool pool;
  private FileTree durable;

  @BeforeAll
  void start() throws IOException {
    pool = new TestPool("direct-saves");
    durable = pool.folder().resolve("lake");
    Files.createDirectories(durable.root());
    pool.export("CARPOOL_DURABLE_PATHS", "/no/such/folder:" + durable.root());
    pool.carpool("up", "--nodes", "3,0,0").succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void theOutputIsTheSavedFilesAndTheReferenceMakesThemAgain() throws IOException {
    FileTree saved = durable.resolve("formats");

    Outcome run = run("formats", "formats", saved.root()).succeeds();

    assertThat(run.err()).contains("lacks the save 'twice'");
    assertThat(pool.report().figure("output_copy_bytes")).isZero();
    FileTree output = pool.get("formats");
    assertThat(contentsOfParts(output)).hasSizeGreaterThan(12).isEqualTo(contentsOfParts(saved));
    output.assertIdenticalTo(pool.reference("formats"));
    pool.oracle()
        .assertAnswers(
            output.resolve("depots/depot=a%3A1"),
            "SELECT rowid, id FROM output",
            "SELECT range, 2998 - 3 * range FROM range(1000)");
    pool.oracle()
        .assertAnswers(
            output.resolve("unnamed/depot=__HIVE_DEFAULT_PARTITION__/bay=1"),
            "SELECT id FROM output",
            "SELECT * FROM range(1, 3000, 2)");
    Path json = partsIn(saved.resolve("json")).get(0);
    Files.writeString(json, Files.readString(json).replace("a:1", "a:9"));
    Files.delete(json.resolveSibling("." + json.getFileName() + ".crc"));
    pool.carpool("get", "formats", output.root()).failsSaying(json.toString(), "changed");
    assertThat(partsIn(output.resolve("json"))).hasSize(4);
  }

  @Test
  void aLostTaskIsRunAgainAndAKilledProgramHasNotWritten() {
    FileTree lost = durable.resolve("lost");
    FileTree killed = durable.resolve("killed");

    run("lost", "lost-task", lost.root()).succeeds();
    assertThat(run("killed", "killed", killed.root()).status()).isOne();
    assertThat(killed.root()).doesNotExist();
    run("killed", "killed", killed.root()).succeeds();

    assertThat(durable.root().resolve("lost.struck")).exists();
    for (FileTree saved : List.of(lost, killed)) {
      assertThat(partsIn(saved)).hasSize(4);
      pool.oracle().assertAnswers(saved, ROWS);
    }
  }

  @Test
  void thePoolKeepsWhatIsSavedToAnyOtherFolder() throws IOException {
    FileTree elsewhere = pool.folder().resolve("lake-of-one-disk");
    Files.createDirectories(elsewhere.root());
    Path link = Files.createSymbolicLink(durable.root().resolve("link"), elsewhere.root());

    run("elsewhere", "one", link.resolve("rows")).succeeds();

    pool.oracle().assertAnswers(elsewhere.resolve("rows"), ROWS);
    elsewhere.delete();
    pool.oracle().assertAnswers(pool.get("elsewhere"), ROWS);
  }

  @Test
  void thePoolKeepsTheRowsThatAnotherJobNeeds() {
    String saver =
        "jobs.saver = { file = '%s', args = ['one', '%s'] }\n"
            .formatted(PROGRAM, durable.root().resolve("needed"));
    String reader = "jobs.reader = { sql = 'SELECT * FROM saver', needs = ['saver'] }\n";

    pool.carpool("run", pool.folder().write("needs.toml", saver + reader)).succeeds();
    pool.oracle().assertAnswers(pool.get("reader"), ROWS);

    Path night = pool.folder().write("grows.toml", saver.replace("/needed", "/unneeded"));
    pool.carpool("run", "--run-id", "grows", night).succeeds();
    pool.folder().write("grows.toml", saver.replace("/needed", "/unneeded") + reader);
    pool.carpool("run", "--run-id", "grows", night).failsSaying("kept no copy of its rows");
  }

  @Test
  void aSaveThatThePoolCopiesMayHaveTwoColumnsOfOneName() {
    FileTree saved = pool.folder().resolve("one-name");
    String night =
        """
        jobs.twice = { file = '%s', args = ['one-name-twice', '%s'] }
        jobs.both = { sql = 'SELECT id, id_2 FROM twice', needs = ['twice'] }
        """;

    pool.carpool("run", pool.folder().write("twice.toml", night.formatted(PROGRAM, saved.root())))
        .succeeds();

    assertThat(partsIn(saved).get(0)).content().hasLineCount(3000).contains("\n7,14\n");
    pool.oracle()
        .assertAnswers(pool.get("both"), "SELECT range AS id, 2 * range AS id_2 FROM range(3000)");
  }

  @Test
  void aSaveMayHaveTheNameOfThePrintedText() {
    run("named", "reserved-names", durable.resolve("named").root()).succeeds();

    FileTree output = pool.get("named");
    assertThat(output.root().resolve("_stdout")).hasContent("saved");
    pool.oracle().assertAnswers(output.resolve("_stdout.2"), ROWS);
    pool.oracle().assertAnswers(output.resolve("_SUCCESS.2"), ROWS);
  }

  @Test
  void hdfsIsTrustedOnlyWithTwoReplicas() throws IOException {
    try (var hdfs = new Hdfs(pool.folder().resolve("hdfs"), 2)) {
      String root = "hdfs://" + hdfs.address();

      run("two", "one", root + "/two", "--conf=spark.hadoop.dfs.replication=2").succeeds();
      Report direct = pool.report();
      FileTree saved = hdfs.parts("/two", pool.folder().resolve("two"));
      assertThat(direct.figure("output_copy_bytes")).isEqualTo(saved.bytes());
      assertThat(contentsOfParts(pool.get("two"))).isEqualTo(contentsOfParts(saved));
      pool.get("two").assertIdenticalTo(pool.reference("two"));
      pool.carpool("get", "two", root + "/copy").succeeds();
      pool.oracle().assertAnswers(hdfs.parts("/copy", pool.folder().resolve("copy")), ROWS);

      // The program has opened HDFS with two replicas by then.
      run("one", "one-replica", root + "/one", "--conf=spark.hadoop.dfs.replication=2").succeeds();

      Path marks = Files.createDirectories(pool.folder().root().resolve("marks"));
      Object[] committing = {
        PROGRAM.resolveSibling("committers.py"), "--", root, marks, "manifest"
      };
      Outcome committed = pool.carpool("run", "--conf=spark.hadoop.dfs.replication=2", committing);
      assertThat(committed.succeeds().out().lines())
          .hasSize(3)
          .allMatch(line -> line.endsWith(" 2000 2000 True"));

      // The name node takes files with three replicas, but can give them only one.
      hdfs.stopDataNode();
      run("single", "one", root + "/single", "--conf=spark.hadoop.dfs.replication=3").succeeds();
      pool.oracle().assertAnswers(hdfs.parts("/single", pool.folder().resolve("single")), ROWS);
    }
    pool.oracle().assertAnswers(pool.get("single"), ROWS);
    pool.oracle().assertAnswers(pool.get("one"), ROWS);
  }

  private Outcome run(String job, String program, Object folder, Object... options) {
    Path file = pool.folder().write(job + ".py", Unchecked.call(() -> Files.readString(PROGRAM)));
    return pool.carpool("run", options, file, "--", program, folder);
  }

  private static List<Path> partsIn(FileTree folder) {
    return folder.files().stream()
        .filter(file -> file.getFileName().toString().startsWith("part-"))
        .toList();
  }

  private static List<String> contentsOfParts(FileTree folder) {
    return partsIn(folder).stream()
        .map(file -> HexFormat.of().formatHex(Unchecked.call(() -> Files.readAllBytes(file))))
        .sorted()
        .toList();
  }
}
