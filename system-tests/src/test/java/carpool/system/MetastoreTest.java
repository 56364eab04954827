package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Hdfs;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Jars;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import carpool.system.lake.Iceberg;
import carpool.system.lake.StockSpark;
import carpool.system.lake.ThriftMetastore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Programs on a lake: a real Hive metastore, with its tables on HDFS. */
@InjectsFaults
class MetastoreTest {
  private static final Path PROGRAMS =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake");

  private final TestPool pool = new TestPool("metastore");
  private Hdfs hdfs;
  private ThriftMetastore metastore;

  @BeforeAll
  void start() throws Exception {
    hdfs = new Hdfs(pool.folder().resolve("hdfs"));
    metastore = new ThriftMetastore(pool.folder().resolve("metastore"), onHdfs("warehouse"));
    // Without a link of its own, from which it could not reach the lake.
    pool.carpool("up", "--nodes", "0,3,0").succeeds();
    pool.carpool("load", "rates", pool.folder().write("rates.csv", "rate\n7\n")).succeeds();
  }

  @AfterAll
  void stop() {
    metastore.close();
    hdfs.close();
    pool.close();
  }

  @Test
  void everydayStatementsGiveStockSparksResults() throws Exception {
    Path program = PROGRAMS.resolve("everyday.py");
    Path script = PROGRAMS.resolve("everyday.sql");
    Object[] iceberg = Iceberg.options("hive");
    var ours =
        CompletableFuture.supplyAsync(
            () ->
                pool.carpool(
                    "run", metastore.options(), iceberg, program, "--", script, onHdfs("files")),
            task -> new Thread(task).start());

    try (var theirs = new ThriftMetastore(pool.folder().resolve("stock"), onHdfs("stock"))) {
      Outcome stock =
          StockSpark.submit(
                  theirs.options(),
                  "--conf=spark.sql.warehouse.dir=" + onHdfs("stock"),
                  iceberg,
                  program,
                  script,
                  onHdfs("stock-files"))
              .join();
      Outcome run = ours.join();

      assertThat(stock.status()).as(stock.out()).isZero();
      assertThat(run.succeeds().out().lines())
          .containsExactlyElementsOf(stock.out().lines().toList());
      assertThat(run.out()).contains("[('d1', 4), ('d2', 101), ('d4', 100), ('d9', 1)]");
    }
    assertThat(hdfs.names("/warehouse/dw.db")).isEqualTo(hdfs.names("/stock/dw.db"));
    assertThat(pool.tables()).containsExactly("rates");
    pool.carpool("reference", "everyday", pool.folder().resolve("reference").root())
        .failsSaying("has no reference");
  }

  @Test
  void hiveSiteNamesTheMetastoreAndNeitherCatalogStandsInForTheOther() throws Exception {
    Path site = pool.folder().write("site/hive-site.xml", metastore.hiveSite());
    Path program =
        program(
            "both",
            "",
            """
            assert not spark.catalog.tableExists("rates")
            spark.sql("CREATE TABLE doubled USING parquet AS SELECT rate * 2 AS n FROM carpool.default.rates")
            assert not spark.catalog.tableExists("carpool.default.doubled")
            spark.table("doubled").write.saveAsTable("carpool.default.back")
            thread = threading.Thread(target=lambda: print(spark.table("doubled").union(spark.table("carpool.default.back")).collect()))
            thread.start()
            thread.join()
            spark.sql("DROP TABLE carpool.default.back")
            """);

    Outcome run = pool.carpool("run", "--files", site, program);

    assertThat(run.succeeds().out()).isEqualTo("[Row(n=14), Row(n=14)]\n");
    assertThat(hdfs.names("/warehouse")).contains("doubled");
  }

