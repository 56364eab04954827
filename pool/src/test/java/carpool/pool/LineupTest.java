package carpool.pool;

import static carpool.pool.LocalKeepers.await;
import static carpool.pool.LocalKeepers.sleep;
import static carpool.pool.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.coding.Pair;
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
class LineupTest {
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
    pool.lineup().drain(3, Optional.empty());
    pool.lineup().retire(3);
    pool.lineup().add("new", LineupTest::newNode);
    PoolSpec changed = pool.lineup().add("new", LineupTest::newNode);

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
    pool.lineup().assignRacks(spec -> Map.of(0, "a", 1, "a", 2, "a", 3, "b", 4, "b"), Set.of());
    pool.lineup().drain(3, Optional.empty());

    assertThatThrownBy(() -> pool.lineup().drain(4, Optional.empty()))
        .hasMessageContaining("--give-up-rack n4");
    assertThat(pool.lineup().fresh().takesWork(4)).isTrue();

    assertThat(pool.lineup().drain(4, Optional.empty(), true).takesWork(4)).isFalse();
    // An interrupted drain is simply run again.
    pool.lineup().drain(4, Optional.empty());
  }

  @Test
  void anEarlierBuildIsRefusedWhetherOrNotThePoolHasChanged() {
    pool.lineup().refuseEarlierBuilds();
    assertAnEarlierBuildIsRefused();
    assertThat(keepers.connect().lineup().fresh()).isEqualTo(keepers.spec);

    PoolSpec changed = pool.lineup().drain(3, Optional.empty());
    assertAnEarlierBuildIsRefused();

    asAnEarlierBuild(
        documents ->
            documents.transact(
                null, it -> it.put(documents.read(Paths.LINEUP, Object.class), changed)));
    keepers.spec.write(keepers.dir);
    assertThat(keepers.connect().lineup().fresh()).isEqualTo(changed);
    keepers.connect().lineup().refuseEarlierBuilds();
    assertAnEarlierBuildIsRefused();
    keepers.spec.write(keepers.dir);
    assertThat(keepers.connect().lineup().fresh()).isEqualTo(changed);
  }

  private void assertAnEarlierBuildIsRefused() {
    assertThatThrownBy(() -> asAnEarlierBuild(it -> it.read(Paths.LINEUP, PoolSpec.class)))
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
    Lineup lineup = pool.lineup();
    lineup.add("a", spec -> newNode(spec, "a"));
    lineup.add("b", spec -> newNode(spec, "b"));
    List<List<Integer>> before = pairs();

    lineup.add("c", spec -> newNode(spec, "c"), Optional.of(3));
    lineup.add("d", spec -> newNode(spec, "d"), Optional.of(4));
    assertThat(pairs()).isEqualTo(before);
    lineup.drain(3, Optional.of(7));
    lineup.retire(3);
    lineup.drain(4, Optional.of(8));
    lineup.retire(4);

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

    pool.lineup().drain(3, Optional.empty());

    assertThat(PoolSpec.read(keepers.dir).takesWork(3)).isFalse();
    assertThat(List.of(file, keepers.dir.resolve("pool.lock")))
        .allSatisfy(it -> assertThat(Files.getAttribute(it, "unix:uid")).isEqualTo(user));
  }

  @Test
  void aKeeperThatNoNodeCanReplaceIsNotDrained() {
    pool.lineup().drain(3, Optional.empty());
    pool.lineup().drain(4, Optional.empty());

    assertThatThrownBy(() -> pool.lineup().drain(0, Optional.empty()))
        .isInstanceOf(UserError.class)
        .hasMessageContaining("keep ZooKeeper");
    pool.lineup().keep(4);
    assertThat(pool.lineup().drain(0, Optional.empty()).takesWork(0)).isFalse();
  }

  @Test
  void aNewKeeperWaitsUntilBothOthersHaveGivenUpTheOld() {
    pool.catalog().commit(table("before", 2));
    PoolSpec changed = pool.lineup().moveKeeper(pool.spec(), 0, 3);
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
    PoolSpec changed = pool.lineup().moveKeeper(pool.spec(), 0, 3);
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
    return pool.lineup().fresh().pairsOf(0).stream().map(Pair::nodes).toList();
  }

  private static NodeSpec newNode(PoolSpec pool) {
    return newNode(pool, "new");
  }

  private static NodeSpec newNode(PoolSpec pool, String name) {
    return new NodeSpec(pool.nextId(), name, "mid", 0, "host", "127.0.0.1", 9300, 2, 1, 1, "/");
  }
}
