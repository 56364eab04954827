package carpool.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.link.Digest;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.Eventually;
import carpool.node.TestPool;
import carpool.node.client.Uploader;
import carpool.node.repair.Mover.Move;
import carpool.node.store.Peers;
import carpool.node.store.Placement;
import carpool.node.store.Resources;
import carpool.node.store.StoreClient;
import carpool.node.store.TestStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table of two copies on nodes 0 to 3, with two chunks a batch. Node 4 holds none of it. */
class RebalancerTest {
  private static final int CHUNK_BYTES = 50_000;

  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private Pool pool;
  private StoreClient client;
  private Segment loaded;

  @BeforeEach
  void start() throws Exception {
    nodes = resources.add(new TestPool(dir, 5, 20_000_000));
    nodes.start(0, 1, 2, 3, 4);
    pool = resources.add(Pool.connect(dir));
    client = new StoreClient(resources.add(pool.newCalls(null)));
    Layout layout =
        Layout.complete(nodes.spec.nodes().stream().limit(4).map(NodeSpec::member).toList(), 2);
    try (Uploader uploader = new Uploader(pool)) {
      List<StoredFile> chunks = new ArrayList<>();
      for (int i = 0; i < 2 * layout.batchCount(); i++) {
        byte[] bytes = TestStore.randomBytes(CHUNK_BYTES, i);
        chunks.add(uploader.upload("c" + i, bytes, 1, layout.batches().get(i / 2).holders()));
      }
      loaded = new Segment("s", layout, chunks);
      pool.catalog().commit(new Table("t", "{}", List.of(loaded)), uploader.lease());
    }
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void aLoadCanUseANodeThatWasAddedAfterItBegan() throws Exception {
    NodeSpec like = nodes.spec.node(4);
    String address = like.address().replaceAll("\\d+$", "6");
    String folder = dir.resolve("nodes/n5").toString();
    NodeSpec added =
        new NodeSpec(
            5,
            "n5",
            "small",
            0,
            like.host(),
            address,
            like.port(),
            1,
            1L << 30,
            like.diskBytes(),
            folder);
    try (Uploader uploader = new Uploader(pool)) {
      pool.specStore().add("n5", spec -> added).write(dir);
      nodes.start(5);

      StoredFile chunk =
          uploader.upload("late", TestStore.randomBytes(CHUNK_BYTES, 99), 1, List.of(0, 5));
      assertThat(chunk.holders()).containsExactly(0, 5);
    }
  }

  @Test
  void aNewMachineIsAFailureDomainOnlyOnceItsNodeHasJoined() throws Exception {
    NodeSpec like = nodes.spec.node(4);
    String address = like.address().replaceAll("\\d+$", "6");
    String folder = dir.resolve("nodes/n5").toString();
    NodeSpec added =
        new NodeSpec(
            5,
            "n5",
            "small",
            0,
            "second",
            address,
            like.port(),
            1,
            1L << 30,
            like.diskBytes(),
            folder);
    pool.specStore().add("n5", spec -> added).write(dir);
    assertThat(new Placement(pool.spec()).isSafe(List.of(0, 1))).isTrue();

    nodes.start(5);
    nodes.stop(5);
    assertThat(new Placement(pool.specStore().fresh()).isSafe(List.of(0, 1))).isFalse();
  }

  @Test
  void aNodeThatReturnsTakesBackExactlyItsChunks() throws Exception {
    nodes.elect(0);
    nodes.stop(3);
    Eventually.holds(() -> assertThat(heldBy(3)).isEmpty());

    nodes.start(3);

    Eventually.holds(() -> assertThat(segment()).isEqualTo(loaded));
    assertAllCopiesAreIntact();
  }

  @Test
  void theHeirOfALostNodeGetsItsVeryPlaceThoughOthersHaveStoodIn() throws Exception {
    List<Digest> lost = heldBy(3);
    nodes.elect(0);
    nodes.destroy(3);
    Eventually.holds(() -> assertThat(heldBy(3)).isEmpty());
    pool.specStore().drain(3, Optional.of(4));

    assertThat(new Rebalancer(pool, mover(tally -> {})).vacate(nodes.spec.node(3))).isTrue();

    assertThat(heldBy(4)).isEqualTo(lost);
    assertThat(segment().layout().members()).extracting(Member::node).containsExactly(0, 1, 2, 4);
    assertAllCopiesAreIntact();
  }

  @Test
  void aDrainWhoseHeirIsDestroyedMidwayLosesNothingAndIsFinishedLater() throws Exception {
    List<Digest> held = heldBy(3);
    pool.specStore().drain(3, Optional.of(4));
    Mover struck = mover(tally -> destroyOnce(4, tally.files() == 1));
    new Rebalancer(pool, struck).vacate(nodes.spec.node(3));
    assertThat(segment().chunks())
        .allMatch(
            chunk ->
                chunk.holders().size() == 2
                    && chunk.holders().stream().anyMatch(node -> isIntact(node, chunk)));

    nodes.start(4);
    assertThat(new Rebalancer(pool, mover(tally -> {})).vacate(nodes.spec.node(3))).isTrue();

    assertThat(heldBy(4)).isEqualTo(held);
    assertAllCopiesAreIntact();
  }

  @Test
  void noCopyIsGivenUpForWantOfANodeToTakeIt() throws Exception {
    pool.specStore().drain(3, Optional.empty());
    nodes.stop(1, 2, 4);

    assertThat(new Rebalancer(pool, mover(tally -> {})).vacate(nodes.spec.node(3))).isFalse();

    assertThat(segment().chunks()).allMatch(chunk -> chunk.holders().size() == 2);
    assertThat(segment().layout()).isEqualTo(loaded.layout());
  }

  @Test
  void aDrainStopsRatherThanPutAllCopiesInOneFailureDomain() throws Exception {
    pool.specStore().assignRacks(spec -> Map.of(0, "a", 1, "b", 2, "c", 3, "d", 4, "a"), Set.of());
    StoredFile shipped = ship(0, 3);
    pool.specStore().drain(3, Optional.empty());
    nodes.stop(1, 2);

    assertThat(new Rebalancer(pool, mover(tally -> {})).vacate(nodes.spec.node(3))).isFalse();
    assertThat(mover(tally -> {}).carryOut(List.of(new Move(shipped, 3, Optional.of(4)))))
        .isFalse();
    assertThat(ExposedFiles.of(pool).owners()).isEmpty();

    nodes.start(1, 2);
    Rebalancer again = new Rebalancer(pool, mover(tally -> {}));
    assertThat(again.vacate(nodes.spec.node(3))).isTrue();
    assertThat(again.heldBy(3)).isEmpty();
    assertThat(ExposedFiles.of(pool).owners()).isEmpty();
    assertAllCopiesAreIntact();
  }

  @Test
  void aDrainDoesNotCountOnARetiredNodeThatALayoutStillNames() throws Exception {
    Layout layout = Layout.complete(loaded.layout().members(), 4);
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk =
          uploader.upload("c", TestStore.randomBytes(CHUNK_BYTES, 99), 1, List.of(0, 1, 2, 4));
      Segment restored = new Segment("restored", layout, List.of(chunk));
      pool.catalog().commit(new Table("t", "{}", List.of(restored)), uploader.lease());
    }
    pool.specStore().drain(3, Optional.empty());
    pool.specStore().retire(3);
    pool.specStore().drain(2, Optional.empty());

    assertThat(new Rebalancer(pool, mover(tally -> {})).vacate(nodes.spec.node(2))).isTrue();

    assertThat(segment().chunks().get(0).holders()).containsExactly(0, 1, 4);
    assertThat(segment().layout().members())
        .extracting(Member::node)
        .containsExactlyInAnyOrder(0, 1, 4);
  }

