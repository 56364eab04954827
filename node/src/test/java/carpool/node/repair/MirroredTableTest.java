package carpool.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Batch;
import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.coding.Pair;
import carpool.link.Digest;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.Eventually;
import carpool.node.TestPool;
import carpool.node.client.Uploader;
import carpool.node.client.Uploader.Upload;
import carpool.node.store.Peers;
import carpool.node.store.Resources;
import carpool.node.store.StoreClient;
import carpool.node.store.TestStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table with four chunks a batch on the pairs 0-1, 2-3 and 4-5. Node 6 is the spare. */
class MirroredTableTest {
  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private Pool pool;
  private StoreClient client;

  @BeforeEach
  void start() throws Exception {
    nodes = resources.add(new TestPool(dir, 7, 20_000_000));
    nodes.replaceSpareCopiesSoon();
    nodes.start(0, 1, 2, 3, 4, 5, 6);
    pool = resources.add(Pool.connect(dir));
    client = new StoreClient(resources.add(pool.newCalls(null)));
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void aPartnerThatMissedALoadOrWasAwayForLongEndsUpWithExactlyItsChunks() throws Exception {
    nodes.stop(3);
    Segment loaded = load();
    nodes.start(3);
    assertIsWhole();

    nodes.elect(0);
    nodes.stop(3);
    awaitStandInsFor(3);
    nodes.start(3);

    Eventually.holds(() -> assertThat(segment()).isEqualTo(loaded));
    assertIsWhole();
  }

  @Test
  void bothPartnersAreLostAndTheirReplacementsFormThePairAgain() throws Exception {
    load();
    List<Digest> lost = heldBy(2);
    nodes.elect(0);
    nodes.destroy(2);
    nodes.destroy(3);
    awaitStandInsFor(2);
    awaitStandInsFor(3);

    drain(2, Optional.of(add()));
    drain(3, Optional.of(add()));

    assertThat(pairs()).containsExactly(List.of(0, 1), List.of(7, 8), List.of(4, 5));
    assertThat(heldBy(7)).isEqualTo(lost).isEqualTo(heldBy(8));
    assertIsWhole();
  }

  @Test
  void theTableFollowsThePairsAsThePodShrinksAndGrows() throws Exception {
    load();
    List<Digest> held = heldBy(5);
    drain(5, Optional.empty());
    assertThat(pairs()).contains(List.of(4, 6));
    assertThat(heldBy(6)).isEqualTo(held);
    assertIsWhole();

    drain(6, Optional.empty());
    assertThat(pairs()).hasSize(2);
    assertThat(heldBy(4)).isEmpty();
    assertIsWhole();

    int added = add();
    assertThat(rebalancer().welcome(pool.spec().node(added))).isTrue();
    assertThat(heldBy(added)).hasSize(8).isEqualTo(heldBy(4));
    assertIsWhole();

    for (int node : List.of(added, 4, 3)) {
      drain(node, Optional.empty());
    }
    assertThat(segment().layout().family()).isEqualTo(Family.COMPLETE);
    assertThat(segment().chunks()).allMatch(chunk -> chunk.holders().equals(List.of(0, 1, 2)));
  }

  @Test
  void aReplacementThatIsCalledOffGivesThePlaceBack() throws Exception {
    Segment loaded = load();
    pool.specStore().drain(3, Optional.of(6));
    assertThat(rebalancer().vacate(pool.spec().node(3))).isTrue();
    assertThat(pairs()).contains(List.of(2, 6));

    pool.specStore().keep(3);

    assertThat(rebalancer().joinMirroredTables(pool.spec().node(3))).isTrue();
    assertThat(segment()).isEqualTo(loaded);
    assertIsWhole();
  }

  private Segment load() {
    Layout layout = Layout.mirrored(pool.spec().pairsOf(0));
    try (Uploader uploader = new Uploader(pool)) {
      List<Upload> uploads = new ArrayList<>();
      for (int i = 0; i < 4 * layout.batchCount(); i++) {
        List<Integer> holders = layout.batches().get(i / 4).holders();
        uploads.add(new Upload("c" + i, TestStore.randomBytes(20_000, i), 1, holders, holders));
      }
      Segment segment = new Segment("s", layout, uploader.uploadAll(uploads));
      pool.catalog().commit(new Table("t", "{}", List.of(segment)), uploader.lease());
      return segment;
    }
  }

  private int add() throws Exception {
    NodeSpec like = nodes.spec.node(0);
    int id = pool.specStore().fresh().nextId();
    NodeSpec node =
        new NodeSpec(
            id,
            "n" + id,
            like.nodeClass(),
            0,
            like.host(),
            like.address().replaceAll("\\d+$", Integer.toString(id + 1)),
            like.port(),
            like.cores(),
            like.memoryBytes(),
            like.diskBytes(),
            dir.resolve("nodes/n" + id).toString());
    pool.specStore().add(node.name(), spec -> node).write(dir);
    nodes.start(id);
    return id;
  }

  /** As the command does, it tries again if a repair crosses it. */
  private void drain(int node, Optional<Integer> replacement) throws Exception {
    PoolSpec spec = pool.specStore().drain(node, replacement);
    for (int pass = 1; !rebalancer().vacate(spec.node(node)); pass++) {
      assertThat(pass).isLessThan(5);
    }
    assertThat(heldBy(node)).isEmpty();
    pool.specStore().retire(node);
  }

  private void awaitStandInsFor(int node) throws Exception {
    Eventually.holds(() -> assertThat(heldBy(node)).isEmpty());
    assertThat(segment().chunks()).allMatch(chunk -> chunk.holders().size() == 4);
  }

  /** The layout has the pod's pairs, and every chunk is intact on both nodes of two of them. */
  private void assertIsWhole() {
    Layout layout = segment().layout();
    assertThat(layout).isEqualTo(Layout.mirrored(pool.specStore().fresh().pairsOf(0)));
    for (StoredFile chunk : segment().chunks()) {
      assertThat(layout.batches()).extracting(Batch::holders).contains(chunk.holders());
      assertThat(chunk.holders())
          .allMatch(node -> new Peers(client).holdsIntact(node, chunk.digest()));
    }
  }

  private Rebalancer rebalancer() {
    return new Rebalancer(pool, resources.add(new Mover(pool, client, tally -> {})));
  }

  private List<List<Integer>> pairs() {
    return pool.specStore().fresh().pairsOf(0).stream().map(Pair::nodes).toList();
  }

  private Segment segment() {
    return pool.catalog().table("t").orElseThrow().segments().get(0);
  }

  private List<Digest> heldBy(int node) {
    return segment().chunks().stream()
        .filter(chunk -> chunk.holders().contains(node))
        .map(StoredFile::digest)
        .toList();
  }
}
