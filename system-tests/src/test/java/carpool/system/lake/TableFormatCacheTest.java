package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * After each step of a random history, a cached table has the rows that its format's own reader
 * finds. {@code -Dhistory.seed} and {@code -Dhistory.rounds} draw other histories.
 */
class TableFormatCacheTest {
  private static final Path PROGRAM =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/table_history.py");

  private static final Path CASES = PROGRAM.resolveSibling("iceberg_cases.py");

  private final TestPool pool = new TestPool("table-format-cache");

  @BeforeAll
  void start() {
    pool.up("--nodes", "0,2,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void iceberg() {
    Outcome run = history("iceberg", Iceberg.options("hadoop"), "ice.db.*");

    assertThat(run.out())
        .contains(
            "delete_by_value",
            "change_partitions",
            "expire",
            "twice in place",
            "twice in place",
            "twice from copies");
    assertThat(run.err())
        .contains("ice.db.t was read in place, and not from the cache: the query samples");
  }

  @Test
  void delta() {
    Outcome run = history("delta", Delta.options(), pool.folder().root().resolve("delta/db/t"));

    assertThat(run.out()).contains("merge", "swap_names", "expire", "read twice");
  }

  @Test
  void aStatementReadsATableInOneWayAndCountsAsOneUse() {
    String merged = "merged [(37, False), (38, False), (39, True)]";

    assertThat(run("read_twice", "twice").out().lines())
        .containsExactly(merged, "heaviest [39] copies 2", "heaviest [39] copies 0", merged);
  }

  @Test
  void aStatementReadsOneKindOfTheJobsOwnCopyOfAPath() {
    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        rows = "SELECT least(pmod(hash(id), 100), 39) AS parcel, abs(xxhash64(id)) / 1e15d AS grams FROM range(0, 300000, 1, 3)"
        spark.sql(rows).write.parquet(sys.argv[1])
        loads = f"WITH loads AS (SELECT parcel, sum(grams) AS grams FROM parquet.`{sys.argv[1]}` GROUP BY parcel)"
        for query in ("SELECT * FROM loads WHERE grams IN (SELECT grams FROM loads)",
                      "SELECT *, uuid() FROM loads WHERE grams IN (SELECT grams FROM loads)",
                      "SELECT * FROM loads WHERE grams IN (SELECT grams FROM loads WHERE length(uuid()) > 0)",
                      "SELECT *, uuid() FROM loads l WHERE (SELECT count(*) FROM loads m WHERE m.grams = l.grams) = 1"):
            print(len(spark.sql(f"{loads} {query}").collect()))
        """;
    Path file = pool.folder().write("paths.py", script);

    Outcome run = pool.carpool("run", file, "--", pool.folder().root().resolve("scans"));

    assertThat(run.succeeds().out().lines()).containsExactly("40", "40", "40", "40");
  }

  @Test
  void noJobGetsTheDeletesThatAnotherHasReadWithANarrowerKey() {
    run("delete_by_value", "widened");

    assertThat(run("count", "widened").out()).isEqualTo("rows 300\n");
    assertThat(run("widen", "widened").out()).isEqualTo("rows 300\n");
  }

  @Test
  void aReferenceCommitsNothingToACatalogInADatabase() {
    Path folder = pool.folder().root().resolve("in-database");
    Object[] options = Iceberg.options("jdbc");
    String database =
        "--conf=spark.sql.catalog.ice.uri=jdbc:derby:%s/catalog;create=true".formatted(folder);
    for (String step : List.of("call", "commit")) {
      pool.carpool("run", "--name", step, options, database, CASES, "--", step, folder).succeeds();
    }

    pool.carpool("reference", "--run-code", "call", folder.resolve("of-call")).succeeds();
    pool.carpool("reference", "--run-code", "commit", folder.resolve("of-commit"))
        .failsSaying("through its library's own API");

    assertThat(
            pool.carpool("run", options, database, CASES, "--", "count_tidy", folder)
                .succeeds()
                .out())
        .isEqualTo("rows 2\n");
  }

  @Test
  void aSmallDeltaLogIsReadByTheProgramAndOneThatIsLargeByThePool() {
    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        table, note_bytes = sys.argv[1], int(sys.argv[2])
        rows = spark.range(10, numPartitions=1).write.format("delta")
        rows.option("userMetadata", "x" * note_bytes).save(table)
        print(len(spark.read.format("delta").load(table).where("id < 3").collect()))
        """;
    Path file = pool.folder().write("logged.py", script);
    int tasksOfAReplay = 50;

    for (int noteBytes : List.of(1, 2 << 20)) {
      Path table = pool.folder().root().resolve("logged" + noteBytes);
      Outcome run = pool.carpool("run", Delta.options(), file, "--", table, noteBytes);

      assertThat(run.succeeds().out()).isEqualTo("3\n");
      assertThat(pool.report().figure("maps_run") > tasksOfAReplay).isEqualTo(noteBytes > 1);
    }
  }

  private Outcome run(String step, String warehouse) {
    Path folder = pool.folder().root().resolve(warehouse);
    return pool.carpool("run", Iceberg.options("hadoop"), CASES, "--", step, folder).succeeds();
  }

  private Outcome history(String format, Object[] options, Object listed) {
    Object[] arguments = {
      format,
      pool.folder().root().resolve(format),
      Integer.getInteger("history.seed", 1),
      Integer.getInteger("history.rounds", 1)
    };
    return pool.carpool("run", options, "--cache", listed, PROGRAM, "--", arguments).succeeds();
  }
}
