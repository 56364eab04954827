package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.lake.Iceberg;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

@InjectsFaults
class LocalMetastoreTest {
  private static final String NODES = "[classes.mid]\ncount = 3\ncores = 2\n";

  @Test
  void programsShareItAndItsTablesOutlastRestarts() throws IOException {
    try (var pool = new TestPool("local-metastore")) {
      pool.up("--pool", pool.folder().write("pool.toml", "metastore = 'local'\n" + NODES));
      Path[] writers = {
        program(
            pool,
            "hive",
            "CREATE TABLE days (n INT) PARTITIONED BY (day STRING) STORED AS PARQUET",
            "INSERT INTO days PARTITION (day = 'mon') VALUES (1)"),
        program(pool, "view", "CREATE DATABASE dw", "CREATE VIEW dw.two AS SELECT 2 AS n"),
        program(pool, "ice", "CREATE TABLE ice.default.three USING iceberg AS SELECT 3 AS n")
      };
      Path reader =
          program(
              pool,
              "reader",
              "SELECT n FROM days WHERE day = 'mon'",
              "FROM dw.two",
              "FROM ice.default.three");
      pool.carpool("run", Iceberg.options("hive"), writers).succeeds();
      assertAWriteSurvivesTheLossOfANode(pool);

      Path dir = pool.folder().root().resolve("pool");
      assertThat(dir.resolve("metastore/warehouse/days/day=mon")).isNotEmptyDirectory();
      long pid = Long.parseLong(Files.readString(dir.resolve("run/metastore.pid")).split(" ")[0]);
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
      pool.carpool("run", Iceberg.options("hive"), reader)
          .failsSaying("cannot reach the Hive metastore", "carpool up");

      pool.carpool("down").succeeds();
      pool.carpool("up").succeeds();
      assertThat(pool.carpool("run", Iceberg.options("hive"), reader).succeeds().out())
          .isEqualTo("1\n2\n3\n");

      pool.carpool("down").succeeds();
      assertThat(ProcessHandle.allProcesses().flatMap(it -> it.info().commandLine().stream()))
          .noneMatch(command -> command.endsWith("MetastoreMain " + dir));
      pool.folder().resolve("pool/metastore").delete();
      pool.carpool("up").failsSaying("is missing. Restore it");
    }
  }

  @Test
  void aScanOfASerDeTableReadsItsOwnColumnsAndNotThoseOfAnEarlierJob() {
    try (var pool = new TestPool("metastore-serde")) {
      pool.up("--nodes", "0,2,0", "--metastore", "local");
      String table =
          """
          CREATE TABLE fees (id BIGINT, cents BIGINT) STORED AS RCFILE;
          INSERT INTO fees SELECT id, 5 FROM range(0, 600, 1, 12)""";
      pool.carpool("sql", "-e", table).succeeds();

      for (String column : List.of("id", "cents")) {
        String query = "SELECT count(%s) FROM fees".formatted(column);
        assertThat(pool.carpool("sql", "-e", query).succeeds().out()).isEqualTo("600\n");
      }
    }
  }

  @Test
  void aQueryFindsTheRowsOfRenamesThatWereKilled() throws IOException {
    try (var pool = new TestPool("metastore-renames")) {
      pool.up("--nodes", "0,2,0", "--metastore", "local");
      String renames =
          """
          CREATE TABLE scans USING parquet PARTITIONED BY (Day) AS SELECT id, 1 AS Day FROM range(4);
          ALTER TABLE scans PARTITION (Day = 1) RENAME TO PARTITION (Day = 2);
          CREATE TABLE fees STORED AS TEXTFILE AS SELECT id FROM range(3);
          ALTER TABLE fees RENAME TO ledger""";
      pool.carpool("sql", "-e", renames).succeeds();

      // As a kill leaves them: the table's folder has moved too early, and the partition's not yet.
      Path lake = pool.folder().root().resolve("pool/metastore/warehouse");
      for (String name : List.of("ledger", "archive")) {
        Files.writeString(lake.resolve(".carpool-renaming-" + name), "[\"ledger\", \"archive\"]");
      }
      Files.move(lake.resolve("ledger"), lake.resolve("archive"));
      Files.writeString(
          lake.resolve("scans/.carpool-renaming-a-partition"),
          "[\"file:%s/scans/Day=1\", \"2\"]".formatted(lake));
      Files.move(lake.resolve("scans/Day=2"), lake.resolve("scans/Day=1"));

      String uses =
          """
          SELECT count(*) FROM scans WHERE Day = 2; SELECT count(*) FROM ledger;
          ALTER TABLE ledger RENAME TO archive; SELECT count(*) FROM archive""";
      assertThat(pool.carpool("sql", "-e", uses).succeeds().out()).isEqualTo("4\n3\n3\n");
      assertThat(lake.toFile().list()).containsExactlyInAnyOrder("scans", "archive");
    }
  }

