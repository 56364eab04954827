package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6, and what coding saves: by the report, and by the kernel's meter. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LinkBytesTest {
  private static final int ROWS = 8_000_000;
  private static final long TASK_AND_ZOOKEEPER_BYTES = 1_500_000;

  private final TestPool pool = new TestPool("link-bytes");
  private Path even;

  @BeforeAll
  void start() {
    pool.upOnLink("1000mbit", "--nodes", "2,5,1");
    even = Parcels.table(pool.oracle(), "even", ROWS, 0);
    pool.load(even, 4);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void codingAtFourShufflesAThirdOfTheBytes() {
    // Another test may have left the kept runs of this shuffle.
    pool.carpool("run", "--again", "--coding", 4, pool.job("coded", Parcels.job("even")))
        .succeeds();
    Report night = pool.report();

    pool.oracle().assertAnswers(pool.get("coded"), Parcels.job("even"));
    assertThat(night.ratio("uncoded_shuffle_bytes", "shuffle_bytes")).isGreaterThan(3);
    assertThat(night.ratio("shuffle_bytes", "computed_shuffle_bytes")).isBetween(1.0, 1.5);
    assertThat(night.ratio("shuffle_bytes", "theory_shuffle_bytes")).isLessThan(1.5);
  }

  @Test
  void aKeyWithThirtyPercentOfTheRowsStaysNearTheComputedLoad() {
    pool.load(Parcels.table(pool.oracle(), "skewed", ROWS / 2, 30), 4);

    Report night = pool.run(4, pool.job("hot", Parcels.job("skewed")));

    pool.oracle().assertAnswers(pool.get("hot"), Parcels.job("skewed"));
    assertThat(night.figure("computed_shuffle_bytes")).isGreaterThan(1_000_000);
    assertThat(night.ratio("shuffle_bytes", "computed_shuffle_bytes")).isBetween(1.0, 1.5);
  }

  @Test
  void theKernelAgreesWithTheReport() {
    assumeTrue(Host.SHAPES_LINKS);
    Path job = pool.job("metered", Parcels.job("even"));

    long uncoded =
        pool.linkBytesOf(() -> pool.carpool("run", "--again", "--coding", 1, job).succeeds());
    long coded =
        pool.linkBytesOf(() -> pool.carpool("run", "--again", "--coding", 4, job).succeeds());

    long reported = pool.report().figure("shuffle_bytes");
    long output = pool.get("metered").bytes();
    assertThat((double) coded / (reported + output)).isBetween(0.95, 1.25);
    assertThat((double) (uncoded - output) / (coded - output)).isGreaterThan(2.3);
  }

  @Test
  void theKernelAgreesWithTheReportOfABroadcastJoin() {
    assumeTrue(Host.SHAPES_LINKS);
    Path job = pool.job("broadcast", Parcels.broadcastJoin("even"));

    long sent = pool.linkBytesOf(() -> pool.carpool("run", job).succeeds());

    long reported = pool.report().figure("shuffle_bytes");
    assertThat((double) sent).isBetween(0.9 * reported, 1.25 * reported + TASK_AND_ZOOKEEPER_BYTES);
    assertThat((double) predictedBytes(job) / reported).isBetween(0.6, 1.4);
  }

  /** Its 8 MB outweigh Spark's and ZooKeeper's messages, so those get no allowance. */
  @Test
  void theKernelAgreesWithTheReportAndThePredictionOfALargeBroadcast() {
    assumeTrue(Host.SHAPES_LINKS);
    Path job = pool.job("large_broadcast", Parcels.broadcastJoin("even", "id % 7 = 0"));

    long sent = pool.linkBytesOf(() -> pool.carpool("run", job).succeeds());

    long reported = pool.report().figure("shuffle_bytes");
    long predicted = predictedBytes(job);
    assertThat((double) sent / reported).isBetween(0.9, 1.25);
    assertThat((double) predicted / sent).isBetween(0.6, 1.4);
    assertThat((double) predicted / reported).isBetween(0.9, 1.1);
  }

  /** The table is in order of id, and its chunks differ much in size. */
  @Test
  void theKernelAgreesWithTheReportAndThePredictionOfABroadcastRange() {
    assumeTrue(Host.SHAPES_LINKS);
    Path job = pool.job("range_broadcast", Parcels.broadcastJoin("even", "id < 3600000"));

    long sent = pool.linkBytesOf(() -> pool.carpool("run", job).succeeds());

    assertThat((double) sent / pool.report().figure("shuffle_bytes")).isBetween(0.9, 1.25);
    assertThat((double) predictedBytes(job) / sent).isBetween(0.6, 1.4);
  }

  private long predictedBytes(Path job) {
    return pool.carpool("explain", "--json", job).json().findValues("predicted_bytes").stream()
        .mapToLong(JsonNode::asLong)
        .sum();
  }

  @Test
  void theKernelAgreesWithTheReportOfATaskThatFetchesChunks() {
    assumeTrue(Host.SHAPES_LINKS);
    pool.load(Parcels.table(pool.oracle(), "spread", ROWS / 4, 0), 1);
    Path job =
        pool.job("fetching", "SELECT max(seal) FROM (SELECT /*+ COALESCE(2) */ * FROM spread)");

    long sent = pool.linkBytesOf(() -> pool.carpool("run", job).succeeds());

    Report report = pool.report().job("fetching");
    assertThat((double) sent / report.figure("fetched_chunk_bytes")).isBetween(0.9, 1.25);
    assertThat(report.ratio("fetched_chunk_bytes", "computed_chunk_bytes")).isBetween(1.0, 1.1);
    JsonNode table =
        pool.carpool("tables", "--json").json().findParents("name").stream()
            .filter(it -> it.get("name").asText().equals("spread"))
            .findFirst()
            .orElseThrow();
    assertThat(report.figure("fetched_chunk_bytes"))
        .as("no chunk is fetched twice, and a task's node has some")
        .isLessThan(table.required("bytes").asLong());
    assertThat(report.figure("computed_shuffle_bytes")).isLessThan(1_000);
    assertThat(report.figure("shuffle_bytes"))
        .isLessThan(report.maxShuffleBytes(pool.nodes().size()));
  }

  /** It runs last, because a mirrored table makes the pod deal all its partitions to pairs. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aMiddlingShuffleOnAPodWithPairsSendsNoSampleForACodebook() {
    assumeTrue(Host.SHAPES_LINKS);
    Path tiny = Parcels.table(pool.oracle(), "tiny", 80, 0);
    pool.carpool("load", "--code", "mirrored", "tiny", tiny).succeeds();
    Path job = pool.job("middling", Parcels.job("(SELECT * FROM even WHERE id % 4 < 1)"));

    long sent = pool.linkBytesOf(() -> pool.carpool("run", "--coding", 4, job).succeeds());

    assertThat((double) sent - TASK_AND_ZOOKEEPER_BYTES)
        .isLessThan(1.5 * pool.report().figure("computed_shuffle_bytes"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void loadingSendsATableOnceHoweverManyHoldIt(int coding) {
    assumeTrue(Host.SHAPES_LINKS);

    long bytes =
        pool.linkBytesOf(() -> pool.carpool("load", "--coding", coding, "copy", even).succeeds());

    assertThat((double) bytes / new FileTree(even).bytes()).isLessThan(1.3);
  }
}
