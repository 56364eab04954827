package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Layout;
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
import carpool.node.client.Uploader.Upload;
import carpool.node.repair.Mover;
import carpool.node.repair.Rebalancer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four pods of three nodes, each pod on one host: nodes 0 to 2, 3 to 5, and so on. */
class PodsTest {
  private static final List<Integer> EVERY_NODE = IntStream.range(0, 12).boxed().toList();

  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private Pool pool;

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void manySmallChunksCrossTheLinkAboutOnceForAllPods() throws Exception {
    start(true);
    List<Upload> uploads =
        IntStream.range(0, 40)
            .mapToObj(i -> new Upload("c", TestStore.randomBytes(50_000, i), 1, EVERY_NODE))
            .toList();
    try (Uploader uploader = new Uploader(pool)) {
      List<StoredFile> chunks = uploader.uploadAll(uploads);

      assertThat(chunks).allSatisfy(chunk -> assertIntactOn(EVERY_NODE, chunk));
      assertThat(uploader.wireBytes()).isBetween(2_000_000L, 3_000_000L);
    }
  }

  @Test
  void withoutMulticastHoldersPassAChunkOnPastOneThatIsDead() throws Exception {
    start(false);
    nodes.stop(11);

    assertIntactOn(EVERY_NODE.subList(0, 11), load(List.of(0), EVERY_NODE));
  }

  @Test
  void aChunkOfAPodOnOneHostGetsACopyOnAnother() throws Exception {
    start(true);

    StoredFile chunk = load(List.of(1), List.of(3, 4));

    assertThat(chunk.holders()).hasSize(3).contains(3, 4).doesNotContain(5);
    assertThat(inPod(1).holders()).containsExactly(3, 4);
  }

  @Test
  void aPodThatMissedAChunkFetchesItAndADeadPodsCopiesAreNotMadeAgain() throws Exception {
    start(true);
    load(List.of(0, 1, 2, 3), List.of(0, 1, 6, 7, 9, 10));
    assertThat(table().inPod(nodes.spec, 1)).isEmpty();
    nodes.stop(9, 10, 11);

    IntStream.of(0, 3, 6).forEach(nodes::elect);

    Eventually.holds(() -> assertThat(table().inPod(nodes.spec, 1)).isPresent());
    assertThat(inPod(1).holders()).hasSize(2);
    assertIntactOn(inPod(1).holders(), inPod(1));
    assertThat(table().chunks().get(0).holders()).hasSize(8).contains(0, 1, 6, 7, 9, 10);
  }

  @Test
  void theLastCopyOfADeadPodsTableIsJoinedByAnother() throws Exception {
    start(true);
    load(List.of(3), List.of(3, 9, 10));
    nodes.elect(4);

    nodes.stop(9, 10, 11);

    Eventually.holds(() -> assertThat(table().chunks().get(0).holders()).hasSize(4));
    assertThat(table().chunks().get(0).holders()).contains(3, 9, 10).doesNotContain(4, 5);
  }

  @Test
  void aWipedPodGetsItsCopiesBackFromAnother() throws Exception {
    start(true);
    StoredFile chunk = load(List.of(1, 2), List.of(3, 4, 6, 7));
    nodes.destroy(3);
    nodes.destroy(4);

    nodes.start(3, 4);

    assertIntactOn(List.of(3, 4, 6, 7), chunk);
  }

  @Test
  void aLoadThatLostItsLeaseAndAHolderFindsAnother() throws Exception {
    start(true);
    try (Uploader uploader = new Uploader(pool)) {
      byte[] bytes = TestStore.randomBytes(1000, 0);
      StoredFile chunk = uploader.upload("c", bytes, 1, List.of(3, 6));
      // Another load of the same bytes keeps them from being collected meanwhile.
      resources.add(new Uploader(pool)).upload("c", bytes, 1, List.of(3, 6));
      uploader.lease().close();
      nodes.stop(6);

      assertThat(uploader.lease().isHeld()).isTrue();

      StoredFile latest = uploader.latest(chunk);
      assertThat(latest.holders()).hasSize(3).contains(3, 6).doesNotContain(4, 5);
      assertIntactOn(latest.holders(), latest);
    }
  }

