package carpool.metadata.membership;

import static carpool.metadata.LocalKeepers.await;
import static carpool.metadata.LocalKeepers.sleep;
import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.coding.Pair;
import carpool.metadata.LocalKeepers;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Ensemble;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.client.Session;
import carpool.metadata.client.Writer;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 to 2 are the keepers at first, and 3 and 4 are spare. */
class PoolSpecStoreTest {
  private LocalKeepers keepers;
  private Pool pool;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    keepers = new LocalKeepers(dir, 5).startAll();
    pool = keepers.connect();
  }

  @AfterEach
  void stop() {
    keepers.close();
  }

  @Test
  void aChangeReachesOtherProcessesAndAnOldPoolFile() {
    Pool other = keepers.connect();
    pool.specStore().drain(3, Optional.empty());
    pool.specStore().retire(3);
    pool.specStore().add("new", PoolSpecStoreTest::newNode);
    PoolSpec changed = pool.specStore().add("new", PoolSpecStoreTest::newNode);

    assertThat(changed.nodes()).extracting(NodeSpec::id).containsExactly(0, 1, 2, 4, 5);
    assertThat(changed.node(3).name()).isEqualTo("n3");
    assertThat(changed.addressOf(3).isUnresolved()).isTrue();
    await("the other process knows", () -> other.spec().equals(changed));
    keepers.spec.write(keepers.dir);
    keepers.connect();
    assertThat(PoolSpec.read(keepers.dir)).isEqualTo(changed);
  }

  @Test
  void theLastNodeOfTheSecondRackIsDrainedOnlyIfTheRackMayBeGivenUp() {
    pool.specStore().assignRacks(spec -> Map.of(0, "a", 1, "a", 2, "a", 3, "b", 4, "b"), Set.of());
    pool.specStore().drain(3, Optional.empty());

    assertThatThrownBy(() -> pool.specStore().drain(4, Optional.empty()))
        .hasMessageContaining("--give-up-rack n4");
    assertThat(pool.specStore().fresh().takesWork(4)).isTrue();

    assertThat(pool.specStore().drain(4, Optional.empty(), true).takesWork(4)).isFalse();
    // An interrupted drain is simply run again.
    pool.specStore().drain(4, Optional.empty());
  }

  @Test
  void anEarlierBuildIsRefusedWhetherOrNotThePoolHasChanged() {
    pool.specStore().refuseEarlierBuilds();
    assertAnEarlierBuildIsRefused();
    assertThat(keepers.connect().specStore().fresh()).isEqualTo(keepers.spec);

    PoolSpec changed = pool.specStore().drain(3, Optional.empty());
    assertAnEarlierBuildIsRefused();

    asAnEarlierBuild(
        documents ->
            documents.transact(
                null, it -> it.put(documents.read(ZnodePaths.LINEUP, Object.class), changed)));
    keepers.spec.write(keepers.dir);
    assertThat(keepers.connect().specStore().fresh()).isEqualTo(changed);
    keepers.connect().specStore().refuseEarlierBuilds();
    assertAnEarlierBuildIsRefused();
    keepers.spec.write(keepers.dir);
    assertThat(keepers.connect().specStore().fresh()).isEqualTo(changed);
  }

  private void assertAnEarlierBuildIsRefused() {
    assertThatThrownBy(() -> asAnEarlierBuild(it -> it.read(ZnodePaths.LINEUP, PoolSpec.class)))
        .hasMessageContaining("This pool has been upgraded");
  }

  private void asAnEarlierBuild(Consumer<Documents> work) {
    Ensemble ensemble = Ensemble.of(() -> keepers.spec, keepers.secret);
    try (Session session = new Session(ensemble, Duration.ofSeconds(60))) {
      session.barrier();
      work.accept(new Documents(session, new Writer(session), null));
    }
  }

  @Test
  void replacementsThatOverlapTakeTheirPredecessorsPlacesAndDisturbNoOtherPair() {
    PoolSpecStore specStore = pool.specStore();
    specStore.add("a", spec -> newNode(spec, "a"));
    specStore.add("b", spec -> newNode(spec, "b"));
    List<List<Integer>> before = pairs();

    specStore.add("c", spec -> newNode(spec, "c"), Optional.of(3));
    specStore.add("d", spec -> newNode(spec, "d"), Optional.of(4));
    assertThat(pairs()).isEqualTo(before);
    specStore.drain(3, Optional.of(7));
    specStore.retire(3);
    specStore.drain(4, Optional.of(8));
    specStore.retire(4);

    assertThat(pairs())
        .isEqualTo(
            before.stream()
                .map(pair -> pair.stream().map(id -> id == 3 || id == 4 ? id + 4 : id).toList())
                .toList());
  }

  @Test
  void aPoolFileWithoutPairsIsGivenThem() throws IOException {
    Path file = PoolSpec.file(keepers.dir);
    JsonNode written = Json.MAPPER.readTree(file.toFile());
    Json.MAPPER.writeValue(file.toFile(), written.<ObjectNode>deepCopy().without("pairs"));

    PoolSpec.upgrade(keepers.dir);

    assertThat(Json.MAPPER.readTree(file.toFile())).isEqualTo(written);
    assertThat(written.required("pairs")).hasSize(2);
  }

  @Test
  void aChangeByRootLeavesThePoolsFilesToTheirOwner() throws IOException {
    Path file = PoolSpec.file(keepers.dir);
    // Only root can give a file away. Run by anyone else, this checks that the files stay theirs.
    int self = (int) Files.getAttribute(file, "unix:uid");
    int user = self == 0 ? 4711 : self;
    Files.setAttribute(file, "unix:uid", user);

    pool.specStore().drain(3, Optional.empty());

    assertThat(PoolSpec.read(keepers.dir).takesWork(3)).isFalse();
    assertThat(List.of(file, keepers.dir.resolve("pool.lock")))
        .allSatisfy(it -> assertThat(Files.getAttribute(it, "unix:uid")).isEqualTo(user));
  }

  @Test
  void aKeeperThatNoNodeCanReplaceIsNotDrained() {
    pool.specStore().drain(3, Optional.empty());
    pool.specStore().drain(4, Optional.empty());

    assertThatThrownBy(() -> pool.specStore().drain(0, Optional.empty()))
        .isInstanceOf(UserError.class)
        .hasMessageContaining("keep ZooKeeper");
    pool.specStore().keep(4);
    assertThat(pool.specStore().drain(0, Optional.empty()).takesWork(0)).isFalse();
  }

  @Test
  void aNewKeeperWaitsUntilBothOthersHaveGivenUpTheOld() {
    pool.catalog().commit(table("before", 2));
    PoolSpec changed = pool.specStore().moveKeeper(pool.spec(), 0, 3);
    keepers.start(3, changed);
    keepers.keeper(1).follow(changed);
    sleep(Duration.ofSeconds(4));
    assertThat(keepers.keeper(3).isServing()).isFalse();

    keepers.keeper(2).follow(changed);
    await("the new keeper serves", keepers.keeper(3)::isServing);
    keepers.stop(0);
    keepers.stop(1);
    pool.catalog().commit(table("after", 2));
    assertThat(pool.catalog().tables()).extracting(Table::name).containsExactly("after", "before");
  }

  @Test
  void aDeadKeeperIsReplacedAndCannotReturn() {
    keepers.stop(0);
    pool.catalog().commit(table("t", 2));
    PoolSpec changed = pool.specStore().moveKeeper(pool.spec(), 0, 3);
    keepers.keeper(1).follow(changed);
    keepers.keeper(2).follow(changed);
    keepers.start(3, changed);
    keepers.awaitServing();

    keepers.start(0);
    sleep(Duration.ofSeconds(4));
    assertThat(keepers.keeper(0).isServing()).isFalse();
    assertThat(ServerCheck.ofAll(changed, keepers.secret)).hasSize(3).allMatch(ServerCheck::serves);
    assertThat(keepers.connectTo(3).catalog().table("t")).contains(table("t", 2));
  }

  private List<List<Integer>> pairs() {
    return pool.specStore().fresh().pairsOf(0).stream().map(Pair::nodes).toList();
  }

  private static NodeSpec newNode(PoolSpec pool) {
    return newNode(pool, "new");
  }

  private static NodeSpec newNode(PoolSpec pool, String name) {
    return new NodeSpec(pool.nextId(), name, "mid", 0, "host", "127.0.0.1", 9300, 2, 1, 1, "/");
  }
}
