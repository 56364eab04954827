package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Python;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** A night reads the tables as they were when it was submitted, whatever happens to them later. */
@InjectsFaults
class SnapshotsTest {
  private static final int ROWS_A_LOAD = 20_000;

  private TestPool pool;
  private Path rows;

  /** Each case has its own pool, because some drain nodes for good. */
  @BeforeEach
  void start(TestInfo test) {
    pool = new TestPool("snapshots-" + Integer.toHexString(test.getDisplayName().hashCode()));
    pool.up("--nodes", "4,1,0");
    rows = Parcels.table(pool.oracle(), "parcels", ROWS_A_LOAD, 10);
  }

  @AfterEach
  void stop() {
    pool.close();
  }

  @Test
  void startedAndQueuedJobsKeepTheirRowsThroughDropsANewDriverAndADrain() {
    assertJobsKeepTheirRowsThroughDropsAnd(
        () -> {
          killAndDrain(node -> !node.runsDriver());
          killAndDrain(TestNode::runsDriver);
        });
  }

  /** The new driver's plan names holders that are all gone by the time that the chunks are read. */
  @Test
  void startedAndQueuedJobsKeepTheirRowsWhenTwoWorkersAreDrainedUnderANewDriver() {
    assertJobsKeepTheirRowsThroughDropsAnd(
        () -> {
          TestNode driver =
              pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
          driver.kill();
          Meanwhile.await(
              "another driver",
              () ->
                  pool.nodes().stream()
                      .anyMatch(it -> it.runsDriver() && !it.name().equals(driver.name())));
          pool.carpool("up").succeeds();
          pool.nodes().stream()
              .filter(node -> !node.runsDriver())
              .limit(2)
              .forEach(this::killAndDrain);
        });
  }

  private void assertJobsKeepTheirRowsThroughDropsAnd(Runnable faults) {
    List<Path> earlier = blobs();
    String segment = loadTwice("scans");
    pool.carpool("load", "--coding", 2, "doomed", rows).succeeds();
    List<Path> chunks = blobs().stream().filter(blob -> !earlier.contains(blob)).toList();
    Path gate = pool.folder().root().resolve("gate");
    pool.folder()
        .write(
            "wait.sh",
            "touch %1$s.reached; until [ -e %1$s ]; do sleep 0.2; done; cat".formatted(gate));
    Path night =
        pool.folder()
            .write(
                "drops.toml",
                """
                jobs.started = { input = "scans", mapper = "sh wait.sh", files = ["wait.sh"] }
                jobs.queued = { needs = "started", sql = "SELECT (SELECT count(*) FROM started), (SELECT count(*) FROM scans), (SELECT count(*) FROM doomed)" }
                """);
    CompletableFuture<Outcome> client = runUntil(gate, night);

    pool.carpool("drop", "scans", "--segment", segment).succeeds();
    pool.carpool("drop", "doomed").succeeds();
    // A dropped chunk has two copies, so some survive two drained nodes only by being moved.
    faults.run();
    pool.folder().write("gate", "");

    client.join().succeeds();
    pool.oracle().assertAnswers(pool.get("queued"), "SELECT 40000, 40000, 20000");
    assertThat(rowsOf("scans")).isEqualTo(ROWS_A_LOAD);
    pool.carpool("drop", "scans").succeeds();
    Meanwhile.await(
        "the dropped chunks to be deleted", () -> blobs().stream().noneMatch(chunks::contains));
  }

  @Test
  void aProgramAndTheJobThatNeedsItSeeItsWritesAndNobodyElses() {
    String segment = loadTwice("events");
    Path gate = pool.folder().root().resolve("door");
    pool.folder()
        .write(
            "writer.py",
            """
            import os, sys, time
            from pyspark.sql import SparkSession
            spark = SparkSession.builder.getOrCreate()
            open(sys.argv[1] + ".reached", "w").close()
            while not os.path.exists(sys.argv[1]):
                time.sleep(0.2)
            print("before", spark.table("events").count())
            spark.table("events").limit(7).write.mode("append").saveAsTable("events")
            print("after", spark.table("events").count())
            try:
                spark.table("events").distinct().write.mode("overwrite").saveAsTable("events")
            except Exception as refusal:
                print("refused:", "would lose them" in str(refusal))
            """);
    Path night =
        pool.folder()
            .write(
                "writes.toml",
                """
                jobs.writer = { file = "writer.py", args = ["%s"], python = "%s" }
                jobs.reader = { needs = "writer", sql = "SELECT count(*) FROM events" }
                """
                    .formatted(gate, Python.COMMAND));
    CompletableFuture<Outcome> client = runUntil(gate, night);

    pool.carpool("drop", "events", "--segment", segment).succeeds();
    pool.carpool("load", "--append", "events", Parcels.table(pool.oracle(), "more", 800, 10))
        .succeeds();
    pool.folder().write("door", "");

    client.join().succeeds();
    assertThat(pool.carpool("logs", "writer").out())
        .contains("before 40000", "after 40007", "refused: True");
    pool.oracle().assertAnswers(pool.get("reader"), "SELECT 40007");
    assertThat(rowsOf("events")).isEqualTo(ROWS_A_LOAD + 800 + 7);
  }