  @Test
  void aScriptRunsItsStatementsUpToTheOneThatFails() throws Exception {
    Path script =
        pool.job(
            "daily",
            """
            CREATE TABLE daily (n INT) PARTITIONED BY (day STRING) STORED AS PARQUET;
            INSERT OVERWRITE daily PARTITION (day = '${hivevar:day}') VALUES (1);
            -- Only the pool has a table of this name.
            INSERT INTO daily SELECT rate, 'tue' FROM rates;
            DROP TABLE daily;
            """);

    pool.carpool("run", metastore.options(), "--set", "day=mon", script)
        .failsSaying(
            "error in daily.sql, line 4, statement 3 of 4: INSERT INTO daily",
            "TABLE_OR_VIEW_NOT_FOUND",
            "Statements 1 to 2 took effect");

    Outcome query = pool.carpool("run", metastore.options(), pool.job("query", "FROM daily"));
    assertThat(query.succeeds().out()).isEqualTo("1\tmon\n");
  }

  @Test
  void eachInsertOfAStatementReadsTheLakeAsItWasAtTheStart() {
    StringBuilder script = new StringBuilder();
    for (String format : List.of("USING parquet", "STORED AS TEXTFILE")) {
      script.append(
          """
          CREATE DATABASE several; USE several;
          CREATE TABLE known %1$s AS SELECT id FROM range(10);
          CREATE TABLE billed (id BIGINT) %1$s;
          CREATE VIEW fresh AS SELECT id FROM range(20) LEFT ANTI JOIN known USING (id);
          FROM fresh INSERT INTO known SELECT id INSERT INTO billed SELECT id;
          SELECT (SELECT count(*) FROM known), (SELECT count(*) FROM billed);
          FROM (SELECT id FROM known UNION ALL SELECT id FROM billed)
            INSERT INTO known SELECT id INSERT INTO billed SELECT id;
          SELECT (SELECT count(*) FROM known), (SELECT count(*) FROM billed);
          USE default; DROP DATABASE several CASCADE;
          """
              .formatted(format));
    }
    script.append(
        """
        CREATE TABLE parts (id BIGINT) PARTITIONED BY (state STRING) STORED AS TEXTFILE;
        CREATE TABLE archive (id BIGINT) USING parquet;
        INSERT INTO parts PARTITION (state = 'open') SELECT id FROM range(10);
        FROM parts
          INSERT OVERWRITE parts PARTITION (state = 'open') SELECT id WHERE id < 4
          INSERT INTO archive SELECT id WHERE id >= 4;
        FROM (SELECT id FROM parts WHERE state = 'open')
          INSERT OVERWRITE parts PARTITION (state = 'low') SELECT id WHERE id < 1
          INSERT OVERWRITE parts PARTITION (state = 'high') SELECT id WHERE id >= 1;
        """);
    String counts = "SELECT count(*), (SELECT count(*) FROM archive) FROM parts";

    assertThat(sql(script + counts).succeeds().out())
        .isEqualTo("20\t10\n50\t40\n".repeat(2) + "8\t6\n");
    sql("""
        FROM parts
          INSERT OVERWRITE parts PARTITION (state = 'open') SELECT id WHERE id < 1
          INSERT INTO parts PARTITION (state = 'done') SELECT id WHERE id >= 1""")
        .failsSaying("overwrites", "Nothing was written");
    assertThat(sql(counts).succeeds().out()).isEqualTo("8\t6\n");
  }

  @Test
  void anOverwriteRemovesAPartitionThatHasALocationOfItsOwn() throws Exception {
    String script =
        """
        INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 1 AS id;
        CREATE TABLE moved (id INT, day STRING) USING parquet PARTITIONED BY (day);
        ALTER TABLE moved ADD PARTITION (day = 'old') LOCATION '%1$s';
        FROM moved;
        INSERT OVERWRITE moved VALUES (2, 'new');
        FROM moved"""
            .formatted(onHdfs("cold/old"));

    assertThat(sql(script).succeeds().out()).isEqualTo("1\told\n2\tnew\n");
    assertThat(hdfs.names("/cold")).isEmpty();
  }

  private Outcome sql(String statements) {
    return pool.carpool("sql", metastore.options(), "-e", statements);
  }

