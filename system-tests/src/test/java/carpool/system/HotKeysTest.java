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

/** A join's hot key is split with no hint and no setting. */
@InjectsFaults
class HotKeysTest {
  private final TestPool pool = new TestPool("hot-keys");

  @BeforeAll
  void start() {
    pool.up("--nodes", "4,0,0");
    String parcels =
        "SELECT i AS id, CASE WHEN i % 5 < 2 THEN 7 ELSE i % 200000 END AS client"
            + " FROM range(1600000) t(i)";
    String clients = "SELECT i AS client, md5(i::VARCHAR) AS name FROM range(190000) t(i)";
    pool.load(pool.oracle().makeTable("parcels", parcels), 2);
    pool.load(pool.oracle().makeTable("clients", clients), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void theSplitHoldsWhenTheDriversNodeIsKilledBeforeTheCommit() {
    String sql =
        "SELECT id, left(md5(repeat(name || id, 20)), 4) AS stamp FROM parcels"
            + " LEFT JOIN clients USING (client)";
    Path job = pool.job("named", sql);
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

    FileTree output = pool.get("named");
    pool.oracle().assertAnswers(output, sql);
    output.assertIdenticalTo(pool.reference("named"));
    var sizes = output.files().stream().mapToLong(it -> it.toFile().length()).summaryStatistics();
    assertThat((double) sizes.getMax()).isLessThan(1.3 * sizes.getAverage());
    assertThat(pool.carpool("report", "--stages").succeeds().out())
        .contains("longest task", "named split the hot keys of the join on client (7: about");
  }

  @Test
  void explainWarnsOfAKeyThatCannotBeSplit() {
    String join = "SELECT id, name FROM clients c LEFT JOIN parcels p ON c.client = p.client";
    Path even = pool.job("split", join);
    Path whole = pool.job("whole", join + " AND id > length(name)");

    assertThat(pool.carpool("explain", even, whole).succeeds().out())
        .containsSubsequence(
            "It would split the hot keys of the join on client (7: about",
            "Warning: it could not split the hot keys of the join on client")
        .containsPattern("optional: .*SplitJoins\\*.*CompiledMergeJoins")
        .containsPattern("required: .*Repeatable");
  }

  @Test
  void aProgramHasTheRulesOfAnSqlJobAndMayTurnThemOff() {
    String script =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        spark.conf.set("spark.carpool.hotKeys.minRows", 10000)
        def total():
            groups = "SELECT id, client, count(*) AS n FROM parcels GROUP BY 1, 2"
            return spark.sql(f"SELECT sum(n), max(name) > '' FROM ({groups}) JOIN clients ON id = clients.client")
        spark.sql("SET spark.carpool.disabledRules = SplitJoin")
        try:
            total().collect()
        except Exception as refusal:
            print("no rule is named 'SplitJoin'" in str(refusal))
        spark.sql("SET spark.carpool.disabledRules = SplitJoins")
        print(tuple(total().collect()[0]))
        print(spark.sql("SELECT count(name) FROM parcels JOIN clients USING (client)").first()[0])
        """;

    var run = pool.carpool("run", pool.folder().write("ruled.py", script)).succeeds();

    assertThat(run.out()).isEqualTo("True\n(190000, True)\n1552000\n");
    assertThat(pool.carpool("report", "--stages").succeeds().out())
        .contains("parcels to hash(parcels.id)")
        .doesNotContain("split the hot keys");
  }

  @Test
  void aProgramsJoinIsSplitAndWhatItGroupsByTheSameKeyIsWhole() {
    String script =
        """
        from pyspark.sql import SparkSession, functions as F
        spark = SparkSession.builder.getOrCreate()
        named = spark.table("parcels").join(spark.table("clients"), "client")
        hot = named.where("name || id != ''").withColumn("task", F.spark_partition_id())
        tasks = F.size(F.collect_set("task")) > 1
        top = hot.groupBy("client").agg(F.count("*").alias("n"), tasks).where("n > 100")
        print([tuple(row) for row in top.collect()])
        """;

    var run = pool.carpool("run", pool.folder().write("top.py", script)).succeeds();

    assertThat(run.out()).isEqualTo("[(7, 640008, True)]\n");
    assertThat(pool.carpool("report").succeeds().out()).contains("split the hot keys of the join");
  }
}