  @Test
  void aJobThatNeverReadATableCannotRemoveRowsThatItsNightDoesNotSee() {
    pool.carpool("load", "ledger", rows).succeeds();
    Path gate = pool.folder().root().resolve("hatch");
    Path night =
        nightWithProgram(
            "replacer",
            gate,
            """
            attempt("INSERT OVERWRITE ledger SELECT * FROM cleaned")
            attempt("CREATE OR REPLACE TABLE ledger AS SELECT * FROM cleaned")
            attempt("TRUNCATE TABLE ledger")
            attempt("ALTER TABLE ledger RENAME TO old_ledger")
            attempt("DROP TABLE ledger")
            """,
            """
            jobs.replacer.needs = "cleaned"
            jobs.cleaned.sql = "SELECT * FROM ledger LIMIT 10"
            """);
    CompletableFuture<Outcome> client = runUntil(gate, night);

    pool.carpool("load", "--append", "--again", "ledger", rows).succeeds();
    pool.folder().write("hatch", "");

    client.join().succeeds();
    assertThat(pool.carpool("logs", "replacer").out()).contains("refused").doesNotContain("done:");
    assertThat(rowsOf("ledger")).isEqualTo(2 * ROWS_A_LOAD);
  }

  @Test
  void overwritingPartitionsChangesOnlyThoseInWhatTheNightReads() {
    for (int day = 0; day < 3; day++) {
      appendDay(day);
    }
    var segments = pool.carpool("tables", "days", "--json").json().required("segments");
    Path gate = pool.folder().root().resolve("latch");
    Path night =
        nightWithProgram(
            "corrector",
            gate,
            """
            try:
                spark.sql("INSERT OVERWRITE days PARTITION (day = 0) SELECT id FROM days WHERE day = 0")
            except Exception as refusal:
                assert "could bring them back" in str(refusal), refusal
            attempt("INSERT OVERWRITE days PARTITION (day = 1) SELECT id FROM range(10)")
            attempt("INSERT OVERWRITE days PARTITION (day = 2) SELECT id FROM range(20)")
            attempt("INSERT OVERWRITE days PARTITION (day = 3) SELECT id FROM range(30)")
            attempt("INSERT OVERWRITE days SELECT * FROM days")
            """,
            """
            jobs.per_day = { needs = "corrector", sql = "SELECT day, count(*) FROM days GROUP BY day" }
            """);
    CompletableFuture<Outcome> client = runUntil(gate, night);

    for (int day = 0; day < 2; day++) {
      pool.carpool("drop", "days", "--segment", segments.get(day).get("id").asText()).succeeds();
    }
    appendDay(3);
    pool.folder().write("latch", "");

    client.join().succeeds();
    pool.oracle().assertAnswers(pool.get("per_day"), "VALUES (0, 100), (1, 10), (2, 20)");
    assertThat(rowsOf("days")).isEqualTo(10 + 20 + 100);
  }

  /** The night is run again while `reader`, which keeps the first night's tables, is running. */
  @Test
  void anOverwriteOfPartitionsDoesNotBringBackRowsThatOnlyANeededProgramStillRead() {
    appendDay(0);
    appendDay(1);
    String segment = pool.carpool("tables", "days", "--json").json().at("/segments/0/id").asText();
    Path gate = pool.folder().root().resolve("latch");
    pool.folder()
        .write(
            "store.py",
            """
            from pyspark.sql import SparkSession
            SparkSession.builder.getOrCreate().table("reader").writeTo("days").overwritePartitions()
            """);
    Path night =
        nightWithProgram(
            "reader",
            gate,
            "spark.table('days').write.saveAsTable('copy')",
            "jobs.store = { needs = 'reader', file = 'store.py', python = '%s' }"
                .formatted(Python.COMMAND));
    CompletableFuture<Outcome> client = runUntil(gate, night);

    pool.carpool("drop", "days", "--segment", segment).succeeds();
    pool.carpool("run", "--detach", night).succeeds();
    pool.folder().write("latch", "");

    Outcome waited = client.join();
    assertThat(waited.out() + waited.err()).contains("could bring them back");
    assertThat(rowsOf("days")).isEqualTo(100);
  }

