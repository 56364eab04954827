package carpool.node.store;

import static carpool.node.store.Answers.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.coding.Layout;
import carpool.link.Digest;
import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Lease;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.PlanChoices;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.Eventually;
import carpool.node.TestPool;
import carpool.node.client.Uploader;
import carpool.node.daemon.Node;
import carpool.shuffle.worker.storage.Folders;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four nodes with real sockets, multicast, disks and ZooKeeper. */
class DurabilityTest {
  private static final int DISK_BYTES = 20_000_000;

  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private Pool pool;
  private StoreClient client;
  private long seed;

  @BeforeEach
  void start() throws Exception {
    nodes = resources.add(new TestPool(dir, 4, DISK_BYTES));
    nodes.start(0, 1, 2, 3);
    pool = resources.add(Pool.connect(dir));
    client = new StoreClient(resources.add(pool.newCalls(null)));
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void aChunkCrossesTheLinkOnceForAllItsHolders() {
    byte[] bytes = TestStore.randomBytes(8_000_000, 0);
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("chunk", bytes, 1, List.of(0, 1, 2, 3));
      long wireBytes = uploader.wireBytes();
      assertThat(chunk.holders()).containsExactly(0, 1, 2, 3);
      assertThat(wireBytes).isBetween(8_000_000L, 10_400_000L);
      assertIntact(chunk);

      uploader.upload("again", bytes, 1, List.of(0, 1, 2, 3));
      assertThat(uploader.wireBytes() - wireBytes).isLessThan(10_000);
    }
  }

  @Test
  void aCommitWhoseLeaseEndsAtTheLastMomentIsMadeOnceUnderAnother() {
    load("t", 0, 1);
    Table table = pool.catalog().table("t").orElseThrow();
    List<Lease> leases = new ArrayList<>();
    try (Uploader uploader = new Uploader(pool)) {
      uploader.commitWith(
          lease -> {
            leases.add(lease);
            if (leases.size() == 1) {
              lease.close();
              Eventually.holds(() -> assertThat(lease.isHeld()).isFalse());
            }
            pool.catalog().append(new Table("u", table.schemaJson(), table.segments()), lease);
            return null;
          });
    }

    assertThat(leases).hasSize(2).doesNotHaveDuplicates();
    assertThat(pool.catalog().table("u").orElseThrow().segments()).hasSize(1);
  }

  @Test
  void aCommitWhoseSessionExpiresAtTheLastMomentIsMadeOnceUnderAnotherLease() {
    List<Lease> leases = new ArrayList<>();
    // Another client's lease keeps the chunk from being collected in between.
    resources.add(resources.add(Pool.connect(dir)).catalog().lease());
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("c", TestStore.randomBytes(1000, 0), 1, List.of(1, 2));
      uploader.commitWith(
          lease -> {
            leases.add(lease);
            if (leases.size() == 1) {
              Eventually.holds(this::giveUpSession);
              Eventually.holds(() -> assertThat(lease.isHeld()).isFalse());
            }
            pool.catalog().append(table("t", uploader.latest(chunk)), lease);
            return null;
          });
    }

