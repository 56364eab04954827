package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A night does not succeed while one of its outputs is lost. */
@InjectsFaults
class LostOutputTest {
  /** `late` stands for the rest of the night. It does not read the output of `early`. */
  private static final String NIGHT =
      """
      [jobs.early]
      sql = "%1$s"
      [jobs.late]
      input = "grams"
      mapper = "touch %2$s.reached; while [ -e %2$s ]; do sleep 0.1; done"
      needs = ["early"]
      """;

  private static final String NIGHT_WITH_A_PROGRAM =
      """
      [jobs.weights]
      file = "weigh.py"
      restartable = true
      [jobs.later]
      input = "grams"
      mapper = "touch %1$s.reached; while [ -e %1$s ]; do sleep 0.1; done"
      needs = ["weights"]
      """;

  private static final String PROGRAM =
      """
      from pyspark.sql import SparkSession
      with open("%s", "a") as starts:
          print("started", file=starts)
      spark = SparkSession.builder.getOrCreate()
      spark.sql("SELECT count(*) AS n FROM grams").write.mode("overwrite").saveAsTable("weighed")
      """;

  private static final String PROGRAM_WITH_TWO_WRITES =
      """
      from pyspark.sql import SparkSession
      spark = SparkSession.builder.getOrCreate()
      spark.range(0, 10, 1, 1).write.mode("append").saveAsTable("fees")
      spark.sql("INSERT OVERWRITE prices PARTITION (day = 1) SELECT id + 100 FROM fees")
      """;

  private static final String PROGRAM_WITH_MORE_TO_DO =
      """
      from contextlib import suppress
      from pathlib import Path
      from pyspark.sql import SparkSession
      ids = SparkSession.builder.getOrCreate().range(700, 703, 1, 1)
      def done(step):
          with open("%2$s", "a") as steps:
              print(step, file=steps)
      if Path("%1$s").exists():
          with suppress(Exception):
              ids.foreach(lambda row: done("foreach"))
          with suppress(Exception):
              ids.sparkSession.sql("DROP TABLE grams")
              done("drop")
          ids.limit(1).write.mode("overwrite").saveAsTable("reminded")
          done("other rows")
      Path("%1$s").touch()
      ids.write.mode("overwrite").saveAsTable("reminded")
      """;

  private static final String PROGRAM_WITH_OTHER_CHANGES =
      """
      from contextlib import suppress
      from pathlib import Path
      from pyspark.sql import SparkSession
      spark = SparkSession.builder.getOrCreate()
      others = [
          "TRUNCATE TABLE tolls PARTITION (day = 2)",
          "TRUNCATE TABLE tolls",
          "DROP TABLE tolls",
          "ALTER TABLE tolls RENAME TO old_tolls",
      ]
      for statement in others if Path("%1$s").exists() else []:
          with suppress(Exception):
              spark.sql(statement)
              with open("%2$s", "a") as steps:
                  print(statement, file=steps)
      Path("%1$s").touch()
      spark.sql("DROP DATABASE IF EXISTS staging CASCADE")
      spark.sql("CREATE DATABASE IF NOT EXISTS staging")
      spark.sql("TRUNCATE TABLE tolls PARTITION (day = 1)")
      spark.range(800, 803, 1, 1).write.mode("overwrite").saveAsTable("expired")
      """;

  private final TestPool pool = new TestPool("lost-output");

