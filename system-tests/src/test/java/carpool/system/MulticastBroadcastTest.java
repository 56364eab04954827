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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The rows of a broadcast join cross the link once, and a node that loses them gets them again. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class MulticastBroadcastTest {
  private static final int NODES = 4;
  private static final String BROADCAST = "trucks to 1 partition(s)";

  /** Each plate has eight random bytes. */
  private static final long BROADCAST_BYTES = 8 * 300_000;

  /** Both joins read one broadcast. Between them lies a shuffle that takes seconds. */
  private static final String LATE_JOIN =
      """
      SELECT /*+ BROADCAST(t) */ count(*) AS n, max(t.plate % s.before) AS rest, min(s.top) AS top FROM
        (SELECT /*+ BROADCAST(u) */ u.truck, lag(id + 1 + u.plate % 2) OVER w AS before, max(seal) OVER w AS top
          FROM scans JOIN trucks u ON u.truck = scans.truck
          WINDOW w AS (PARTITION BY u.truck ORDER BY id)) s
      JOIN trucks t ON t.truck = s.truck""";

  private final TestPool pool = new TestPool("multicast-broadcasts");

  @BeforeAll
  void start() {
    assumeTrue(Host.SHAPES_LINKS);
    pool.upOnLink("20mbit", "--nodes", NODES + ",0,0", "--pods", 1);
    String scans =
        "SELECT i AS id, (hash(i) % 300000)::BIGINT AS truck, md5(i::VARCHAR) AS seal FROM range(900000) t(i)";
    String trucks = "SELECT i AS truck, (hash(i) >> 1)::BIGINT AS plate FROM range(300000) t(i)";
    pool.load(pool.oracle().makeTable("scans", scans), 2);
    pool.load(pool.oracle().makeTable("trucks", trucks), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  @Order(1)
  void allNodesGetTheRowsFromOneCopyOnTheLink() {
    String query =
        "SELECT /*+ BROADCAST(t) */ max(t.plate % (s.id + 1)) AS rest FROM scans s JOIN trucks t ON t.truck = s.truck";

    long sent = pool.linkBytesOf(() -> pool.run(1, pool.job("once", query)));

    pool.oracle().assertAnswers(pool.get("once"), query);
    assertThat(sent).isBetween(BROADCAST_BYTES, 2 * BROADCAST_BYTES);
    Report report = pool.report().job("once");
    assertThat(report.figure("shuffle_bytes"))
        .isBetween(BROADCAST_BYTES, report.maxShuffleBytes(NODES));
  }

  @Test
  @Order(2)
  void aNodeWhoseCopyIsDamagedFetchesItAgain() {
    strikeAfterTheBroadcast(
        "damaged",
        (victim, stage) ->
            assertThat(victim.folder().resolve("stages").files())
                .filteredOn(file -> file.getParent().getFileName().toString().startsWith(stage))
                .filteredOn(FileTree::flipBit)
                .isNotEmpty(),
        victim -> {});

    assertThat(pool.report().job("damaged").json().required("stages"))
        .filteredOn(stage -> stage.required("description").asText().equals(BROADCAST))
        .anyMatch(stage -> stage.required("pull_bytes").asLong() > 0);
  }

  @Test
  @Order(3)
  void aNodeThatSentPartOfItMayBeLost() {
    strikeAfterTheBroadcast("bereft", (victim, stage) -> victim.pause(), TestNode::kill);

    pool.get("bereft").assertIdenticalTo(pool.reference("bereft"));
  }

  /**
   * @param fault is given a node, and the start of the name of the broadcast's folder
   * @param slowRest of the fault, which may last until after the second join has begun
   */
  private void strikeAfterTheBroadcast(
      String job, BiConsumer<TestNode, String> fault, Consumer<TestNode> slowRest) {
    List<TestNode> nodes = pool.nodes();
    TestNode victim = nodes.stream().filter(node -> !node.runsDriver()).findFirst().orElseThrow();
    ShuffleLog log = ShuffleLog.ofDriverAmong(nodes);
    Path file = pool.job(job, "SET spark.carpool.replies.minRows = never;\n" + LATE_JOIN);
    CompletableFuture<Outcome> client =
        CompletableFuture.supplyAsync(() -> pool.carpool("run", "--again", "--coding", 1, file));
    Meanwhile.await(BROADCAST, () -> client.isDone() || log.idOf(job, BROADCAST).isPresent());
    fault.accept(victim, log.idOf(job, BROADCAST).orElseThrow());
    assertThat(log.idOf(job, "scans to hash(")).as("the second join has not begun").isEmpty();
    slowRest.accept(victim);

    client.join().succeeds();
    pool.oracle().assertAnswers(pool.get(job), LATE_JOIN);
  }
}
