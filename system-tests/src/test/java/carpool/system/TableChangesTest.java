package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.ExecutorSyncs;
import carpool.system.harness.FileTree;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import carpool.system.lake.Delta;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Statements that change tables, and other table formats. It knows only commands and SQL. */
class TableChangesTest {
  private static final Path PROGRAMS = Path.of("src/test/resources/programs").toAbsolutePath();
  private static final String DAYS =
      "SELECT range::INT AS id, (range // 100)::INT AS day FROM range(%d, %d)";

  private final TestPool pool = new TestPool("table-changes");

  @BeforeAll
  void start() {
    pool.up("--nodes", "0,3,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void overwritingPartitionsSparesTheOthersAndAnAppendStillKnowsTheFiles() {
    Path scans = pool.oracle().addFolders("scans", "day", DAYS.formatted(0, 400));
    pool.carpool("load", "scans", scans).succeeds();
    String perDay = "SELECT day, count(*) FROM scans GROUP BY day";

    assertThat(
            sql(
                "CREATE TABLE hive (id INT) PARTITIONED BY (day INT) STORED AS PARQUET",
                "INSERT INTO hive VALUES (1, 1), (2, 2)",
                "INSERT OVERWRITE hive PARTITION (day) VALUES (3, 2)",
                "SELECT * FROM hive",
                "SET spark.sql.sources.partitionOverwriteMode = dynamic",
                "INSERT OVERWRITE scans SELECT id, 1 FROM range(10)",
                "INSERT OVERWRITE scans SELECT id, 2 FROM range(10)",
                "INSERT OVERWRITE hive PARTITION (day = 1) SELECT 1 WHERE false",
                "SELECT * FROM hive",
                perDay))
        .containsExactly("1:1 3:2", "3:2", "0:100 1:10 2:10 3:100");

    pool.oracle().addFolders("scans", "day", DAYS.formatted(400, 500));
    pool.carpool("load", "--append", "scans", scans).succeeds();
    assertThat(sql(perDay, "INSERT OVERWRITE scans SELECT * FROM scans WHERE day > 2"))
        .containsExactly("0:100 1:10 2:10 3:100 4:100");

    pool.carpool("load", "--append", "scans", scans).succeeds();
    assertJobAnswers("per_day", perDay, "VALUES (3, 100), (4, 100)");
  }

  @Test
  void anAppendFillsATruncatedPartitionAgainButNotBesideItsCorrection() {
    pool.folder().write("refills/day=1/rows.csv", "id\n1\n");
    Path files = pool.folder().write("refills/day=2/rows.csv", "id\n2\n").getParent().getParent();
    pool.carpool("load", "refills", files).succeeds();
    String truncate = "TRUNCATE TABLE refills PARTITION (day = 2)";
    assertThat(sql(truncate, "SELECT * FROM refills")).containsExactly("1:1");

    pool.carpool("load", "--append", "refills", files).succeeds();
    assertThat(sql("SELECT * FROM refills", truncate, "INSERT INTO refills VALUES (9, 2)"))
        .containsExactly("1:1 2:2");

    pool.carpool("load", "--append", "refills", files).failsSaying("a program has saved rows");
  }

  @Test
  void theFolderOfTheEmptyStringIsNotThePartitionOfNulls() {
    pool.folder().write("depots/k=/rows.csv", "id\n1\n");
    pool.folder().write("depots/k=__HIVE_DEFAULT_PARTITION__/rows.csv", "id\n2\n");
    Path depots = pool.folder().write("depots/k=a/rows.csv", "id\n3\n").getParent().getParent();
    pool.carpool("load", "depots", depots).succeeds();
    String all = "SELECT * FROM depots";

    assertThat(
            sql(
                "INSERT OVERWRITE depots PARTITION (k = NULL) VALUES (4)",
                all,
                "SET spark.sql.sources.partitionOverwriteMode = dynamic",
                "INSERT OVERWRITE depots VALUES (5, NULL)",
                "INSERT OVERWRITE depots VALUES (6, 'a')",
                all,
                "INSERT INTO depots REPLACE WHERE k = '' VALUES (7, 'b')",
                "INSERT OVERWRITE depots VALUES (8, '')",
                all))
        .containsExactly("1: 3:a 4:None", "refused", "1: 4:None 6:a", "6:a 7:b 8:None");
  }

  @Test
  void aTableKeepsTheOverwriteModeOfTheWriteThatMadeIt() {
    Outcome run = pool.carpool("run", PROGRAMS.resolve("overwrite_modes.py")).succeeds();

    assertThat(run.out().lines())
        .containsExactly("[0, 1, 2]", "[0, 1, 2]", "[0, 1, 2]", "[1]", "[1]", "refused [0, 1, 2]");
  }

  @Test
  void aWriteThatAnotherOvertakesNeverLeavesTheRowsOfBoth() {
    Path gates = pool.folder().root().resolve("gates");

    Outcome run = pool.carpool("run", PROGRAMS.resolve("racing_writes.py"), "--", gates);

    assertThat(run.succeeds().out().lines())
        .containsExactly(
            "same: would lose them: 2:1",
            "other: done: 1:2 2:1 2:3",
            "append: would lose them: 1:2 2:1 2:3 2:4",
            "one_segment: done: 0:3 1:1 2:2",
            "drop: dropped or replaced:",
            "create: ALREADY_EXISTS: 2",
            "ignore: done: 2",
            "save: ALREADY_EXISTS: 2",
            "write_to: ALREADY_EXISTS: 2",
            "save_append: done: 1 2",
            "rename: dropped or replaced:",
            "namesake: dropped or replaced:",
            "truncate: bring them back:");
  }

  @Test
  void aWriteChangesTheTableThatItNamedAsSparkWould() {
    Path files = pool.folder().root().resolve("cases");

    Outcome run = pool.carpool("run", PROGRAMS.resolve("table_writes.py"), "--", files);

    assertThat(run.succeeds().out().lines())
        .containsExactly(
            "overwrite first, refused: 1:1 2:2 | none",
            "overwrite first, refused: 1:1 2:2 | none",
            "overwrite last: 1:1 | 2:2",
            "append first: 1:1 5:5 | 1:1",
            "two partitions: 7:1 8:5",
            "last fails, refused: 7:1 8:5 | 1:1",
            "mixed, refused: 7:1 8:5 | 1:1",
            "mixed, refused: 7:1 8:5 | 1:1",
            "mixed, refused: 7:1 8:5 | 1:1",
            "mixed, refused: 7:1 8:5 | 1:1",
            "two exports: 7:1 8:5 | 7:1",
            "one segment twice: 7:1 9:2",
            "truncate day = 3, depot = 'a', refused: 1:1:a 2:2:a",
            "truncate day = 3, done: 1:1:a 2:2:a",
            "truncate DAY = 1, depot = 'a', done: 2:2:a",
            "hive: 1:1 9:2 | 1:1 9:2",
            "dynamic option, replaceWhere refused: 1:1 9:2",
            "static option: 9:2",
            "odd partitions: 2:4DFC 2:None",
            "observed: 2",
            "zeros: 2:-0.0 3:0.0 | 3:0.0 4:-0.0",
            "letters: 2:A 3:a | 3:a 4:A",
            "cases: 1:2 | {\"id\":1,\"ID\":2}",
            "cases read: 1:2 | 1:2",
            "field ids: 1:2 2:1",
            "made again: refused",
            "replaced: refused",
            "swapped: refused",
            "truncated: done",
            "saved over: 0 1 | 0 1");
  }

  /** The program is named like its table, and one of its two writes fails. */
  @Test
  void aProgramsOutputHasOnlyTheRowsThatItWroteAndDoesNotHideTheirTable() {
    pool.carpool(
            "load", "ledger", pool.oracle().addFolders("ledger", "day", DAYS.formatted(0, 200)))
        .succeeds();
    String night =
        """
        jobs.fresh = { needs = { written = "ledger" }, sql = "SELECT count(*) FROM written" }
        jobs.whole = { needs = "ledger", sql = "SELECT count(*) FROM ledger" }
        [jobs.ledger]
        file = "%s"
        python = "%s"
        args = [
          "INSERT OVERWRITE ledger PARTITION (day = 1) SELECT id FROM range(7)",
          "INSERT OVERWRITE DIRECTORY '/proc/nowhere' USING parquet SELECT 1",
        ]
        """
            .formatted(PROGRAMS.resolve("statements.py"), Python.COMMAND);

    pool.carpool("run", pool.folder().write("ledger.toml", night)).succeeds();

    pool.oracle().assertAnswers(pool.get("fresh"), "SELECT 7");
    pool.oracle().assertAnswers(pool.get("whole"), "SELECT 107");
  }

  /** The program also overwrites a partition dynamically, and logs a warning. */
  @Test
  void columnsKeepTheirMetadataAsInStockSpark() {
    Outcome run = pool.carpool("run", PROGRAMS.resolve("column_metadata.py")).succeeds();

    String metadata =
        """
        {"day": {"comment": "of the scan", "key": true}, \
        "weight": {"comment": "net", "range": {"max": 9}, "unit": "g"}}""";
    assertThat(run.out().lines()).containsExactly(metadata, metadata);
    assertThat(pool.report().json().toString()).doesNotContain("not deterministic");
    assertThat(pool.carpool("logs", "column_metadata").out())
        .contains("WARN Scale: uncalibrated")
        .containsOnlyOnce("WARN");
  }

  @Test
  void temporaryViewsAreListedAndPartitionCommandsSayWhatToDoInstead() {
    Object[] statements = {
      "CREATE DATABASE shown",
      "CREATE TABLE shown.days (id INT) PARTITIONED BY (day INT)",
      "CREATE TEMPORARY VIEW recent AS SELECT 1",
      "SHOW TABLES IN shown",
      "SHOW TABLES IN shown LIKE 'd*'",
      "SHOW PARTITIONS shown.days",
      "ALTER TABLE shown.days DROP PARTITION (day = 1)"
    };
    Outcome run = pool.carpool("run", PROGRAMS.resolve("statements.py"), "--", statements);

    assertThat(run.succeeds().out().lines())
        .containsExactly(":recent:True shown:days:False", "shown:days:False", "refused", "refused");
    assertThat(pool.carpool("logs", "statements").out())
        .contains("use SELECT DISTINCT", "use INSERT OVERWRITE");
  }

  @Test
  void replacingATableByItsColumnsEmptiesIt() {
    assertThat(
            sql(
                "CREATE OR REPLACE TABLE daily (id INT)",
                "INSERT INTO daily VALUES (1)",
                "CREATE OR REPLACE TABLE daily (id INT)",
                "INSERT INTO daily VALUES (2)",
                "SELECT * FROM daily",
                "REPLACE TABLE daily (id INT, note STRING)",
                "SELECT note FROM daily"))
        .containsExactly("2", "no rows");
  }

  @Test
  void aTableInADatabaseIsNotTheOneWithUnderscoresInItsName() {
    assertThat(
            sql(
                "CREATE DATABASE stg",
                "CREATE DATABASE mart",
                "CREATE OR REPLACE TABLE stg__orders AS SELECT 1 AS id",
                "CREATE OR REPLACE TABLE stg.orders AS SELECT 2 AS id",
                "CREATE TABLE mart.orders AS SELECT * FROM stg.orders",
                "SELECT * FROM stg__orders",
                "DROP DATABASE stg CASCADE",
                "SELECT * FROM stg__orders",
                "SELECT * FROM stg.orders",
                "CREATE TABLE stg.orders (id INT)"))
        .containsExactly("1", "1", "refused", "refused");

    assertJobAnswers(
        "both",
        "SELECT a.id, orders.id AS b FROM default.stg__orders a, mart.orders",
        "VALUES (1, 2)");
  }

  @Test
  void lengthLimitedColumnsAreCheckedPaddedAndReadByJobs() {
    Path copy = pool.folder().resolve("hub-copy").root();
    assertThat(
            sql(
                "CREATE TABLE hub (name VARCHAR(5), code CHAR(3))",
                "INSERT INTO hub VALUES ('north', 'n')",
                "INSERT INTO hub VALUES ('north-east', 'ne')",
                "INSERT OVERWRITE DIRECTORY '" + copy + "' USING parquet SELECT * FROM hub",
                "SELECT name, length(code) FROM hub WHERE code = 'n'"))
        .containsExactly("refused", "north:3");

    assertJobAnswers("unrelated", "SELECT 1 AS hub", "VALUES (1)");

    Path unchecked = pool.folder().write("hub.csv", "name,code\nnorth-east,ne\n");
    pool.carpool("load", "--append", "hub", unchecked).failsSaying("VARCHAR(5)", "INSERT");
    pool.carpool("load", "--append", "hub", copy).failsSaying("that are also in");
    pool.carpool("load", "--append", "--confirm-new", "hub", copy).succeeds();
    assertJobAnswers(
        "related", "SELECT * FROM hub WHERE code = 'n'", "SELECT 'north', 'n  ' FROM range(2)");
  }

  @Test
  void programsWriteDeltaTablesSideBySideAndDoNotReadDeletedRows() throws IOException {
    // The first program starts the executors that those with the same jars then share.
    writeDelta("earlier").succeeds();
    var syncs = new ExecutorSyncs(pool);
    List<Outcome> runs =
        Stream.of("first", "second")
            .map(
                name ->
                    CompletableFuture.supplyAsync(
                        () -> writeDelta(name), task -> new Thread(task).start()))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    assertThat(runs).allSatisfy(run -> assertThat(run.succeeds().out()).isEqualTo("90\n"));
    FileTree table = pool.folder().resolve("first");
    List<Path> dataFiles =
        table.files().stream().filter(file -> file.getParent().equals(table.root())).toList();
    assertThat(dataFiles).isNotEmpty();
    assertThat(syncs.stop()).containsAll(dataFiles).contains(table.root());

    pool.carpool("load", "lake", pool.folder().resolve("first").root()).failsSaying("Delta Lake");
    assertThat(pool.tables()).doesNotContain("lake");
  }

  @Test
  void loadRefusesTheFilesOfAnIcebergTable() {
    Path data = pool.oracle().addFolders("ice_data", "day", DAYS.formatted(0, 200));
    Path table = pool.folder().write("ice/metadata/v1.metadata.json", "{}").getParent().getParent();
    assertThat(data.toFile().renameTo(table.resolve("data").toFile())).isTrue();

    pool.carpool("load", "ice", table).failsSaying("Apache Iceberg", "saveAsTable");
    pool.carpool("load", "ice", table.resolve("data/day=1")).failsSaying("Apache Iceberg");
    assertThat(pool.tables()).doesNotContain("ice");
  }

  private Outcome writeDelta(String name) {
    Path script = pool.folder().root().resolve(name + ".py");
    Unchecked.call(() -> Files.copy(PROGRAMS.resolve("delta.py"), script));
    String jars = Delta.jars();
    return pool.carpool("run", "--jars", jars, script, "--", pool.folder().resolve(name).root());
  }

  @Test
  void anAppendDoesNotAddTheFilesThatAProgramHasSaved() {
    Path parcels = pool.oracle().addFolders("parcels", "day", DAYS.formatted(0, 200));
    String read = "SELECT * FROM parquet.`" + parcels + "`";
    assertThat(
            sql(
                "CREATE TABLE parcels PARTITIONED BY (day) AS " + read,
                "INSERT OVERWRITE parcels SELECT * FROM parcels",
                "CACHE TABLE cached AS " + read,
                "CREATE TABLE from_cache PARTITIONED BY (day) AS SELECT * FROM cached"))
        .isEmpty();
    pool.carpool("load", "--append", "from_cache", parcels).failsSaying("a program");
    pool.oracle().addFolders("parcels", "day", DAYS.formatted(200, 300));

    pool.carpool("load", "--append", "parcels", parcels).failsSaying("a program", "--sync");
    pool.carpool("load", "--append", "parcels", parcels.resolve("day=2")).succeeds();
    pool.carpool("load", "--sync", "--delete", "parcels", parcels).succeeds();
    pool.carpool("load", "--append", "parcels", parcels).succeeds();
    assertJobAnswers("all_parcels", "SELECT id, day FROM parcels", DAYS.formatted(0, 300));

    assertThat(sql("REPLACE TABLE parcels PARTITIONED BY (day) AS TABLE parcels")).isEmpty();
    pool.carpool("load", "--append", "parcels", parcels).failsSaying("a program");
  }

  @Test
  void norThoseWhoseRowsItSavedByADetour() {
    FileTree logs = pool.folder().resolve("detours");
    String monday = "{\"id\": 1, \"hub\": \"Oslo\"}";
    logs.write("day=2026-03-02/a.json", monday);
    Path tuesday = logs.write("day=2026-03-03/a.json", "{\"id\": 2, \"hub\": \"Rome\"}");
    String program =
        """
        import datetime, json, sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        folder = sys.argv[1] + "/day=2026-03-02"
        rows = spark.read.option("basePath", sys.argv[1]).json(folder)
        changed = rows.withColumn("id", rows.id + 10).localCheckpoint()
        changed.write.saveAsTable("by_checkpoint", partitionBy="day")
        spark.sql("INSERT OVERWRITE by_checkpoint SELECT * FROM by_checkpoint")
        spark.table("by_checkpoint").write.saveAsTable("by_table", partitionBy="day")
        row = json.load(open(folder + "/a.json")) | {"day": datetime.date(2026, 3, 2)}
        spark.createDataFrame([row], rows.schema).write.saveAsTable("by_hand", partitionBy="day")
        values = spark.sql("SELECT * FROM VALUES ('Oslo', 7L, DATE '2026-03-02') v(hub, id, day)")
        values.write.saveAsTable("by_values", partitionBy="day")
        """;
    pool.carpool("run", pool.folder().write("detours.py", program), "--", logs.root()).succeeds();

    for (String table : List.of("by_checkpoint", "by_table")) {
      pool.carpool("load", "--append", table, logs.root()).failsSaying("may have read from");
    }
    logs.write("day=2026-03-02/a.json", monday);
    pool.carpool("load", "--append", "by_hand", logs.root()).failsSaying("that are also in");

    for (String table : List.of("by_checkpoint", "by_table")) {
      pool.carpool("load", "--append", table, logs.root()).failsSaying("an earlier version of");
    }

    Path late = logs.write("day=2026-03-02/late.json", "{\"id\": 3, \"hub\": \"Bern\"}");
    pool.carpool("load", "--append", "by_checkpoint", tuesday.getParent()).succeeds();
    pool.carpool("load", "--append", "--trust", "new-rows", "by_checkpoint", late).succeeds();
    pool.carpool("load", "--append", "by_values", late).succeeds();
    assertJobAnswers("all_ids", "SELECT id FROM by_checkpoint", "VALUES (2), (3), (11)");
  }

  @Test
  void aProgramThatRewritesATableFromItselfHasAReference() {
    pool.carpool("load", "stock", pool.folder().write("stock.csv", "id\n1\n2\n")).succeeds();
    String program =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        print(spark.table("stock").collect())
        spark.sql("INSERT OVERWRITE stock SELECT * FROM stock WHERE id > 1")
        """;
    pool.carpool("run", pool.folder().write("prune.py", program)).succeeds();

    pool.get("prune").assertIdenticalTo(pool.reference("prune"));
  }

  /** A line for each query, with its rows in order, and one for each statement that is refused. */
  private List<String> sql(String... statements) {
    Outcome run = pool.carpool("run", PROGRAMS.resolve("statements.py"), "--", statements);
    return run.succeeds().out().lines().toList();
  }

  private void assertJobAnswers(String job, String query, String expected) {
    pool.carpool("run", pool.job(job, query)).succeeds();
    pool.oracle().assertAnswers(pool.get(job), expected);
  }
}
