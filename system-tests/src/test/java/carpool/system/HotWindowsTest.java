package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A window's hot key is cut into ranges, on a coded pool. */
@InjectsFaults
class HotWindowsTest {
  private static final String SPLIT_SMALL_KEYS = "SET spark.carpool.hotKeys.minRows = 1000;\n";

  private final TestPool pool = new TestPool("hot-windows");

  @BeforeAll
  void start() {
    pool.up("--nodes", "4,0,0");
    String scans =
        "SELECT i AS id, CASE WHEN i % 5 < 2 THEN 7 ELSE i % 20000 END AS hub, i // 50 AS tick"
            + " FROM range(400000) t(i)";
    pool.load(pool.oracle().makeTable("scans", scans), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void theCutsHoldWhenTheDriversNodeIsKilledBeforeTheCommit() {
    String sql =
        """
        SELECT id, id - lag(id, 3) OVER w AS gap, CAST(rank() OVER w AS BIGINT) AS place,
          CAST(sum(tick) OVER w AS BIGINT) AS running, count(*) OVER (PARTITION BY hub) AS total,
          count(*) OVER (PARTITION BY hub ORDER BY id RANGE 900 PRECEDING) AS recent,
          left(md5(repeat(CAST(id AS STRING), 200)), 4) AS stamp
        FROM scans WINDOW w AS (PARTITION BY hub ORDER BY id)""";
    Path job = pool.job("ranked", SPLIT_SMALL_KEYS + sql);
    var nodes = pool.nodes();
    TestNode driver = nodes.stream().filter(TestNode::runsDriver).findAny().orElseThrow();

    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", "--coding", 2, job));
    Meanwhile.await(
        "a reducer", () -> client.isDone() || nodes.stream().anyMatch(TestNode::isReducing));
    driver.pause();
    assertThat(client).isNotDone();
    driver.kill();
    client.join().succeeds();
    pool.carpool("up").succeeds();

    FileTree output = pool.get("ranked");
    pool.oracle().assertAnswers(output, sql);
    output.assertIdenticalTo(pool.reference("ranked"));
    assertThat(pool.carpool("report", "--stages").succeeds().out())
        .contains("ranked split the hot keys of the window by hub (7: about");
  }

  @Test
  void explainWarnsOfAKeyThatCannotBeSplit() {
    String window =
        SPLIT_SMALL_KEYS + "SELECT sum(%s) OVER (PARTITION BY hub ORDER BY id) s FROM scans";
    Path exact = pool.job("split", window.formatted("tick"));
    Path rounded = pool.job("whole", window.formatted("tick / 7"));

    assertThat(pool.carpool("explain", exact, rounded).succeeds().out())
        .containsSubsequence(
            "It would split the hot keys of the window by hub (7: about",
            "Warning: it could not split the hot keys of the window by hub, which has sum() of");
  }

  @Test
  void aProgramsWindowWithoutKeysIsSplit() {
    String script =
        """
        from pyspark.sql import SparkSession, Window, functions as F
        spark = SparkSession.builder.config("spark.carpool.hotKeys.minRows", 1000).getOrCreate()
        w = Window.orderBy("id")
        rows = spark.table("scans").select("id", F.row_number().over(w).alias("n"), F.lead("id").over(w).alias("next"))
        wrong = F.count_if(F.expr("n != id + 1 OR coalesce(next, 400000) != n"))
        tasks = F.size(F.collect_set("task")) > 1
        print(tuple(rows.withColumn("task", F.spark_partition_id()).agg(F.count("*"), wrong, tasks).first()))
        """;

    var run = pool.carpool("run", pool.folder().write("numbered.py", script)).succeeds();

    assertThat(run.out()).isEqualTo("(400000, 0, True)\n");
  }
}
