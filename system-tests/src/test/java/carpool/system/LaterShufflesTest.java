package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Report;
import carpool.system.harness.ShuffleLog;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A job of two windows sends little by requests and replies, and outlives faults between them. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class LaterShufflesTest {
  private static final int NODES = 5;

  private static final String QUERY =
      """
      SELECT *, count(*) OVER (PARTITION BY truck ORDER BY id) AS loads FROM
        (SELECT *, row_number() OVER (PARTITION BY event ORDER BY id) AS copy FROM scans) x
      WHERE copy = 1""";

  private final TestPool pool = new TestPool("later-shuffles");
  private FileTree reference;

  @BeforeAll
  void start() {
    assumeTrue(Host.SHAPES_LINKS, "only a slow link makes it pay for two nodes to write");
    pool.upOnLink("20mbit", "--nodes", NODES + ",0,0", "--pods", 1);
    String rows =
        """
        SELECT i AS id, i - (i % 10 = 9)::INT AS event, (hash(i) % 5000)::INT AS truck,
          md5(i::VARCHAR) AS seal FROM range(600000) t(i)""";
    pool.load(pool.oracle().makeTable("scans", rows), 3);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  @Order(1)
  void repliesSendAFractionOfTheBytesAndNoOutputIsCopied() {
    Path whole = pool.job("whole", "SET spark.carpool.replies.minRows = never;\n" + QUERY);
    long wholeBytes = pool.linkBytesOf(() -> pool.run(3, whole));
    Report overheard = pool.report();
    long repliedBytes = pool.linkBytesOf(() -> pool.run(3, pool.job("replied", QUERY)));
    Report replied = pool.report().job("replied");

    FileTree output = pool.get("replied");
    reference = pool.reference("replied");
    pool.oracle().assertAnswers(output, QUERY);
    pool.oracle().assertAnswers(pool.get("whole"), QUERY);
    output.assertIdenticalTo(reference);
    assertThat(overheard.figure("output_copy_bytes"))
        .as("listeners fetch only what the owners mapped")
        .isLessThan(output.bytes() / 3);
    assertThat(replied.figure("output_copy_bytes")).isZero();
    assertThat(replied.figure("shuffle_bytes")).isLessThan(replied.maxShuffleBytes(NODES));
    assertThat(repliedBytes).isLessThan(wholeBytes / 2);
  }

  /** Spark too calls the functions beneath a sort a second time, for its sample. */
  @Test
  @Order(1)
  void aProgramsOwnFunctionsRunNoMoreOftenThanOnSparkUnlessItIsRestartable() {
    Path script = Host.ROOT.resolve("system-tests/src/test/resources/programs/alerts.py");
    Path folder = pool.folder().root();
    Object[] run = {"run", "--conf", "spark.carpool.hotKeys.minRows=0", script};
    String[] queries = {"grouped", "late", "sorted", "joined", "ranked"};

    assertThat(pool.carpool(run, "--", folder.resolve("once"), queries).succeeds().out())
        .isEqualTo("grouped 6000 1\nlate 6000 1\nsorted 6000 2\njoined 6000 1\nranked 6000 1\n");
    String reason = "would repeat the side effects";
    assertThat(pool.report().job("alerts").json().toString()).contains(reason);
    assertThat(pool.report().job("alerts").json().required("stages").valueStream())
        .as("the window's shuffle, after which the function can run")
        .filteredOn(stage -> stage.get("description").asText().matches("scans to hash.*seal.*"))
        .anyMatch(stage -> !stage.toString().contains(reason));

    pool.carpool(run, "--restartable", "--", folder.resolve("often"), "grouped").succeeds();
    assertThat(pool.report().job("alerts").json().toString()).doesNotContain(reason);
  }

  @Test
  @Order(1)
  void aDataFrameThatIsSavedGetsRepliesToo() {
    String script =
        """
        from pyspark.sql import SparkSession, Window, functions as F
        spark = SparkSession.builder.getOrCreate()
        copy = F.row_number().over(Window.partitionBy("event").orderBy("id"))
        loads = F.count("*").over(Window.partitionBy("truck").orderBy("id"))
        rows = spark.table("scans").withColumn("copy", copy).where("copy = 1")
        rows.withColumn("loads", loads).write.saveAsTable("loaded")
        """;

    pool.carpool("run", "--coding", 3, pool.folder().write("frames.py", script)).succeeds();

    assertThat(pool.carpool("report", "--stages").succeeds().out()).contains("as a reply");
    Report report = pool.report().job("frames");
    assertThat(report.figure("shuffle_bytes")).isLessThan(report.maxShuffleBytes(NODES));
    pool.get("frames").assertIdenticalTo(pool.reference("frames"));
    pool.run(1, pool.job("saved", "SELECT * FROM loaded"));
    pool.oracle().assertAnswers(pool.get("saved"), QUERY);
  }

  @Test
  @Order(1)
  void aSavedUnionOfTwoTablesGetsOneReply() {
    String rows =
        "SELECT -i AS id, (i % 70)::INT AS truck, sha1(i::VARCHAR) AS seal FROM range(1, 9000) t(i)";
    pool.load(pool.oracle().makeTable("checks", rows), 3);
    String query =
        """
        SELECT *, count(*) OVER (PARTITION BY truck ORDER BY id) AS loads FROM
          (SELECT id, truck, seal FROM scans UNION ALL SELECT id, truck, seal FROM checks) x""";
    String script =
        """
        from pyspark.sql import SparkSession
        SparkSession.builder.getOrCreate().sql('''%s''').write.saveAsTable("united")
        """
            .formatted(query);

    pool.carpool("run", "--coding", 3, pool.folder().write("union.py", script)).succeeds();

    assertThat(pool.report().job("union").stageDescriptions())
        .anyMatch(stage -> stage.endsWith("the holders of scans and checks, as a reply"));
    pool.run(1, pool.job("saved_union", "SELECT * FROM united"));
    pool.oracle().assertAnswers(pool.get("saved_union"), query);
  }

  @Test
  @Order(1)
  void aSaveToFilesGetsAReplyUnlessItHasPartitionFolders() {
    String script =
        """
        from pyspark.sql import SparkSession, Window, functions as F
        spark = SparkSession.builder.getOrCreate()
        spark.conf.set("spark.carpool.replies.minRows", 0)
        def ranked(depots):
            rows = spark.table("scans").where("id % 10 = 0").withColumn("depot", F.col("truck") % depots)
            return rows.withColumn("n", F.row_number().over(Window.partitionBy("depot").orderBy("id")))
        ranked(3).write.orc("FOLDER/flat")
        ranked(4).write.partitionBy("depot").orc("FOLDER/folders")
        for depots, name in (3, "flat"), (4, "folders"):
            saved = spark.read.orc("FOLDER/" + name).select(ranked(depots).columns)
            assert sorted(saved.collect()) == sorted(ranked(depots).collect()), name
        """
            .replace("FOLDER", pool.folder().resolve("orc").root().toString());

    pool.carpool("run", "--coding", 3, pool.folder().write("writers.py", script)).succeeds();

    assertThat(pool.report().job("writers").stageDescriptions())
        .filteredOn(stage -> stage.contains("as a reply"))
        .hasSize(1);
  }

  @Test
  @Order(2)
  void aNodeMayBeLostBetweenARequestAndItsReply() {
    strikeAfter("requested", "to hash(", node -> !node.runsDriver());
  }

  @Test
  @Order(3)
  void aNodeMayBeLostBetweenAReplyAndTheNextRequest() {
    strikeAfter("answered", "as a reply", node -> !node.runsDriver());
  }

  @Test
  @Order(4)
  void theNextDriverReusesARequestAndItsReply() {
    strikeAfter("resumed", "as a reply", TestNode::runsDriver);

    assertThat(pool.report().figure("maps_reused")).isPositive();
  }

  /** Kills a node once the first stage with this description has been shuffled. */
  private void strikeAfter(String job, String stage, Predicate<TestNode> isVictim) {
    pool.carpool("up").succeeds();
    List<TestNode> nodes = pool.nodes();
    TestNode victim = nodes.stream().filter(isVictim).findFirst().orElseThrow();
    ShuffleLog log = ShuffleLog.ofDriverAmong(nodes);
    Path file = pool.job(job, QUERY);
    CompletableFuture<Outcome> client =
        CompletableFuture.supplyAsync(() -> pool.carpool("run", "--again", "--coding", 3, file));
    Meanwhile.await(stage, () -> client.isDone() || log.idOf(job, stage).isPresent());
    victim.pause();
    assertThat(client).isNotDone();
    victim.kill();

    client.join().succeeds();
    pool.get(job).assertIdenticalTo(reference);
  }
}
