package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/**
 * A mirrored table on a pod whose classes are all odd: three pairs, one of them mixed, and a spare.
 */
@InjectsFaults
class MirroredTableTest {
  private static final int ROWS_A_DAY = 60_000;
  private static final String QUERY = Parcels.job("scans");

  private final TestPool pool = new TestPool("mirrored");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aTableIsAppendedToAndReadWhileAPartnerIsLostAndThenReplaced() {
    pool.up("--nodes", "3,3,1", "--pods", 1, "--share-executors");
    load(0, "--code", "mirrored", "--coding", 3).failsSaying("4 copies", "leave out --code");
    assertThat(pool.tables()).isEmpty();
    load(0, "--code", "mirrored").succeeds();

    assertThat(pool.nodes()).filteredOn(node -> partnerOf(node) == null).hasSize(1);
    TestNode lost =
        pool.nodes().stream()
            .filter(node -> !node.isKeeper() && partnerOf(node) != null)
            .findFirst()
            .orElseThrow();
    String partner = partnerOf(lost);
    assertThat(heldBy(lost.name())).isEqualTo(heldBy(partner)).doesNotContain(0L);

    lost.kill();
    lost.folder().delete();
    load(1).succeeds();
    assertAnswersAt(4);

    pool.carpool("replace", lost.name(), "fresh").succeeds();

    assertThat(pool.nodes())
        .filteredOn(node -> "fresh".equals(partnerOf(node)))
        .extracting(TestNode::name)
        .containsExactly(partner);
    assertThat(heldBy("fresh")).isEqualTo(heldBy(partner)).hasSize(2).doesNotContain(0L);
    for (JsonNode segment : segments()) {
      assertThat(segment.required("code").asText()).isEqualTo("mirrored, r=4");
      assertThat(segment.required("held_bytes").valueStream().mapToLong(JsonNode::asLong).sum())
          .isEqualTo(4 * segment.required("bytes").asLong());
    }
    assertAnswersAt(4);
    assertAnswersAt(2);
  }

  private Outcome load(int day, Object... options) {
    String query =
        "SELECT i AS id, (hash(i) >> 8)::BIGINT AS seal, i %% 9973 AS parcel FROM range(%d, %d) t(i)"
            .formatted(day * ROWS_A_DAY, (day + 1) * ROWS_A_DAY);
    Path folder = pool.oracle().addFile("scans", "day-" + day, query);
    return pool.carpool(
        "load", "--append", options, "scans", folder.resolve("day-" + day + ".parquet"));
  }

  private void assertAnswersAt(int r) {
    pool.carpool("run", "--again", "--coding", r, pool.job("sums", QUERY)).succeeds();
    pool.oracle().assertAnswers(pool.get("sums"), QUERY);
  }

  private static String partnerOf(TestNode node) {
    return node.json().required("partner").textValue();
  }

  private List<JsonNode> segments() {
    JsonNode table = pool.carpool("tables", "scans", "--json").json();
    return table.required("segments").valueStream().toList();
  }

  private List<Long> heldBy(String node) {
    return segments().stream().map(it -> it.required("held_bytes").path(node).asLong()).toList();
  }
}