  @BeforeAll
  void start() {
    pool.up("--nodes", "3,0,0");
    pool.carpool("load", "grams", pool.folder().write("grams.txt", "1\n2\n")).succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void anOutputThatIsLostDuringItsNightIsMadeAgain() throws IOException {
    Outcome run = runLosingTheOutputOf("steady", "SELECT count(*) AS n FROM grams");

    assertThat(run.succeeds().err()).contains("The output of early is being made again");
    pool.oracle().assertAnswers(pool.get("early"), "SELECT 2::BIGINT AS n");
  }

  @Test
  void theNightFailsIfAnotherRunWouldGiveOtherRows() throws IOException {
    Outcome run = runLosingTheOutputOf("random", "SELECT uuid() AS id");

    run.failsSaying("the output of early is lost", "another run would differ");
    assertThat(pool.carpool("history", "--json").json().at("/nights/0/state").asText())
        .isEqualTo("failed");
    assertThat(lostOutputs()).contains("early");
    assertThat(pool.carpool("status").out()).contains("The output of early is lost");
  }

  @Test
  void aRestartableProgramsOutputIsMadeAgainInADetachedNight() throws IOException {
    Path starts = pool.folder().write("starts.txt", "");
    pool.folder().write("weigh.py", PROGRAM.formatted(starts));
    Path gate = pool.folder().write("detached.gate", "");
    Path night = pool.folder().write("detached.toml", NIGHT_WITH_A_PROGRAM.formatted(gate));
    pool.carpool("run", "--detach", night).succeeds();
    Meanwhile.await("the gate", () -> Files.exists(Path.of(gate + ".reached")));

    deleteEveryCopyOf("weights");
    Files.delete(gate);

    Meanwhile.await("the night's end", () -> !lastNightsState().equals("running"));
    assertThat(lastNightsState()).isEqualTo("complete");
    pool.oracle().assertAnswers(pool.get("weights"), "SELECT 2::BIGINT AS n");
    assertThat(Files.readAllLines(starts)).hasSize(2);
    assertThat(pool.carpool("report").succeeds().out()).contains("lost output");
    assertThat(lostOutputs()).doesNotContain("weights");
  }

  @Test
  void aProgramsOutputIsMadeAgainWithoutRepeatingItsWrites() throws IOException {
    pool.folder().write("prices/day=1/a.csv", "id\n1\n");
    pool.carpool("load", "prices", pool.folder().root().resolve("prices")).succeeds();
    pool.folder().write("writes.py", PROGRAM_WITH_TWO_WRITES);
    Path gate = pool.folder().write("writes.gate", "");
    String jobs = NIGHT_WITH_A_PROGRAM.formatted(gate).replace("weigh.py", "writes.py");
    var run =
        CompletableFuture.supplyAsync(
            () -> pool.carpool("run", pool.folder().write("writes.toml", jobs)));
    Meanwhile.await("the gate", () -> Files.exists(Path.of(gate + ".reached")) || run.isDone());
    List<String> before = savedSegments();

    deleteEveryCopyOf("weights");
    Files.delete(gate);

    run.join().succeeds();
    assertThat(pool.carpool("logs", "weights").out()).contains("its output is being made again");
    assertThat(pool.get("weights").files()).isNotEmpty();
    assertThat(savedSegments()).isEqualTo(before);
  }

  @Test
  void aProgramThatRunsAgainForItsOutputIsRefusedAnyNewWrite() throws IOException {
    Path started = pool.folder().root().resolve("started");
    Path done = pool.folder().write("done.txt", "");
    pool.folder().write("reminds.py", PROGRAM_WITH_MORE_TO_DO.formatted(started, done));
    Path gate = pool.folder().write("reminds.gate", "");
    String jobs = NIGHT_WITH_A_PROGRAM.formatted(gate).replaceAll("weights|weigh", "reminds");
    var run =
        CompletableFuture.supplyAsync(
            () -> pool.carpool("run", pool.folder().write("reminds.toml", jobs)));
    Meanwhile.await("the gate", () -> Files.exists(Path.of(gate + ".reached")) || run.isDone());

    deleteEveryCopyOf("reminds");
    Files.delete(gate);

    Outcome outcome = run.join();
    assertThat(done).hasContent("");
    outcome.failsSaying("the output of reminds is lost");
  }

  @Test
  void norMayItMakeAnotherChangeInPlaceOfOneThatItHadMade() throws IOException {
    pool.folder().write("tolls/day=1/a.csv", "id\n1\n");
    pool.folder().write("tolls/day=2/a.csv", "id\n2\n");
    pool.carpool("load", "tolls", pool.folder().root().resolve("tolls")).succeeds();
    Path started = pool.folder().root().resolve("expires.started");
    Path done = pool.folder().write("expires.txt", "");
    pool.folder().write("expires.py", PROGRAM_WITH_OTHER_CHANGES.formatted(started, done));
    Path gate = pool.folder().write("expires.gate", "");
    String jobs = NIGHT_WITH_A_PROGRAM.formatted(gate).replaceAll("weights|weigh", "expires");

    Outcome outcome = runLosing("expires", pool.folder().write("expires.toml", jobs), gate);

    assertThat(done).hasContent("");
    outcome.succeeds();
    assertThat(pool.carpool("logs", "expires").out()).contains("its output is being made again");
  }

  @Test
  void norIsItToldThatItHasSavedAFileWhichArrivedSince() throws IOException {
    Path inbox = pool.folder().write("inbox/1.csv", "901\n").getParent();
    String program =
        """
        from pathlib import Path
        from pyspark.sql import SparkSession
        inbox = Path("%s")
        rows = SparkSession.builder.getOrCreate().read.schema("id INT").csv(str(inbox))
        rows.repartition(2).write.mode("overwrite").saveAsTable("ingested")
        inbox.with_suffix(".saved").write_text(str(len(rows.inputFiles())))
        (inbox / "2.csv").write_text("902")
        """;
    pool.folder().write("ingests.py", program.formatted(inbox));
    Path gate = pool.folder().write("ingests.gate", "");
    String jobs = NIGHT_WITH_A_PROGRAM.formatted(gate).replaceAll("weights|weigh", "ingests");

    Outcome outcome = runLosing("ingests", pool.folder().write("ingests.toml", jobs), gate);

    assertThat(Path.of(inbox + ".saved")).hasContent("1");
    outcome.failsSaying("the output of ingests is lost");
  }

  private List<String> savedSegments() {
    return Stream.of("fees", "prices")
        .map(table -> pool.carpool("tables", table, "--json").json().get("segments").toString())
        .toList();
  }

  private String lastNightsState() {
    return pool.carpool("history", "--json").json().at("/nights/0/state").asText();
  }

  private List<String> lostOutputs() {
    return pool.carpool("status", "--json").json().required("lost_outputs").findValuesAsText("job");
  }

  private Outcome runLosingTheOutputOf(String name, String sql) throws IOException {
    Path gate = pool.folder().write(name + ".gate", "");
    Path night = pool.folder().write(name + ".toml", NIGHT.formatted(sql, gate));
    return runLosing("early", night, gate);
  }

  private Outcome runLosing(String job, Path night, Path gate) throws IOException {
    var run = CompletableFuture.supplyAsync(() -> pool.carpool("run", night));
    Meanwhile.await("the gate", () -> Files.exists(Path.of(gate + ".reached")) || run.isDone());

    deleteEveryCopyOf(job);
    Files.delete(gate);
    return run.join();
  }

  private void deleteEveryCopyOf(String job) throws IOException {
    List<Path> parts = pool.get(job).files();
    List<Path> blobs =
        pool.nodes().stream()
            .flatMap(node -> node.folder().resolve("blobs").files().stream())
            .toList();
    int deleted = 0;
    for (Path blob : blobs) {
      for (Path part : parts) {
        if (Files.exists(blob) && Files.mismatch(blob, part) < 0) {
          Files.delete(blob);
          deleted++;
        }
      }
    }
    assertThat(deleted).isGreaterThanOrEqualTo(2);
  }
}
