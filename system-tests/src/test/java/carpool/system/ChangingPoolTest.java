package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A pool that runs from an unpacked release, while its table grows and its nodes come and go. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class ChangingPoolTest {
  private static final int DAYS = 2;
  private static final int ROWS_A_DAY = 60_000;
  private static final Map<String, String> JOBS =
      Map.of(
          "sums",
          Parcels.job("scans"),
          "tops",
          "SELECT id, max(seal) OVER (PARTITION BY parcel) AS top FROM scans");

  private final TestPool pool = new TestPool("changing");

  @BeforeAll
  void loadADayAtATime() {
    pool.runFromRelease();
    pool.up("--nodes", "4,0,0");
    for (int day = 0; day < DAYS; day++) {
      Path folder =
          pool.oracle()
              .addFile(
                  "scans",
                  "day-" + day,
                  "SELECT i AS id, (hash(i) >> 8)::BIGINT AS seal, i %% 9973 AS parcel FROM range(%d, %d) t(i)"
                      .formatted(day * ROWS_A_DAY, (day + 1) * ROWS_A_DAY));
      pool.carpool(
              "load", "--append", "--coding", 2, "scans", folder.resolve("day-" + day + ".parquet"))
          .succeeds();
    }
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  @Order(1)
  void eachAppendIsSpreadOverAllHoldersByItself() {
    assertThat(segments()).hasSize(DAYS);
    for (JsonNode segment : segments()) {
      double share = 2 * segment.required("bytes").asDouble() / 4;
      assertThat(segment.required("held_bytes").valueStream().map(JsonNode::asDouble))
          .hasSize(4)
          .allMatch(held -> Math.abs(held / share - 1) < 0.05);
    }
  }

  @Test
  @Order(2)
  void nightsGoOnWhileAKeeperIsReplacedAndNodesAreAddedAndDrained() {
    Path[] jobs =
        JOBS.keySet().stream().map(job -> pool.job(job, JOBS.get(job))).toArray(Path[]::new);
    pool.run(2, jobs);
    FileTree reference = pool.reference("tops");
    TestNode keeper =
        pool.nodes().stream()
            .filter(node -> node.isKeeper() && !node.runsDriver())
            .findAny()
            .orElseThrow();
    TestNode driver = pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
    List<Long> keepersBytes = heldBy(keeper.name());

    Meanwhile.during(
        () -> {
          JsonNode moved = pool.carpool("replace", keeper.name(), "heir", "--json").json();
          assertThat(heldBy("heir")).isEqualTo(keepersBytes);
          assertThat(moved.required("moved_bytes").asLong())
              .isGreaterThanOrEqualTo(keepersBytes.stream().mapToLong(bytes -> bytes).sum());
          destroy(keeper);
          pool.carpool("add", "extra").succeeds();
          pool.carpool("drain", driver.name()).succeeds();
          destroy(driver);
        },
        () -> {
          pool.carpool("run", "--again", "--coding", 2, jobs).succeeds();
          JOBS.forEach((job, query) -> pool.oracle().assertAnswers(pool.get(job), query));
        });

    assertThat(pool.nodes()).extracting(TestNode::name).hasSize(4).contains("heir", "extra");
    assertThat(
            pool.carpool("drain", driver.name(), "--json").json().required("moved_bytes").asLong())
        .isZero();
    assertThat(pool.carpool("doctor", "--json", "--sample", 2).json().required("problems").asInt())
        .isZero();
    pool.carpool("run", "--again", "--coding", 2, jobs).succeeds();
    assertThat(pool.report().figure("nodes_used")).isEqualTo(4);

    // The keepers and the copies must now be able to do without a node that was there from the
    // start.
    destroy(pool.nodes().get(0));
    pool.get("tops").assertIdenticalTo(reference);
  }

  @Test
  @Order(3)
  void droppingOldLoadsFreesTheDisks() {
    JsonNode last = segments().get(DAYS - 1);
    long kept = blobCount() - segments().get(0).required("chunks").asInt();

    pool.carpool("drop", "scans", "--before", last.required("loaded_at").asText()).succeeds();

    assertThat(segments())
        .extracting(segment -> segment.required("id"))
        .containsExactly(last.required("id"));
    Meanwhile.await("the chunks to be deleted", () -> blobCount() <= kept);
    pool.carpool("drop", "scans", "--segment", "none").failsSaying("names 0 segments");
  }

  private static void destroy(TestNode node) {
    if (node.hasProcesses()) {
      node.kill();
    }
    node.folder().delete();
  }

  private List<JsonNode> segments() {
    return pool.carpool("tables", "scans", "--json")
        .json()
        .required("segments")
        .valueStream()
        .toList();
  }

  private List<Long> heldBy(String node) {
    return segments().stream()
        .map(segment -> segment.required("held_bytes").path(node).asLong())
        .toList();
  }

  /** Of different blobs: repairs may add copies. */
  private long blobCount() {
    return pool.folder().resolve("pool/nodes").files().stream()
        .filter(file -> file.getParent().endsWith("blobs"))
        .map(Path::getFileName)
        .distinct()
        .count();
  }
}