  @Test
  void aMoveDoesNotCountOnAHolderThatIsDown() throws Exception {
    pool.specStore().assignRacks(spec -> Map.of(0, "a", 1, "b", 2, "c", 3, "d", 4, "a"), Set.of());
    List<Move> move = List.of(new Move(ship(0, 1, 3), 3, Optional.of(4)));
    nodes.stop(1);
    assertThat(mover(tally -> {}).carryOut(move)).isFalse();

    nodes.start(1);
    assertThat(mover(tally -> {}).carryOut(move)).isTrue();
  }

  @Test
  void aNewNodeIsSentItsShareOnceAndTheGiversFreeTheirDisks() throws Exception {
    Mover mover = mover(tally -> {});
    for (int run = 0; run < 2; run++) {
      assertThat(new Rebalancer(pool, mover).welcome(nodes.spec.node(4))).isTrue();
    }

    assertThat(heldBy(4)).hasSize(5);
    assertThat(mover.tally().bytes()).isEqualTo(5 * CHUNK_BYTES);
    assertThat(mover.tally().wireBytes()).isBetween(5L * CHUNK_BYTES, 6L * CHUNK_BYTES);
    Eventually.holds(
        () ->
            assertThat(IntStream.range(0, 5).map(node -> client.stats(node).join().blobs()).sum())
                .isEqualTo(2 * loaded.chunks().size()));
    assertAllCopiesAreIntact();
  }

  @Test
  void racksThatAreNamedLaterPartTheCopiesAndAnOutageOfOneLeavesNoTrace() throws Exception {
    nodes.elect(0);
    pool.specStore().assignRacks(spec -> Map.of(0, "a", 1, "a", 2, "b", 3, "b", 4, "a"), Set.of());
    Eventually.holds(() -> assertThat(ExposedFiles.of(pool).count()).isZero());
    Segment apart = segment();
    assertThat(apart.chunks()).allMatch(chunk -> chunk.holders().size() == 2);

    nodes.stop(2, 3);
    Eventually.holds(
        () -> assertThat(segment().chunks()).allMatch(chunk -> chunk.holders().size() == 3));
    nodes.start(2, 3);

    Eventually.holds(() -> assertThat(segment()).isEqualTo(apart));
    assertAllCopiesAreIntact();
  }

  /** A file that came with a job. */
  private StoredFile ship(Integer... holders) {
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile file = uploader.upload("f", TestStore.randomBytes(900, 99), 0, List.of(holders));
      Job job = new Job("job", "sql", "select 1").withFiles(List.of(file));
      pool.journal().submit(new Night("night", List.of(job), 0, true, false, 0));
      return file;
    }
  }

  private void destroyOnce(int node, boolean now) {
    try {
      if (now) {
        nodes.destroy(node);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Mover mover(Consumer<Mover.Tally> progress) {
    return resources.add(new Mover(pool, client, progress));
  }

  private Segment segment() {
    return pool.catalog().table("t").orElseThrow().segments().get(0);
  }

  private List<Digest> heldBy(int node) {
    return segment().chunks().stream()
        .filter(c -> c.holders().contains(node))
        .map(StoredFile::digest)
        .toList();
  }

  private boolean isIntact(int node, StoredFile chunk) {
    return new Peers(client).holdsIntact(node, chunk.digest());
  }

  private void assertAllCopiesAreIntact() {
    assertThat(segment().chunks())
        .allMatch(
            chunk -> chunk.holders().stream().filter(node -> isIntact(node, chunk)).count() == 2);
  }
}