  /** A program follows a table that it has written, as a notebook follows every table. */
  @Test
  void aCachedFrameKeepsItsRowsWhenTheChunksOfItsTableMove() {
    pool.carpool("load", "--coding", 2, "scans", rows).succeeds();
    Path gate = pool.folder().root().resolve("latch");
    Path night =
        nightWithProgram(
            "cacher",
            gate,
            """
            import uuid
            from pyspark.sql import functions as F
            spark.sql("INSERT INTO scans SELECT * FROM scans LIMIT 1")
            new_id = F.udf(lambda: uuid.uuid4().hex).asNondeterministic()
            frame = spark.table("scans").limit(20).select(new_id()).cache()
            first = frame.collect()
            open(sys.argv[1] + "2.reached", "w").close()
            while not os.path.exists(sys.argv[1] + "2"):
                time.sleep(0.2)
            assert frame.select("*").collect() == first
            assert spark.table("scans").distinct().count() == %d
            """
                .formatted(ROWS_A_LOAD),
            "");
    pool.folder().write("latch", "");
    CompletableFuture<Outcome> client = runUntil(Path.of(gate + "2"), night);
    var before = pool.carpool("tables", "scans", "--json").json().at("/segments/0/held_bytes");

    pool.carpool("add", "extra").succeeds();
    var after = pool.carpool("tables", "scans", "--json").json().at("/segments/0/held_bytes");
    pool.folder().write("latch2", "");

    client.join().succeeds();
    assertThat(after).isNotEqualTo(before);
  }

  /** The cache's lost partitions are made again from chunks whose first holders have all left. */
  @Test
  void aCachedFrameIsReadAfterTheHoldersOfItsChunksAreDrained() {
    pool.carpool("load", "--coding", 2, "scans", rows).succeeds();
    Path gate = pool.folder().root().resolve("latch");
    Path night =
        nightWithProgram(
            "cacher",
            gate,
            """
            frame = spark.table("scans").repartition(10, "id").cache()
            first = sorted(frame.collect())
            open(sys.argv[1] + "2.reached", "w").close()
            while not os.path.exists(sys.argv[1] + "2"):
                time.sleep(0.2)
            assert sorted(frame.select("*").collect()) == first
            """,
            "");
    pool.folder().write("latch", "");
    CompletableFuture<Outcome> client = runUntil(Path.of(gate + "2"), night);

    pool.nodes().stream().filter(node -> !node.runsDriver()).limit(2).forEach(this::killAndDrain);
    pool.folder().write("latch2", "");

    client.join().succeeds();
  }

  private void appendDay(int day) {
    String query = "SELECT range::INT AS id, %d AS day FROM range(100)".formatted(day);
    pool.carpool("load", "--append", "days", pool.oracle().addFolders("day" + day, "day", query))
        .succeeds();
  }

  /** The program runs its statements once the gate exists. */
  private Path nightWithProgram(String name, Path gate, String statements, String moreLines) {
    String preamble =
        """
        import os, sys, time
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        def attempt(statement):
            try:
                spark.sql(statement)
                print("done:", statement)
            except Exception as error:
                if "would lose them" not in str(error):
                    raise
                print("refused:", statement)
        open(sys.argv[1] + ".reached", "w").close()
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.2)
        """;
    pool.folder().write(name + ".py", preamble + statements);
    String job =
        """
        jobs.%1$s.file = "%1$s.py"
        jobs.%1$s.args = ["%2$s"]
        jobs.%1$s.python = "%3$s"
        """;
    return pool.folder()
        .write(name + ".toml", job.formatted(name, gate, Python.COMMAND) + moreLines);
  }

  private void killAndDrain(Predicate<TestNode> isWanted) {
    killAndDrain(pool.nodes().stream().filter(isWanted).findFirst().orElseThrow());
  }

  private void killAndDrain(TestNode node) {
    node.kill();
    pool.carpool("drain", node.name()).succeeds();
  }

  /** Returns the id of the first load's segment. */
  private String loadTwice(String table) {
    pool.carpool("load", "--coding", 2, table, rows).succeeds();
    pool.carpool("load", "--coding", 2, "--append", "--again", table, rows).succeeds();
    return pool.carpool("tables", table, "--json").json().at("/segments/0/id").asText();
  }

  private CompletableFuture<Outcome> runUntil(Path gate, Path night) {
    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", night));
    Meanwhile.await("the gate", () -> client.isDone() || Files.exists(Path.of(gate + ".reached")));
    return client;
  }

  private long rowsOf(String table) {
    return pool.carpool("tables", "--json")
        .json()
        .required("tables")
        .valueStream()
        .filter(listed -> listed.required("name").asText().equals(table))
        .mapToLong(listed -> listed.required("rows").asLong())
        .sum();
  }

  private List<Path> blobs() {
    return pool.nodes().stream()
        .flatMap(node -> node.folder().resolve("blobs").files().stream())
        .toList();
  }
}