  @Test
  void itsTableIsNeverReadInPlaceOfANeededOutput() {
    try (var pool = new TestPool("metastore-needs")) {
      pool.up("--nodes", "0,3,0", "--metastore", "local");
      pool.folder()
          .write(
              "clean.py",
              """
              from pyspark.sql import SparkSession
              rows = SparkSession.builder.getOrCreate().sql("SELECT 2 AS v")
              rows.write.option("carpool.deliver", "false").parquet("rows")
              """);
      String night =
          """
          jobs.clean.file = "clean.py"
          jobs.made.sql = "CREATE VIEW made AS SELECT 1 AS v; CREATE VIEW clean AS FROM made"
          jobs.unclear = { needs = ["clean", "made"], sql = "CREATE TABLE t AS FROM clean" }
          [jobs.clear]
          needs = ["clean", "made"]
          sql = "SELECT assert_true(m.v + c.v = 3) FROM made m, carpool.default.clean c"
          """;

      pool.carpool("run", pool.folder().write("night.toml", night))
          .failsSaying("1 of 4 jobs failed", "clean is both an output that this job needs");
    }
  }

  @Test
  void aRunningProgramGoesOnOnceItHasBeenStartedAgain() throws IOException {
    try (var pool = new TestPool("metastore-restart")) {
      pool.up("--nodes", "0,3,0", "--metastore", "local");
      String program =
          """
          import pathlib, sys, time
          from pyspark.sql import SparkSession
          spark, signals = SparkSession.builder.getOrCreate(), pathlib.Path(sys.argv[1])
          spark.sql("CREATE VIEW seven AS SELECT 7")
          (signals / "connected").touch()
          while not (signals / "restarted").exists():
              time.sleep(0.1)
          print(*spark.table("seven").first())
          """;
      Path signals = pool.folder().root();
      Path file = pool.folder().write("waits.py", program);
      var run = CompletableFuture.supplyAsync(() -> pool.carpool("run", file, "--", signals));
      Meanwhile.await("the program to connect", () -> Files.exists(signals.resolve("connected")));

      String pid = Files.readString(signals.resolve("pool/run/metastore.pid")).split(" ")[0];
      ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly();
      Meanwhile.await(
          "it to end", () -> pool.carpool("status").out().contains("metastore is down"));
      pool.carpool("up").succeeds();
      Files.createFile(signals.resolve("restarted"));

      assertThat(run.join().succeeds().out()).isEqualTo("7\n");
    }
  }

  @Test
  void itIsRefusedWhereItCouldNotServeThePool() {
    try (var pool = new TestPool("no-local-metastore")) {
      String machines =
          """
          metastore = "local"
          classes.mid.cores = 2
          nodes = [
            { name = "a", class = "mid", address = "127.0.0.2" },
            { name = "b", class = "mid", address = "127.0.0.3" },
          ]
          """;

      pool.carpool("up", "--pool", pool.folder().write("pool.toml", machines))
          .failsSaying("a pool on one host");
      pool.carpool("up", "--nodes", "0,3,0", "--metastore", "thrift://hms:9083")
          .failsSaying("only", "hive.metastore.uris");
    }
  }

  private static void assertAWriteSurvivesTheLossOfANode(TestPool pool) throws IOException {
    Path program = Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/held_write.py");
    Path signals = Files.createDirectory(pool.folder().root().resolve("signals"));
    List<TestNode> workers = pool.nodes().stream().filter(node -> !node.runsDriver()).toList();
    Predicate<TestNode> isWriting = node -> Files.exists(signals.resolve("" + node.pgid()));
    var run = CompletableFuture.supplyAsync(() -> pool.carpool("run", program, "--", signals));

    Meanwhile.await("a task to be halfway", () -> workers.stream().anyMatch(isWriting));
    workers.stream().filter(isWriting).findFirst().orElseThrow().kill();
    Files.createFile(signals.resolve("go"));

    assertThat(run.join().succeeds().out()).isEqualTo("6000 6000\n");
  }

  private static Path program(TestPool pool, String name, String... statements) {
    String script =
        """
        from pyspark.sql import SparkSession
        for statement in "%s".split(";"):
            for row in SparkSession.builder.getOrCreate().sql(statement).collect():
                print(*row)
        """;
    return pool.folder().write(name + ".py", script.formatted(String.join(";", statements)));
  }
}
