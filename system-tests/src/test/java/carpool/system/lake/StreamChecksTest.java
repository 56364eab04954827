package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which streams a pool admits under each catalog, and which tables they then read. */
class StreamChecksTest {
  private static final String CATALOG = "spark.sql.catalogImplementation=";

  private final TestPool pool = new TestPool("stream-checks");
  private final Path root = pool.folder().root();

  @BeforeAll
  void start() {
    pool.up("--nodes", "0,2,0", "--metastore", "local");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hive", "in-memory"})
  void onlyStreamsThatEndKeepNoStateAndCanFindTheirCheckpointStart(String catalog) {
    Path program =
        Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/stream_checks.py");

    Outcome run =
        pool.carpool(
            "run",
            "--run-id",
            catalog,
            "--conf",
            CATALOG + catalog,
            program,
            "--",
            root.resolve(catalog));

    assertThat(run.succeeds().out().lines())
        .containsExactly(
            "cte [3]",
            "unpivot [1, 2, 3, 4]",
            "lateral [1, 2, 3, 4]",
            "pipe [4]",
            "distinct refused",
            "endless refused",
            "relative refused");
  }

  @Test
  void aStreamSeesTheRowsThatAnotherRunHasAddedSinceItsSubmission() {
    String ingest =
        """
        import os, sys, time
        from pyspark.sql import SparkSession
        folder, awaited = sys.argv[1:]
        spark = SparkSession.builder.getOrCreate()
        known = spark.table("ids")
        open(f"{folder}/started", "w").close()
        while not os.path.exists(awaited):
            time.sleep(0.1)
        def save(batch, number):
            batch.join(known, "id", "left_anti").write.mode("append").saveAsTable("ids")
        (spark.readStream.schema("id long").json(f"{folder}/landing").writeStream.trigger(availableNow=True)
            .option("checkpointLocation", f"{folder}/checkpoint").foreachBatch(save).start().awaitTermination())
        """;
    pool.carpool("load", "ids", pool.folder().write("first.json", "{\"id\": 0}")).succeeds();
    Path first = pool.folder().write("landing/1.json", "{\"id\": 1}");
    Path nightly = pool.folder().write("nightly.py", ingest);
    var night = CompletableFuture.supplyAsync(() -> ingest(nightly, root.resolve("go")));
    Meanwhile.await("the night's program", () -> Files.exists(root.resolve("started")));

    ingest(pool.folder().write("daily.py", ingest), first).succeeds();
    pool.folder().write("landing/2.json", "{\"id\": 1}\n{\"id\": 2}");
    pool.folder().write("go", "");

    night.join().succeeds();

    Outcome ids =
        pool.carpool(
            "sql", "--conf", CATALOG + "in-memory", "-e", "SELECT id FROM ids ORDER BY id");
    assertThat(ids.succeeds().out()).isEqualTo("0\n1\n2\n");
  }

  @Test
  void aProgramThatHasStreamedStillCannotBringBackADroppedDay() {
    String rewrite =
        """
        import os, sys, time
        from pyspark.sql import SparkSession
        folder, awaited = sys.argv[1:]
        spark = SparkSession.builder.config("spark.sql.sources.partitionOverwriteMode", "dynamic").getOrCreate()
        fees = spark.table("fees").collect()
        open(f"{folder}/read", "w").close()
        while not os.path.exists(awaited):
            time.sleep(0.1)
        (spark.readStream.text(f"{folder}/fees/day=2").writeStream.trigger(availableNow=True)
            .option("checkpointLocation", f"{folder}/other").foreachBatch(lambda *_: None).start().awaitTermination())
        spark.createDataFrame(fees, spark.table("fees").schema).write.insertInto("fees", overwrite=True)
        """;
    pool.folder().write("fees/day=1/a.csv", "id,fee\n1,10\n");
    pool.carpool("load", "fees", root.resolve("fees")).succeeds();
    pool.folder().write("fees/day=2/a.csv", "id,fee\n2,10\n");
    pool.carpool("load", "fees", root.resolve("fees"), "--append").succeeds();
    Path program = pool.folder().write("rewrite.py", rewrite);
    var run = CompletableFuture.supplyAsync(() -> ingest(program, root.resolve("dropped")));
    Meanwhile.await("the program's read", () -> Files.exists(root.resolve("read")));

    pool.carpool("drop", "fees", "--partition", "day=1").succeeds();
    pool.folder().write("dropped", "");

    run.join().failsSaying("could bring them back");
  }

  private Outcome ingest(Path program, Path awaited) {
    return pool.carpool("run", "--conf", CATALOG + "in-memory", program, "--", root, awaited);
  }
}