    assertThat(leases).hasSize(2).doesNotHaveDuplicates();
    assertThat(pool.catalog().table("t").orElseThrow().segments()).hasSize(1);
    assertIntact(chunkOf("t"));
  }

  @Test
  void aDeadHolderIsLeftOutOrReplacedButNeverLeavesOneCopy() {
    nodes.stop(3);
    assertThat(load("three", 1, 2, 3).holders()).containsExactly(1, 2);
    StoredFile replaced = load("two", 2, 3);
    assertThat(replaced.holders()).hasSize(2).contains(2).doesNotContain(3);
    assertIntact(replaced);

    nodes.stop(1, 2);
    assertThatThrownBy(() -> load("one", 0, 1))
        .isInstanceOf(UserError.class)
        .hasMessageContaining("carpool up");
  }

  @Test
  void anUploadWaitsForAMemberThatDoesNotAnswerIfItCannotDoWithout() throws Exception {
    nodes.stop(1, 2, 3);
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk =
          whileSilent(1, () -> uploader.upload("c", new byte[1000], 1, List.of(0, 1)));

      assertThat(chunk.holders()).containsExactly(0, 1);
      assertIntact(chunk);
    }
  }

  @Test
  void aNewLeaseWaitsForAHolderThatDoesNotAnswerIfItCannotDoWithout() throws Exception {
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("c", new byte[1000], 1, List.of(0, 1));
      Lease lost = uploader.lease();
      nodes.stop(1, 2, 3);
      lost.close();
      Eventually.holds(() -> assertThat(lost.isHeld()).isFalse());

      assertThat(whileSilent(1, uploader::lease).isHeld()).isTrue();
      assertIntact(chunk);
    }
  }

  /** ZooKeeper lists the stopped node as live, but it answers only after two seconds. */
  private <T> T whileSilent(int node, Callable<T> work) throws Exception {
    Eventually.holds(() -> assertThat(pool.membership().live()).doesNotContain(node));
    resources.add(pool.membership().join(nodes.spec.node(node)));
    Future<T> result = resources.threads("work", 1).submit(work);
    Thread.sleep(2000);
    nodes.serve(node);
    return result.get(60, TimeUnit.SECONDS);
  }

  @Test
  void aLoadThatDoesNotFitSaysSoAndItsChunksAreCollected() {
    StoredFile kept = load("kept", 0, 1);
    try (Uploader uploader = new Uploader(pool)) {
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 20; i++) {
                  uploader.upload("c", TestStore.randomBytes(4_000_000, ++seed), 1, List.of(0, 1));
                }
              })
          .isInstanceOf(UserError.class)
          .hasMessageContaining("does not fit");
    }
    Eventually.holds(
        () ->
            assertThat(List.of(0, 1, 2, 3))
                .map(node -> await(client.stats(node)).usedBytes())
                .containsExactly(kept.bytes(), kept.bytes(), 0L, 0L));
  }

  @Test
  void aChunkWhoseListedHoldersHaveAllRetiredIsFoundWhereItIs() {
    StoredFile chunk = load("t", 0, 1);
    nodes.stop(3);
    pool.specStore().drain(3, Optional.empty());
    pool.specStore().retire(3);

    // As a catalog from a backup would have it.
    pool.holdings().replaceHolders(chunk, List.of(3));

    Eventually.holds(() -> assertThat(chunkOf("t").holders()).contains(0, 1));
    assertIntact(chunk);
  }

  @Test
  void aLoadThatLostItsLeaseCannotCommitWhatWasCollected() {
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("c", TestStore.randomBytes(1000, 0), 1, List.of(1, 2));
      Lease lost = uploader.lease();
      lost.close();
      Eventually.holds(
          () -> assertThat(List.of(file(1, chunk), file(2, chunk))).noneMatch(Files::exists));

      assertThatThrownBy(() -> pool.catalog().commit(table("t", chunk), lost))
          .isInstanceOf(UserError.class);
      assertThatThrownBy(uploader::lease).isInstanceOf(UserError.class);
      assertThat(pool.catalog().tables()).isEmpty();
    }
  }

  @Test
  void aLoadCannotCommitAChunkWhoseHoldersHaveEachLostTheirDisk() throws Exception {
    try (Uploader uploader = new Uploader(pool)) {
      uploader.upload("c", TestStore.randomBytes(1000, 0), 1, List.of(1, 2));
      for (int holder : List.of(1, 2)) {
        nodes.destroy(holder);
        nodes.start(holder);
      }

      assertThatThrownBy(uploader::lease)
          .isInstanceOf(UserError.class)
          .hasMessageContaining("no node has c");
    }
  }

  @Test
  void aLoadMakesUpTheCopiesThatWereLostBeforeItsCommit() throws Exception {
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile wiped = uploader.upload("a", TestStore.randomBytes(1000, 0), 1, List.of(0, 1));
      StoredFile deleted = uploader.upload("b", TestStore.randomBytes(1000, 1), 1, List.of(0, 2));
      StoredFile left = uploader.upload("c", TestStore.randomBytes(1000, 2), 1, List.of(2, 3));
      nodes.destroy(1);
      nodes.start(1);
      Files.delete(file(2, deleted));
      nodes.destroy(3);
      pool.specStore().drain(3, Optional.empty());
      pool.specStore().retire(3);

      uploader.lease();

      for (StoredFile chunk : List.of(wiped, deleted, left)) {
        assertThat(uploader.latest(chunk).holders()).hasSize(2);
        assertIntact(uploader.latest(chunk));
      }
    }
  }

  @Test
  void filesThatCannotBeFoundDoNotCostAJobTheNewCopiesOfItsOthers() throws Exception {
    try (Uploader writer = new Uploader(pool);
        Uploader repairer = new Uploader(pool)) {
      List<StoredFile> files = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        StoredFile part = writer.upload("p" + i, TestStore.randomBytes(1000, i), 1, List.of(1, 2));
        Files.delete(file(1, part));
        if (i % 4 != 0) {
          Files.delete(file(2, part));
        }
        // So that the holder which has lost its copies cannot store them again.
        Files.createDirectories(file(1, part).resolve("obstacle"));
        files.add(part);
      }

      List<StoredFile> latest = new ArrayList<>();
      assertThatThrownBy(() -> repairer.confirmForJob(files, latest::addAll))
          .hasMessageContaining("no node has");

      assertThat(latest).hasSameSizeAs(files);
      for (int i = 0; i < files.size(); i += 4) {
        StoredFile part = latest.get(i);
        assertThat(part.holders())
            .filteredOn(node -> Files.isRegularFile(file(node, part)))
            .hasSize(2);
      }
    }
  }

  @Test
  void aNodeWhoseDiskHasFailedIsReplacedAsAHolderAndTakesItsChunksBackLater() throws Exception {
    StoredFile chunk = load("t", 1, 3);
    commitOutput("job", 2, 3);
    Path blobs = nodes.spec.node(3).blobs();
    // While a file has the folder's name, nothing can be read from it or written to it.
    Path scratch = nodes.spec.node(3).scratch();
    Folders.delete(scratch);
    Files.createFile(scratch);
    Folders.empty(blobs);

    Eventually.holds(() -> assertThat(chunkOf("t").holders()).hasSize(2).doesNotContain(3));
    Eventually.holds(() -> assertThat(partOf("job").holders()).hasSize(2).doesNotContain(3));
    assertIntact(chunkOf("t"));
    assertIntact(partOf("job"));

    Files.delete(scratch);
    Files.createDirectory(scratch);
    Eventually.holds(() -> assertThat(chunkOf("t")).isEqualTo(chunk));
    assertIntact(chunk);
  }

  @Test
  void aNodeThatAnswersButNeverJoinsIsReplacedIfItLacksItsCopies() throws Exception {
    load("t", 1, 3);
    nodes.destroy(3);
    nodes.serve(3);
    nodes.elect(1);

    Eventually.holds(() -> assertThat(chunkOf("t").holders()).hasSize(2).doesNotContain(3));
    assertIntact(chunkOf("t"));
  }

  @Test
  void anUploadForAJobOutlivesItsLease() {
    Job job = new Job("printer", "sql", "select 1");
    pool.journal().submit(new Night("night", List.of(job), 0, true, false, 0));
    StoredFile printed;
    StoredFile abandoned;
    try (Uploader uploader = new Uploader(pool)) {
      printed = uploader.uploadForJob("printed", ByteBuffer.wrap(TestStore.randomBytes(1000, 0)));
      abandoned = uploader.upload("c", TestStore.randomBytes(1000, 1), 1, printed.holders());
    }

    Eventually.holds(
        () -> assertThat(abandoned.holders()).noneMatch(n -> Files.exists(file(n, abandoned))));
    assertIntact(printed);
  }

  @Test
  void aWipedNodeHasItsCopiesBackWhenItJoins() throws Exception {
    StoredFile chunk = load("t", 1, 2);
    StoredFile part = commitOutput("job", 1, 3);
    nodes.destroy(1);
    nodes.start(1);

    assertIntact(chunk);
    assertIntact(part);
  }

  @Test
  void nodesThatEachLackWhatTheOtherHasCanStartTogether() throws Exception {
    StoredFile first = load("first", 1, 2);
    StoredFile second = load("second", 1, 2);
    nodes.stop(1, 2);
    Files.delete(file(1, first));
    Files.delete(file(2, second));
    nodes.start(1, 2);

    assertIntact(first);
    assertIntact(second);
  }

  @Test
  void aWipedNodeAnswersAtOnceButIsCaughtUpOnlyWithItsCopies() throws Exception {
    StoredFile chunk = load("t", 1, 2);
    nodes.destroy(1);
    Node wiped = nodes.serve(1);
    Eventually.holds(() -> assertThat(await(client.stats(1)).caughtUp()).isFalse());

    wiped.join();

    assertThat(await(client.stats(1)).caughtUp()).isTrue();
    assertIntact(chunk);
  }

  @Test
  void aNodeJoinsWithoutABlobWhoseOtherHolderIsDownAndFetchesItLater() throws Exception {
    StoredFile chunk = load("t", 1, 2);
    nodes.stop(2);
    nodes.destroy(1);
    nodes.start(1);
    assertThat(await(client.stats(1)).missingCopies()).isOne();

    nodes.start(2);
    Eventually.holds(() -> assertThat(await(client.stats(1)).missingCopies()).isZero());
    assertIntact(chunk);
  }

  @Test
  void aNodeDoesNotJoinWithoutABlobWhoseOtherHolderIsLiveButOutOfItsReach() throws Exception {
    StoredFile chunk = load("t", 1, 2);
    nodes.stop(2);
    nodes.destroy(1);
    // ZooKeeper hears from node 2, and node 1 does not.
    resources.add(pool.membership().join(nodes.spec.node(2)));
    FutureTask<Pool> join = new FutureTask<>(nodes.serve(1)::join);
    Threads.start("join", join);
    assertThatThrownBy(() -> join.get(10, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    nodes.serve(2);
    join.get(90, TimeUnit.SECONDS);

    assertThat(file(1, chunk)).exists();
  }

  @Test
  void theScrubReplacesAFlippedBitAndADeletedFile() throws Exception {
    StoredFile chunk = load("t", 1, 2, 3);
    TestStore.flipBit(file(1, chunk));
    Files.delete(file(2, chunk));

    Eventually.holds(() -> assertIntact(chunk));
  }

  @Test
  void theLeaderReplacesAGoneHolderOfALastCopyAndWhenItReturnsTheSpareCopiesAreCollected()
      throws Exception {
    StoredFile chunk = load("pair", 1, 3);
    load("triple", 1, 2, 3);
    StoredFile part = commitOutput("job", 2, 3);
    nodes.elect(1);
    nodes.stop(3);

    Eventually.holds(() -> assertThat(chunkOf("pair").holders()).hasSize(2).doesNotContain(3));
    Eventually.holds(() -> assertThat(partOf("job").holders()).hasSize(2).doesNotContain(3));
    assertIntact(chunkOf("pair"));
    assertIntact(partOf("job"));
    assertThat(chunkOf("triple").holders()).containsExactly(1, 2, 3);

    int standIn = chunkOf("pair").holders().stream().filter(node -> node != 1).findAny().get();
    nodes.start(3);
    Eventually.holds(() -> assertThat(file(3, part)).doesNotExist());
    Eventually.holds(() -> assertThat(file(standIn, chunk)).doesNotExist());
    assertThat(chunkOf("pair").holders()).containsExactly(1, 3);
    assertIntact(chunkOf("pair"));
    assertIntact(chunkOf("triple"));
  }

  @Test
  void whileAJobRunsOnANarrowLinkNoLastCopyWaitsForItsRepair() throws Exception {
    load("t", 1, 3);
    commitOutput("program", 2, 3);
    List<String> queries = List.of("first", "second", "third");
    for (String query : queries) {
      commitOutput(query, 2, 3, new PlanChoices("", 0, 1, List.of(), List.of(), Map.of()));
    }
    pool.journal().noteLink(1);
    Job running = new Job("running", "sql", "select 1");
    pool.journal().submit(new Night("later", List.of(running), 0, true, false, 0));
    nodes.elect(1);

    nodes.stop(3);

    Eventually.holds(() -> assertThat(chunkOf("t").holders()).hasSize(2).doesNotContain(3));
    Eventually.holds(() -> assertThat(partOf("program").holders()).hasSize(2).doesNotContain(3));
    for (String query : queries) {
      Eventually.holds(() -> assertThat(partOf(query).holders()).hasSize(2).doesNotContain(3));
      assertIntact(partOf(query));
    }
  }

  @Test
  void whileAJobRunsOnANarrowLinkSpareCopiesWaitForTheirRepair() throws Exception {
    List<String> tables = List.of("first", "second", "third");
    tables.forEach(table -> load(table, 1, 2, 3));
    pool.journal().noteLink(1);
    Job running = new Job("running", "sql", "select 1");
    pool.journal().submit(new Night("later", List.of(running), 0, true, false, 0));
    nodes.replaceSpareCopiesSoon();
    nodes.stop(1);
    nodes.start(1);
    nodes.elect(1);

    nodes.stop(3);

    Supplier<Long> waiting =
        () -> tables.stream().filter(it -> chunkOf(it).holders().contains(3)).count();
    Eventually.holds(() -> assertThat(waiting.get()).isEqualTo(2));
    Thread.sleep(2_000); // Several more passes.
    assertThat(waiting.get()).isEqualTo(2);

    pool.journal().cancel(List.of("running"));
    Eventually.holds(() -> assertThat(waiting.get()).isZero());
  }

  @Test
  void blobsAreServedWhileZooKeeperIsAway() throws Exception {
    StoredFile chunk = load("t", 1, 2);
    nodes.stop(1, 2, 3, 0);
    nodes.serve(1);
    client.download(chunk, dir.resolve("got"));

    assertThat(Digest.of(dir.resolve("got"))).isEqualTo(chunk.digest());
  }

  @Test
  void aNodeThatStopsLeavesTheMembership() {
    Eventually.holds(() -> assertThat(pool.membership().live()).isEqualTo(Set.of(0, 1, 2, 3)));
    nodes.stop(2);
    Eventually.holds(() -> assertThat(pool.membership().live()).isEqualTo(Set.of(0, 1, 3)));
  }

  /** ZooKeeper then expires it. */
  private void giveUpSession() throws Exception {
    Object owner = pool;
    for (String name : List.of("session", "curator")) {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      owner = field.get(owner);
    }
    CuratorFramework curator = (CuratorFramework) owner;
    curator.getZookeeperClient().getZooKeeper().getTestable().injectSessionExpiration();
  }

  /** A table of one chunk. */
  private StoredFile load(String name, Integer... holders) {
    try (Uploader uploader = new Uploader(pool)) {
      byte[] bytes = TestStore.randomBytes(700_000, ++seed);
      StoredFile chunk = uploader.upload(name, bytes, 1, List.of(holders));
      pool.catalog().commit(table(name, chunk), uploader.lease());
      return chunk;
    }
  }

  private Table table(String name, StoredFile chunk) {
    Layout layout =
        Layout.complete(
            nodes.spec.nodes().stream().map(NodeSpec::member).toList(), chunk.holders().size());
    return new Table(name, "{}", List.of(new Segment(name, layout, List.of(chunk))));
  }

  /** A job of one file, stored as an executor would. */
  private StoredFile commitOutput(String name, int writer, int second) throws Exception {
    return commitOutput(name, writer, second, null);
  }

  private StoredFile commitOutput(String name, int writer, int second, PlanChoices plan)
      throws Exception {
    Job job = new Job(name, "sql", "select 1");
    pool.journal().submit(new Night(name, List.of(job), 0, true, false, 0));
    byte[] bytes = TestStore.randomBytes(900, ++seed);
    StoredFile part =
        new StoredFile("part-0", Digest.of(bytes), bytes.length, 1, List.of(writer, second));
    Files.write(nodes.spec.node(writer).scratch().resolve("part"), bytes);
    await(client.keep(writer, "part", part.digest(), part.bytes()));
    await(client.copy(second, part));
    Output output = new Output("fingerprint", List.of(part), null, Map.of(), plan);
    pool.journal()
        .takeOver(0)
        .update(
            pool.journal().job(name).orElseThrow(),
            record -> record.withState(JobRecord.State.COMPLETE).withOutput(output));
    return part;
  }

  private StoredFile chunkOf(String table) {
    return pool.catalog().table(table).orElseThrow().chunks().get(0);
  }

  private StoredFile partOf(String job) {
    return pool.journal().job(job).orElseThrow().output().files().get(0);
  }

  private Path file(int node, StoredFile file) {
    return nodes.spec.node(node).blob(file.digest());
  }

  private void assertIntact(StoredFile file) {
    assertThat(file.holders())
        .allSatisfy(node -> assertThat(Digest.of(file(node, file))).isEqualTo(file.digest()));
  }
}