  @Test
  void codeNamesTheMetastoreAndItsDdlCountsAsAWrite() {
    Path program =
        program(
            "ddl",
            ".config('hive.metastore.uris', '%s')".formatted(metastore.uri()),
            "spark.sql('CREATE VIEW one AS SELECT 1 AS n')\nraise SystemExit(1)");

    pool.carpool("run", program).failsSaying("confirmed: create table default.one");
  }

  @Test
  void aMetastoreThatIsNamedTooLateIsRefused() {
    String body =
        """
        spark.conf.set("hive.metastore.uris", "%1$s")
        try:
            raise SystemExit(f"it read {spark.table('rates').count()} of the pool's rows")
        except Exception as refusal:
            assert "has chosen its catalog already" in str(refusal)
        spark.stop()
        print(SparkSession.builder.config("hive.metastore.uris", "%1$s").getOrCreate().table("rates").count())
        """;

    Outcome run = pool.carpool("run", program("late", "", body.formatted(metastore.uri())));

    assertThat(run.status()).isEqualTo(1);
    assertThat(run.err()).contains("must name the same Hive metastore");
  }

  @Test
  void aJarThatAsksForHiveWithoutAMetastoreIsRefused() {
    String source =
        """
        public class AsksForHive {
          public static void main(String[] arguments) {
            new org.apache.spark.SparkContext();
            org.apache.spark.sql.SparkSession.builder().enableHiveSupport().getOrCreate().sql("SHOW TABLES");
          }
        }
        """;
    Path jar = Jars.build(pool.folder().write("AsksForHive.java", source), pool.folder());

    Outcome run = pool.carpool("run", jar);

    assertThat(run.status()).isEqualTo(1);
    assertThat(run.err()).contains("names no Hive metastore");
  }

  @Test
  void aNotebookUsesTheMetastore() {
    Outcome notebook =
        Python.run(
            PROGRAMS.resolve("notebook.py"),
            Host.ROOT.resolve("carpool"),
            "connect",
            "--dir=" + pool.folder().root().resolve("pool"),
            "--conf=spark.hadoop.hive.metastore.uris=" + metastore.uri());

    assertThat(notebook.succeeds().out()).isEqualTo("spark_catalog 45\n");
  }

  @Test
  void aMetastoreThatIsDownIsAClearErrorAndChangesNothing() throws Exception {
    try (var doomed = new ThriftMetastore(pool.folder().resolve("doomed"), onHdfs("doomed"))) {
      String create = "spark.sql('CREATE TABLE IF NOT EXISTS ledger (n INT) STORED AS PARQUET')";
      Path losing = program("losing", "", "os.kill(%d, 9)\n%s".formatted(doomed.pid(), create));
      Path marker = pool.folder().root().resolve("started");
      Path later = pool.folder().write("later.py", "open('%s', 'w')".formatted(marker));
      String message = "cannot reach the Hive metastore at " + doomed.uri();
      String noDelay = "--conf=spark.hadoop.hive.metastore.client.connect.retry.delay=0s";

      Outcome lost = pool.carpool("run", doomed.options(), noDelay, losing);
      pool.carpool("run", doomed.options(), later).failsSaying(message);
      pool.carpool("run", doomed.options(), pool.job("script", "DROP TABLE IF EXISTS rates"))
          .failsSaying(message);

      assertThat(lost.status()).isEqualTo(1);
      assertThat(lost.err()).contains(message);
      assertThat(marker).doesNotExist();
      assertThat(pool.tables()).containsExactly("rates");
    }
  }

  private Path program(String name, String builderCalls, String body) {
    String start =
        """
        import os, threading
        from pyspark.sql import SparkSession
        spark = SparkSession.builder%s.enableHiveSupport().getOrCreate()
        """;
    return pool.folder().write(name + ".py", start.formatted(builderCalls) + body);
  }

  private String onHdfs(String folder) {
    return "hdfs://" + hdfs.address() + "/" + folder;
  }
}