  private void queueAJobWithAScript() throws Exception {
    nodes = resources.add(new TestPool(dir, EVERY_NODE.size(), 20_000_000, 3, pod -> "host", true));
    nodes.start(EVERY_NODE.stream().mapToInt(id -> id).toArray());
    pool = resources.add(Pool.connect(dir));
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile file = uploader.uploadShipped("map.py", TestStore.randomBytes(1000, 0));
      Job job = new Job("j", Job.STREAM, "", Map.of(), List.of(file));
      pool.journal().submit(new Night("night", List.of(job), 0, true, false, 0));
    }
    assertShippedToTwoPods();
  }

  @Test
  void aQueuedJobKeepsItsScriptWhenBothHoldersAreDrained() throws Exception {
    queueAJobWithAScript();
    List<Integer> leavers = shipped().holders();

    for (int leaver : leavers) {
      drainHolderOfTheScript(leaver);
    }

    assertThat(shipped().holders()).doesNotContainAnyElementsOf(leavers);
  }

  @Test
  void aShippedFileStaysInTwoPodsThroughFailuresAndADrain() throws Exception {
    queueAJobWithAScript();

    int lost = aHolderThatIsNoKeeper();
    EVERY_NODE.stream().filter(node -> node != lost).forEach(nodes::elect);
    nodes.destroy(lost);
    Eventually.holds(() -> assertThat(shipped().holders()).doesNotContain(lost));
    assertShippedToTwoPods();

    drainHolderOfTheScript(aHolderThatIsNoKeeper());
  }

  private void drainHolderOfTheScript(int leaver) throws Exception {
    pool.specStore().drain(leaver, Optional.empty());
    try (Mover mover =
        new Mover(pool, new StoreClient(resources.add(pool.newCalls(null))), tally -> {})) {
      assertThat(new Rebalancer(pool, mover).vacate(nodes.spec.node(leaver))).isTrue();
    }
    assertThat(shipped().holders()).doesNotContain(leaver);
    assertShippedToTwoPods();
  }

  private int aHolderThatIsNoKeeper() {
    return Collections.max(shipped().holders());
  }

  private StoredFile shipped() {
    return pool.journal().job("j").orElseThrow().job().files().get(0);
  }

  private void assertShippedToTwoPods() {
    StoredFile file = shipped();
    assertThat(file.holders().stream().map(node -> nodes.spec.node(node).pod()))
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertIntactOn(file.holders(), file);
  }

  private void start(boolean multicast) throws Exception {
    nodes = resources.add(new TestPool(dir, EVERY_NODE.size(), 20_000_000, 3, multicast));
    nodes.start(EVERY_NODE.stream().mapToInt(id -> id).toArray());
    pool = resources.add(Pool.connect(dir));
  }

  /** A table of one chunk, at r=2 in those pods. */
  private StoredFile load(List<Integer> pods, List<Integer> holders) {
    List<Layout> layouts =
        pods.stream()
            .map(pod -> nodes.spec.nodesOf(pod).stream().map(NodeSpec::member).toList())
            .map(members -> Layout.complete(members, 2))
            .toList();
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("c", TestStore.randomBytes(700_000, 0), 1, holders);
      Segment segment = new Segment("s", layouts, List.of(chunk));
      pool.catalog().commit(new Table("t", "{}", List.of(segment)), uploader.lease());
      return chunk;
    }
  }

  private Table table() {
    return pool.catalog().table("t").orElseThrow();
  }

  private StoredFile inPod(int pod) {
    return table().inPod(nodes.spec, pod).orElseThrow().chunks().get(0);
  }

  private void assertIntactOn(List<Integer> holders, StoredFile file) {
    assertThat(file.holders())
        .isEqualTo(holders)
        .allSatisfy(
            node ->
                assertThat(Digest.of(nodes.spec.node(node).blob(file.digest())))
                    .isEqualTo(file.digest()));
  }
}
