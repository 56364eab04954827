package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A script's statement stops after its files are in place, and before their partitions are. */
class InterruptedWriteTest {
  private static final String SCRIPT =
      """
      SET hive.exec.dynamic.partition.mode=nonstrict;
      CREATE TABLE IF NOT EXISTS %1$s (id BIGINT, Depot STRING) %2$s PARTITIONED BY (Depot);
      %3$s;
      SELECT count(*), max(Depot) FROM %1$s;
      """;

  private final TestPool pool = new TestPool("interrupted-write");
  private final FileTree holds = pool.folder().resolve("metastore");
  private ThriftMetastore metastore;

  @BeforeAll
  void start() throws Exception {
    metastore = new ThriftMetastore(holds, pool.folder().resolve("warehouse").root().toString());
    pool.carpool("up", "--nodes", "0,3,0").succeeds();
  }

  @AfterAll
  void stop() {
    metastore.close();
    pool.close();
  }

  @Test
  void anAppendIsRepeatedOnlyOnceItsFilesAreGone() {
    String insert = "INSERT INTO fees PARTITION (Depot = 'oslo') SELECT id FROM range(0, 4, 1, 2)";
    Path script = interrupted("fees", "STORED AS PARQUET", insert);

    run(script, "--repeat", "fees=3").failsSaying("still has files", "--repeat fees=3.2");

    run(pool.job("undo", "ALTER TABLE fees DROP PARTITION (Depot = 'oslo')")).succeeds();
    assertThat(run(script, "--repeat", "fees=3.2").succeeds().out()).isEqualTo("4\toslo\n");
  }

  @Test
  void aSkippedAppendKeepsItsRows() {
    String rows = " SELECT id, IF(id = 0, NULL, 'a/b') FROM range(0, 4, 1, 2)";
    Path withSerDe = interrupted("notes", "STORED AS TEXTFILE", "INSERT INTO notes" + rows);
    Path withFormat = interrupted("rates", "USING orc", "INSERT INTO rates" + rows);

    assertThat(run(withSerDe, "--skip", "notes=3").succeeds().out()).isEqualTo("4\ta/b\n");
    assertThat(run(withFormat, "--skip", "rates=3").succeeds().out()).isEqualTo("4\ta/b\n");
  }

  @Test
  void anOverwriteThatMovedOnlySomeFilesIsRepeatedInFull() throws IOException {
    String insert =
        "INSERT OVERWRITE scans PARTITION (Depot = 'oslo') IF NOT EXISTS FROM range(0, 4, 1, 2) SELECT id";
    Path script = interrupted("scans", "STORED AS TEXTFILE", insert);
    Files.delete(
        pool.folder().resolve("warehouse/scans/depot=oslo").files().stream()
            .filter(file -> file.getFileName().toString().startsWith("part-"))
            .findFirst()
            .orElseThrow());

    assertThat(run(script).succeeds().out()).isEqualTo("4\toslo\n");
  }

  @Test
  void anOverwriteReplacesTheFilesOfItsEarlierTry() {
    String insert =
        "INSERT OVERWRITE trips PARTITION (Depot = 'oslo') FROM range(0, 4, 1, 2) SELECT id";
    Path script = interrupted("trips", "STORED AS TEXTFILE", insert);

    assertThat(run(script).succeeds().out()).isEqualTo("4\toslo\n");
  }

  @Test
  void soDoesAnOverwriteThatStartsAfresh() {
    for (String depot : List.of("PARTITION (Depot = 'oslo') SELECT id", "SELECT id, 'oslo'")) {
      String table = "days" + depot.length();
      String insert = "INSERT OVERWRITE %s %s FROM range(0, 4, 1, 2)".formatted(table, depot);
      Path script = interrupted(table, "STORED AS TEXTFILE", insert);

      assertThat(run(script, "--forget-writes").succeeds().out()).isEqualTo("4\toslo\n");
    }
  }

  @Test
  void noLaterRunAppendsBesideFilesThatNoQueryShows() {
    Map<String, String> tables =
        Map.of(
            "STORED AS TEXTFILE", "PARTITION (Depot = 'oslo') SELECT id",
            "STORED AS SEQUENCEFILE", "SELECT id, 'oslo'",
            "USING parquet", "SELECT id, 'oslo'");
    tables.forEach(
        (format, rows) -> {
          String table = "legs" + format.length();
          String insert = "INSERT INTO %s %s FROM range(0, 4, 1, 2)".formatted(table, rows);
          Path script = interrupted(table, format, insert);
          Path byHand = pool.job("by_hand", SCRIPT.formatted(table, format, insert));

          run(script, "--forget-writes").failsSaying("no query shows", "oslo");
          runAs("new " + table, byHand).failsSaying("no query shows");

          pool.job("by_hand", SCRIPT.formatted(table, format, insert.replace("oslo", "bergen")));
          assertThat(runAs("other " + table, byHand).succeeds().out()).isEqualTo("4\tbergen\n");
        });
  }

  @Test
  void norDoesAProgram() {
    String code =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.enableHiveSupport().getOrCreate()
        spark.sql("CREATE TABLE IF NOT EXISTS stops (id BIGINT, day INT) USING parquet PARTITIONED BY (day)")
        spark.range(4).selectExpr("id", "1 AS day").write.partitionBy("day").mode("append").saveAsTable("stops")
        print(spark.table("stops").count())
        """;
    Path program = pool.folder().write("stops.py", code);
    interrupt(program);

    run(program, "--forget-writes").failsSaying("no query shows");

    pool.folder().resolve("warehouse/stops/day=1").delete();
    assertThat(run(program, "--forget-writes").succeeds().out()).isEqualTo("4\n");
  }

  @Test
  void aRetryDoesNotBringBackAPartitionThatWasDroppedFromAnExternalTable() {
    String format = "STORED AS PARQUET LOCATION '%s'".formatted(pool.folder().root() + "/tolls");
    Path script = interrupted("tolls", format, "INSERT INTO tolls SELECT id, 'oslo' FROM range(4)");
    String add = "ALTER TABLE default.tolls ADD PARTITION (Depot = 'oslo')";
    run(pool.job("mend", add + ";" + add.replace("ADD", "DROP"))).succeeds();

    run(script).failsSaying("cannot be resumed");
    assertThat(run(pool.job("look", "SHOW PARTITIONS tolls; SELECT 1")).succeeds().out())
        .isEqualTo("1\n");

    run(script, "--skip", "tolls=3").failsSaying("no query shows", add);
    run(pool.job("keep", add)).succeeds();
    assertThat(run(script).succeeds().out()).isEqualTo("4\toslo\n");
  }

  private Path interrupted(String table, String format, String insert) {
    Path script = pool.job(table, SCRIPT.formatted(table, format, insert));
    interrupt(script);
    return script;
  }

  private void interrupt(Path script) {
    holds.write("refuse partitions", "");
    Outcome outcome = run(script);
    holds.resolve("refuse partitions").delete();
    assertThat(outcome.status()).isOne();
    assertThat(outcome.err()).contains("no partition is added now");
  }

  private Outcome run(Path script, Object... options) {
    return runAs(script.getFileName().toString(), script, options);
  }

  private Outcome runAs(String id, Path script, Object... options) {
    return pool.carpool("run", "--run-id", id, metastore.options(), options, script);
  }
}
