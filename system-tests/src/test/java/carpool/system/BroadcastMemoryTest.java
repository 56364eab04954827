package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Broadcast joins on the smallest nodes, whose executors have under 1 GB of heap. */
class BroadcastMemoryTest {
  /** Executors drop the rows a moment after the job ends, and the table one collection later. */
  private static final int MAX_COLLECTIONS = 10;

  private final TestPool pool = new TestPool("broadcasts");

  @BeforeAll
  void start() {
    pool.export("PYSPARK_PYTHON", Python.COMMAND);
    pool.up("--nodes", "2,0,0");
    String rows =
        "SELECT i AS id, i % 1000000 AS buyer, 'customer-' || i AS code FROM range(3200000) r(i)";
    pool.load(pool.oracle().makeTable("t", rows), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void notInTakesThreeMillionKeysAndItsTableGoesWithTheJob() {
    String query = "SELECT count(*) AS n FROM t WHERE id NOT IN (SELECT buyer FROM t)";

    pool.run(1, pool.job("others", query));

    pool.oracle().assertAnswers(pool.get("others"), query);
    pool.nodes().forEach(BroadcastMemoryTest::assertFreesItsJoinTables);
  }

  @Test
  void theTableOfALastStageGoesWithTheJob() {
    String query =
        "SELECT id FROM t WHERE id < 99 AND code NOT IN (SELECT code FROM t WHERE id < 9)";

    pool.run(1, pool.job("few", query));

    pool.oracle().assertAnswers(pool.get("few"), query);
    pool.nodes().forEach(BroadcastMemoryTest::assertFreesItsJoinTables);
  }

  @Test
  void aProgramBroadcastsMoreInAllThanAHeapHolds() {
    String script =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        spark.sql("CREATE TEMP VIEW v AS SELECT * FROM t WHERE id < 1000000")
        for turn in range(10):
            others = f"SELECT code FROM v WHERE id % 100 <> {turn}"
            assert spark.sql(f"SELECT id FROM v WHERE code NOT IN ({others})").count() == 10000
        """;

    pool.run(1, pool.folder().write("turns.py", script));

    pool.nodes().forEach(BroadcastMemoryTest::assertFreesItsJoinTables);
  }

  /** Each histogram begins with a full garbage collection. */
  private static void assertFreesItsJoinTables(TestNode node) {
    String command =
        "%s/bin/jcmd $(pgrep -g %d -f ExecutorMain) GC.class_histogram"
            .formatted(Path.of(System.getProperty("java.home")), node.pgid());
    boolean holdsATable = true;
    for (int i = 0; i < MAX_COLLECTIONS && holdsATable; i++) {
      String histogram = Outcome.ofShell(command).succeeds().out();
      holdsATable = histogram.lines().anyMatch(line -> line.endsWith("HashedRelation"));
    }
    assertThat(holdsATable).as("%s holds a join's table", node.name()).isFalse();
  }
}
