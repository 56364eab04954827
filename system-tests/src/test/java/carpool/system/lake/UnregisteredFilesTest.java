package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Files that no query shows join their table only if its user says so. */
class UnregisteredFilesTest extends InterruptedWrites {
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
  void norDoesTheProcessThatLeftThemAndAManagedTableNeedsNoMarks() {
    Path program =
        Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/unregistered_files.py");

    Outcome run =
        pool.carpool("run", metastore.options(), program, "--", pool.folder().root(), holds.root());

    assertThat(run.succeeds().out())
        .isEqualTo(
            """
            fares was refused
            fares has 4
            fees was refused
            fees has 4
            dues has 8
            fines was refused
            fines has 4
            """);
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
}
