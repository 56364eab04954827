package carpool.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Jars;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What programs write, and what becomes of it when they fail, move or are run again. */
@InjectsFaults
class ProgramWritesTest {
  private static final Path PROGRAMS = Path.of("src/test/resources/programs").toAbsolutePath();

  private TestPool pool;

  @BeforeAll
  void start() {
    pool = new TestPool("program-writes");
    pool.up("--nodes", "0,4,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 20_000, 0), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aProgramLastsUntilItsThreadsHaveEnded() throws IOException {
    Path jar = Jars.build(PROGRAMS.resolve("Latecomer.java"), pool.folder());
    String script =
        """
        import threading
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        def write():
            threading.main_thread().join()
            spark.range(7).write.saveAsTable("late_python_rows")
        threading.Thread(target=write).start()
        """;
    FileTree out = pool.folder().resolve("late");

    pool.carpool("run", jar, pool.folder().write("late.py", script), "--", out.root()).succeeds();

    assertThat(linesIn(out)).hasSize(1000);
    assertThat(pool.tables()).contains("late_rows", "late_python_rows");
  }

  @Test
  void aCancelledActionSavesNothingAndItsEarlierStagesStop() {
    Path folder = pool.folder().write("cancelling/empty", "").getParent();

    Outcome run = pool.carpool("run", PROGRAMS.resolve("cancelling.py"), "--", folder).succeeds();

    assertThat(run.out().lines())
        .containsExactly("write was cancelled", "shuffle was cancelled", "[(0, 2), (1, 2)]");
    assertThat(folder.resolve("export")).doesNotExist();
  }

  @Test
  void whatAKilledMapTaskMadeOfPartOfItsInputIsNotReused() {
    Path jar = Jars.build(PROGRAMS.resolve("HalfWay.java"), pool.folder());
    Path folder = pool.folder().write("half-way/empty", "").getParent();

    Outcome run = pool.carpool("run", jar, "--", folder).succeeds();

    assertThat(run.out().lines()).containsExactly("5");
  }

  @Test
  void aTaskThatCallsSystemExitIsToBlameForItsExecutorsEnd() {
    Path jar = Jars.build(PROGRAMS.resolve("Quitter.java"), pool.folder());

    Outcome run = pool.carpool("run", jar).succeeds();

    assertThat(run.out()).contains("called System.exit in a task").endsWith("\n2\n");
  }

  @Test
  void aTaskThatIgnoresItsKillEndsWithItsExecutorButNotWhileItsNeighbourWrites() {
    Path jar = Jars.build(PROGRAMS.resolve("Runaway.java"), pool.folder());
    Path folder = pool.folder().write("runaway/empty", "").getParent();

    pool.carpool("run", jar, "--", folder).succeeds();

    assertThat(folder.resolve("sink")).hasContent("begun\nended");
  }

  @Test
  void aProgramThatHasWrittenFailsWithItsNodeAndRunsAgainOnlyIfItsUserSaysSo() throws IOException {
    FileTree value = pool.folder().resolve("counter/value");
    value.write("part-0", "0\n");
    Object[] run = command("counter", value.root());
    var first = heldAtTheGate("counter", run);

    driver().kill();
    open("counter");

    Outcome lost = first.join();
    pool.carpool("up").succeeds();
    assertThat(linesIn(value)).containsExactly("1");
    String written = "confirmed: overwrite files in file:" + value.root();
    lost.failsSaying("was not started again", written, "--restartable");
    pool.carpool("run", run).failsSaying("was not started", written);
    pool.carpool("run", "--again", "--detach", run).failsSaying("was not started", written);
    pool.run(1, pool.job("meanwhile", "SELECT count(*) FROM parcels"));
    assertThat(linesIn(value)).containsExactly("1");

    pool.carpool("run", "--restartable", run).succeeds();
    assertThat(linesIn(value)).containsExactly("2");
    assertThat(pool.report().job("counter").figure("maps_reused")).isPositive();
  }

  @Test
  void whatARunningProgramHasWrittenOutlivesBothOfItsFirstHolders() throws IOException {
    List<Path> earlier = parquetBlobs().stream().map(Path::getFileName).toList();
    var run = heldAtTheGate("lingering", command("lingering"));
    List<Path> copies =
        parquetBlobs().stream().filter(blob -> !earlier.contains(blob.getFileName())).toList();
    assertThat(copies).hasSize(2);
    Path name = copies.get(0).getFileName();

    Files.delete(copies.get(0));
    Meanwhile.await("the copy that a disk lost", () -> Files.exists(copies.get(0)));

    pool.nodes().stream()
        .filter(node -> !node.runsDriver())
        .filter(node -> copies.stream().anyMatch(copy -> copy.startsWith(node.folder().root())))
        .findFirst()
        .orElseThrow()
        .kill();
    Meanwhile.await(
        "a third copy", () -> parquetBlobs().stream().filter(it -> it.endsWith(name)).count() > 2);
    for (Path copy : copies) {
      Files.delete(copy);
    }
    open("lingering");

    Outcome outcome = run.join();
    long copiesAtItsEnd = parquetBlobs().stream().filter(blob -> blob.endsWith(name)).count();
    pool.carpool("up").succeeds();
    outcome.succeeds();
    assertThat(copiesAtItsEnd).isGreaterThanOrEqualTo(2);
    pool.oracle().assertAnswers(pool.get("lingering"), "SELECT 8675309::BIGINT AS lingers");
  }

  @Test
  void aRerunJoinsARunningProgramAndItsWholeProcessTreeDiesWithItsDaemon() throws IOException {
    Object[] run = command("joined");
    var first = heldAtTheGate("joined", run);
    List<Long> tree = pidsOf("joined");
    pool.carpool("run", "--detach", run).succeeds();

    ProcessHandle.of(tree.get(0)).flatMap(ProcessHandle::parent).orElseThrow().destroyForcibly();

    awaitEndOf(tree);
    open("joined");
    first.join().failsSaying("was not started again", "confirmed: create table stamps");
    pool.carpool("up").succeeds();
    assertThat(rowsOf("stamps")).isEqualTo(10);

    // Now only the program's own JVM is killed, which leaves its Python without a parent.
    pool.folder().resolve("joined").delete();
    var second = heldAtTheGate("joined", "--forget-writes", run);
    tree = pidsOf("joined");
    ProcessHandle.of(tree.get(0)).orElseThrow().destroyForcibly();

    awaitEndOf(tree);
    second.join().failsSaying("was killed", "confirmed: append to table stamps");
    assertThat(rowsOf("stamps")).isEqualTo(20);

    // Nor does a program that ends well leave anything running.
    pool.folder().resolve("joined").delete();
    var third = heldAtTheGate("joined", "--forget-writes", run);
    tree = pidsOf("joined");
    open("joined");

    third.join().succeeds();
    awaitEndOf(tree);
  }

  @Test
  void theLossOfAProgramsNodeNeitherRepeatsAnAppendNorDeletesOne() {
    Path watermark = pool.folder().write("watermarked/watermark", "0");
    Object[] incremental = command("watermarked", watermark);
    var rejoined = heldAtTheGate("rejoined", command("rejoined"));
    pool.carpool("run", "--detach", command("rejoined")).succeeds();
    var watermarked = heldAtTheGate("watermarked", incremental);

    driver().kill();
    open("rejoined");
    open("watermarked");

    List<Outcome> outcomes = List.of(rejoined.join(), watermarked.join());
    pool.carpool("up").succeeds();
    assertSoftly(
        softly -> {
          softly.assertThat(rowsOf("arrivals")).as("rows of the rejoined program").isEqualTo(10);
          softly.check(() -> assertIdsAreThoseBelow(10, "increments"));
        });
    outcomes.forEach(lost -> lost.failsSaying("was not started again", "confirmed: "));

    pool.carpool("run", "--restartable", incremental).succeeds();
    assertIdsAreThoseBelow(20, "increments");
  }

  @Test
  void aTaskThatWritesToASinkIsNotRepeatedUnlessItsUserSaysSo() throws IOException {
    Path script = PROGRAMS.resolve("sinks.py");
    FileTree strict = pool.folder().resolve("sinks/strict");
    FileTree restartable = pool.folder().resolve("sinks/restartable");

    pool.carpool("run", script, "--", strict.root())
        .failsSaying("may have written its rows", "begun, not confirmed: AppendData Lines");
    pool.carpool("run", "--restartable", script, "--", restartable.root()).succeeds();

    assertThat(linesIn(strict.resolve("foreach"))).hasSize(40).doesNotHaveDuplicates();
    assertThat(linesIn(strict.resolve("mapped"))).hasSize(40).doesNotHaveDuplicates();
    assertThat(linesIn(strict.resolve("retried"))).hasSize(40).doesNotHaveDuplicates();
    assertThat(linesIn(strict.resolve("lost"))).containsExactly("0");
    assertThat(linesIn(restartable.resolve("lost"))).containsExactly("0", "0");
  }

  @Test
  void droppingAMissingViewIsAsInSpark() {
    String script =
        """
        from pyspark.errors import AnalysisException
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        def error_of(statement):
            try:
                spark.sql(statement)
            except AnalysisException as error:
                return error.getCondition()
        spark.range(1).createTempView("v")
        for name in ("v", "v", "default.v", "global_temp.v", "IDENTIFIER('v')"):
            spark.sql(f"DROP VIEW IF EXISTS {name}")
        assert not spark.catalog.tableExists("v")
        assert error_of("DROP VIEW v") == "TABLE_OR_VIEW_NOT_FOUND"
        assert error_of("DROP VIEW IF EXISTS parcels") == "WRONG_COMMAND_FOR_OBJECT_TYPE"
        """;

    pool.carpool("run", pool.folder().write("views.py", script)).succeeds();
  }

  @Test
  void aTryThatWakesFromAPauseLeavesItsSuccessorsFilesAlone() throws IOException {
    FileTree out = pool.folder().resolve("overtaken/out");
    var run = heldAtTheGate("overtaken", "--restartable", command("overtaken", out.root()));
    TestNode paused = driver();
    List<Long> deposed = programsOn(paused);
    // This one wakes, as it would if its watchdog had been paused with the whole machine.
    killWatchdogOf(deposed.get(0));
    var watchedRun = heldAtTheGate("watched", "--restartable", command("watched"));
    List<Long> watched = new ArrayList<>(programsOn(paused));
    watched.removeAll(deposed);
    assertThat(watched).isNotEmpty();

    paused.pause();
    Outcome outcome;
    try {
      open("watched");
      outcome = run.join();
      watchedRun.join().succeeds();
      // Its open files and its native code could not be held back once it had woken.
      awaitEndOf(watched);
    } finally {
      open("overtaken");
      paused.resume();
    }

    assertThat(outcome.succeeds().err()).contains("begun, not confirmed: write files to");
    awaitEndOf(deposed);
    for (String folder : List.of("frame", "rdd")) {
      assertThat(linesIn(out.resolve(folder))).hasSize(1000).containsOnly("second");
      assertThat(out.root().resolve(folder + "/_SUCCESS")).exists();
    }
    pool.carpool("up").succeeds();
  }

  @Test
  void aFailedProgramListsWritesOfEveryKindAndTheReferenceRepeatsNone() throws IOException {
    FileTree out = pool.folder().resolve("writers/out");
    Path fate = pool.folder().write("writers/fate", "");
    Object[] run = {PROGRAMS.resolve("writers.py"), "--", out.root(), fate};

    String error = pool.carpool("run", run).failsSaying("The program had written").err();

    String list = error.substring(error.indexOf("The program had written"));
    assertThat(list.replace("file:" + out.root(), "").lines().filter(line -> line.startsWith("  ")))
        .map(String::strip)
        .containsExactly(
            "confirmed: create table scratch",
            "confirmed: append to table scratch (2 times)",
            "confirmed: drop table scratch",
            "confirmed: write files to /days (2 times)",
            "confirmed: overwrite partitions in /days",
            "confirmed: delete /pairs",
            "confirmed: write files to /pairs",
            "confirmed: write files to /lazy",
            "confirmed: create file /draft",
            "confirmed: rename /draft to /final",
            "confirmed: delete /final",
            "begun, not confirmed: create file /open",
            "confirmed: AppendData Mail",
            "confirmed: CreateTable spark_catalog.default.outbox",
            "confirmed: AppendData spark_catalog.default.outbox (2 times)",
            "begun, not confirmed: write to jdbc invoices");
    assertThat(out.files().toString()).doesNotContain("staging", "_temporary");

    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        path = spark._jvm.org.apache.hadoop.fs.Path(sys.argv[1])
        path.getFileSystem(spark._jsc.hadoopConfiguration()).delete(path, True)
        spark.range(5).write.json(sys.argv[1])
        """;
    FileTree renewed = out.resolve("renewed");
    pool.carpool("run", pool.folder().write("renew.py", script), "--", renewed.root()).succeeds();
    pool.get("renew").assertIdenticalTo(pool.reference("renew"));
    assertThat(linesIn(renewed)).hasSize(5);
  }

  @Test
  void aSaveThatWouldVanishOrMixWithAnotherIsRefused() throws IOException {
    FileTree out = pool.folder().resolve("contested");
    // As on an analyst's machine, the nodes lack the client's working folder.
    List<String> elsewhere = List.of("env", "JAVA_TOOL_OPTIONS=-Duser.dir=/no/such/laptop");

    pool.carpoolUnder(elsewhere, "run", PROGRAMS.resolve("unsafe_saves.py"), "--", out.root())
        .failsSaying("report.csv, were not saved");

    assertThat(linesIn(out)).containsExactly("another writer");
  }

  @Test
  void aProgramThatReadsOrDeletesFindsNoHalfOfAnotherJobsKilledSave() {
    pool.carpool(
            "run", PROGRAMS.resolve("half_saved.py"), "--", pool.folder().resolve("half").root())
        .succeeds();
  }

  @Test
  void aSaveThatIsKilledInItsCommitIsWholeOrUndoneWhenItsJobEnds() throws IOException {
    FileTree out = pool.folder().resolve("killed-in-commit");

    pool.carpool("run", PROGRAMS.resolve("killed_in_commit.py"), "--", out.root())
        .failsSaying("was killed");

    assertThat(linesIn(out).size()).isIn(0, 200);
    assertThat(out.files().toString()).doesNotContain(".carpool-");
  }

  @Test
  void aLostDriversSaveIsUndoneBeforeTheNextTryStarts() {
    Path out = pool.folder().root().resolve("lost-in-commit");
    Path program = PROGRAMS.resolve("driver_lost_in_commit.py");

    assertThat(pool.carpool("run", "--restartable", program, "--", out).succeeds().out())
        .isEqualTo("half saved: False\n");
  }

  @Test
  void theReferenceChangesNoFileAndReachesNoDatabase() throws IOException {
    String script =
        """
        import json, shutil, socket, subprocess, sys
        from pyspark.sql import SparkSession
        out, spec = sys.argv[1:]
        sc = SparkSession.builder.getOrCreate().sparkContext
        shutil.rmtree(out + "/lines", ignore_errors=True)
        sc.range(5, numSlices=1).saveAsTextFile(out + "/lines")
        subprocess.run(["sh", "-c", 'echo main >> "$0"', out + "/part-0"], check=True)
        sc.range(1, numSlices=1).foreach(lambda _: print("task", file=open(out + "/part-0", "a")))
        # The dashboard stands for a database: it is on the pool's network, and no client needs it.
        dashboards = [(node["address"], node["port"] + 10) for node in json.load(open(spec))["nodes"]]
        print(any(socket.socket().connect_ex(address) == 0 for address in dashboards))
        """;
    FileTree out = pool.folder().resolve("confined");
    Path file = pool.folder().write("confined.py", script);
    Path spec = pool.folder().root().resolve("pool/pool.json");
    assertThat(pool.carpool("run", file, "--", out.root(), spec).succeeds().out())
        .isEqualTo("True\n");

    assertThat(pool.reference("confined").root().resolve("_stdout")).hasContent("False");

    assertThat(linesIn(out.resolve("lines"))).hasSize(5);
    assertThat(out.root().resolve("part-0")).hasContent("main\ntask");
  }

  /** The arguments of `run` for a script whose own first argument is its gate. */
  private Object[] command(String script, Object... arguments) {
    Path gate = PROGRAMS.resolve("gate.py");
    return Stream.concat(
            Stream.of("--py-files", gate, PROGRAMS.resolve(script + ".py"), "--", gateOf(script)),
            Stream.of(arguments))
        .toArray();
  }

  private CompletableFuture<Outcome> heldAtTheGate(String script, Object[] command) {
    return heldAtTheGate(script, "--coding=auto", command);
  }

  private CompletableFuture<Outcome> heldAtTheGate(String script, String option, Object[] command) {
    Path reached = pool.folder().write(script + "/gate/closed", "").resolveSibling("reached");
    var run = supplyAsync(() -> pool.carpool("run", option, command));
    Meanwhile.await("the gate", () -> Files.exists(reached) || run.isDone());
    assertThat(run.getNow(null)).as("what ended before the gate").isNull();
    return run;
  }

  private void open(String script) {
    pool.folder().write(script + "/gate/open", "");
  }

  private Path gateOf(String script) {
    return pool.folder().root().resolve(script + "/gate");
  }

  /** The copies of outputs. Tables' chunks have a format of their own. */
  private List<Path> parquetBlobs() {
    return pool.nodes().stream()
        .flatMap(node -> node.folder().resolve("blobs").files().stream())
        .filter(ProgramWritesTest::isParquet)
        .toList();
  }

  private static boolean isParquet(Path blob) {
    try (var in = Files.newInputStream(blob)) {
      return new String(in.readNBytes(4), US_ASCII).equals("PAR1");
    } catch (IOException collectedMeanwhile) {
      return false;
    }
  }

  private TestNode driver() {
    return pool.nodes().stream().filter(TestNode::runsDriver).findFirst().orElseThrow();
  }

  private long rowsOf(String table) {
    return pool.carpool("tables", "--json")
        .json()
        .required("tables")
        .valueStream()
        .filter(each -> each.required("name").asText().equals(table))
        .findFirst()
        .orElseThrow()
        .required("rows")
        .asLong();
  }

  private void assertIdsAreThoseBelow(int end, String table) {
    pool.run(1, pool.job("ids" + end, "SELECT id FROM " + table));
    pool.oracle().assertAnswers(pool.get("ids" + end), "FROM range(" + end + ")");
  }

  /** The program's JVM, its Python, and the process that it has hidden. */
  private List<Long> pidsOf(String script) throws IOException {
    String pids = Files.readString(gateOf(script).resolve("pids"));
    return Stream.of(pids.strip().split(" ")).map(Long::valueOf).toList();
  }

  private static List<Long> programsOn(TestNode node) {
    String command = "pgrep -g %d -f 'Application[M]ain'".formatted(node.pgid());
    return Outcome.ofShell(command).succeeds().out().lines().map(Long::valueOf).toList();
  }

  /** The program must be the only one that its daemon runs. */
  private static void killWatchdogOf(long program) {
    long daemon = ProcessHandle.of(program).flatMap(ProcessHandle::parent).orElseThrow().pid();
    String command = "pgrep -P %d -f 'while beat='".formatted(daemon);
    List<Long> pids = Outcome.ofShell(command).succeeds().out().lines().map(Long::valueOf).toList();
    pids.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    awaitEndOf(pids);
  }

  /** Zombies do not count: a container may have no process that reaps them. */
  private static void awaitEndOf(List<Long> pids) {
    for (long pid : pids) {
      Meanwhile.await(
          "the end of process " + pid,
          () -> Outcome.ofShell("ps -o stat= -p " + pid).out().strip().matches("(Z.*)?"));
    }
  }

  private static List<String> linesIn(FileTree folder) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : folder.files()) {
      if (file.getFileName().toString().startsWith("part-")) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }
}
