package carpool.metadata.catalog;

import static carpool.metadata.Samples.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.catalog.LoadHistory.FinishedLoad;
import carpool.metadata.catalog.LoadHistory.Kept;
import carpool.metadata.catalog.LoadHistory.Root;
import carpool.metadata.catalog.LoadHistory.SeenFile;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a table remembers of its loads when it loses their segments. */
class LoadHistoryTest extends OneKeeper {
  private static final Root ROOT = new Root(List.of(100L), List.of(), "file:/scans", null, false);

  @Test
  void anExpiredLoadIsRememberedThroughOverwritesAndRenames() {
    append(load("monday", 1, 11));
    pool.catalog().expireSegments("t", Set.of("monday"));
    assertThat(table().segments()).isEmpty();
    overwrite(Kept.EVERYTHING);
    pool.catalog().rename("t", "u");
    pool.catalog().rename("u", "t");

    assertThat(table().loadedStamps()).containsExactly(11L);
    assertThat(table().history().filesIn(ROOT)).containsOnlyKeys(1L);
    assertThat(completed("monday")).isPresent();
    assertThatThrownBy(() -> append(load("again", 1, 11))).isInstanceOf(UserError.class);

    overwrite(Kept.NOTHING);
    assertThat(table().history()).isEqualTo(LoadHistory.EMPTY);
  }

  @Test
  void aSegmentThatIsDroppedByNameCanBeLoadedAgain() {
    append(load("monday", 1, 11));
    pool.catalog().changeSegments("t", all -> List.of());
    assertThat(table().history()).isEqualTo(LoadHistory.EMPTY);
    append(load("monday", 1, 12));
  }

  @Test
  void aShardedLoadStaysCompleteWhenItsRowsAreReplaced() {
    append(load("monday", 1, 11));
    append(load("tuesday", 2, 12));
    try (Lease lease = pool.catalog().lease()) {
      var replaced = new ReplacedSegments(Set.of("monday"), Set.of());
      pool.catalog().append(Samples.table("t", 1), replaced, lease);
    }
    assertThat(completed("monday")).isPresent();
    overwrite(Kept.EVERYTHING);
    assertThat(completed("tuesday")).isPresent();

    pool.catalog().commit(load("wednesday", 3, 13));
    assertThat(completed("monday")).isPresent();
    assertThat(table().loadedStamps()).containsExactly(13L);
    assertThat(table().history().filesIn(ROOT)).containsOnlyKeys(3L);
  }

  @Test
  void ofTwoLoadsOfTwoVersionsOfOneFileOnlyTheFirstIsAppended() {
    append(load("first", 1, 11));
    assertThatThrownBy(() -> append(load("second", 1, 12))).hasMessageContaining("another load");
  }

  @Test
  void theTableOfAnEarlierReleaseKeepsItsStampsAndItsLoadId() throws Exception {
    ObjectNode json = Json.MAPPER.valueToTree(load("monday", 1, 11));
    json.remove("history");
    ((ObjectNode) json.at("/segments/0/load")).remove("hasDigests");
    ((ObjectNode) json.at("/segments/0/load/shards")).remove("contents");
    pool.catalog().commit(Json.MAPPER.treeToValue(json, Table.class));

    assertThat(table().segments().get(0).load().hasDigests()).isFalse();
    assertThat(table().loadedStamps()).containsExactly(11L);
    assertThat(completed("monday").orElseThrow().shards())
        .containsExactly(ShardFiles.hashOf(List.of(11L)));
  }

  /** One file, loaded as the only shard of a load. */
  private static Table load(String id, long path, long stamp) {
    Segment plain = Samples.segment(id, 1);
    var folder = new PartitionFolder("day=1", 1, List.of(stamp));
    var record = new LoadRecord(1, null, new ShardFiles(id, List.of(List.of(stamp)), Map.of()));
    var segment =
        new Segment(id, plain.layouts(), plain.chunks(), 0, List.of(folder), 1, record, List.of());
    var root = ROOT.withFiles(List.of(new SeenFile(path, 0, stamp)));
    return new Table("t", SCHEMA, List.of(segment)).withHistory(LoadHistory.of(List.of(root)));
  }

  private void append(Table addition) {
    try (Lease lease = pool.catalog().lease()) {
      pool.catalog().append(addition, lease);
    }
  }

  private void overwrite(Kept kept) {
    try (Lease lease = pool.catalog().lease()) {
      var terms = new Overwrite(Optional.of(table()), false, kept);
      pool.catalog().commit(Samples.table("t", 2), terms, lease);
    }
  }

  private Optional<FinishedLoad> completed(String id) {
    return pool.shardedLoads().completed("t", id);
  }

  /** As a new client reads it from ZooKeeper. */
  private Table table() {
    return keepers.connect().catalog().table("t").orElseThrow();
  }
}
