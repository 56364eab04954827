package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.coding.Layout;
import carpool.link.Digest;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.ProgramTry;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.journal.Attempt;
import carpool.metadata.journal.Journal;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.Eventually;
import carpool.node.TestPool;
import carpool.node.client.Uploader;
import carpool.node.daemon.Node;
import carpool.shuffle.worker.storage.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No node deletes a blob on the word of a catalog that is not the pool's. A lone keeper cannot
 * notice that its disk has changed, so only the nodes' own defence is at work here.
 */
@Timeout(180)
class WrongCatalogTest {
  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private long seed;

  @BeforeEach
  void describePool() throws IOException {
    nodes = resources.add(new TestPool(dir.resolve("pool"), 3, 1 << 24));
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void anEmptyCatalogIsRefusedAndTheRightOneIsTakenBack() throws Exception {
    StoredFile chunk = startAndLoad();
    Eventually.holds(() -> assertThat(nodes.dir.resolve("catalog-id")).exists());
    nodes.stop(2, 1, 0);
    Files.move(zooKeeper(), dir.resolve("unmounted"));

    assertRefuses(0, "is empty");
    assertThatThrownBy(() -> Pool.connect(nodes.dir)).isInstanceOf(WrongCatalogException.class);
    CatalogIdentity.forget(nodes.dir); // As on a machine that has only the node's own folder.
    assertRefuses(1, "is empty");
    nodes.stop(1, 0);

    Folders.delete(zooKeeper());
    Files.move(dir.resolve("unmounted"), zooKeeper());
    nodes.start(0, 1, 2);
    assertThat(copies(chunk)).allMatch(Files::exists);
  }

  @Test
  void aBackupOfTheCatalogIsRefusedUntilTheOperatorAcceptsIt() throws Exception {
    StoredFile earlier = startAndLoad();
    nodes.stop(0);
    copy(zooKeeper(), dir.resolve("backup"));
    nodes.start(0);
    long stamp = stampOf(1);
    StoredFile later = load("later", 1, 2);
    Eventually.holds(() -> assertThat(stampOf(1)).isGreaterThan(stamp));
    nodes.stop(2, 1, 0);
    Folders.delete(zooKeeper());
    copy(dir.resolve("backup"), zooKeeper());

    // Each start is an election, after which the backup's zxids are the higher ones.
    for (int start = 0; start < 3; start++) {
      nodes.serve(0);
      assertRefuses(1, "is older");
      nodes.stop(1, 0);
    }
    assertThat(copies(later)).allMatch(Files::exists);

    for (NodeSpec node : nodes.spec.nodes()) {
      Files.createFile(new NodeFolder(node).acceptCatalogFile());
    }
    nodes.start(0, 1, 2);
    Eventually.holds(() -> assertThat(copies(later)).noneMatch(Files::exists));
    assertThat(copies(earlier)).allMatch(Files::exists);
    assertThat(new NodeFolder(nodes.spec.node(1)).acceptCatalogFile()).doesNotExist();
  }

  @Test
  void nothingUsesABackupOfTheKeepersWholeFolderOnceAWitnessHasSeenIt() throws Exception {
    startAndLoad();
    nodes.stop(0);
    Path keeper = Path.of(nodes.spec.node(0).dir());
    copy(keeper, dir.resolve("backup"));
    nodes.start(0);
    long[] before = {witnessedBy(1), witnessedBy(2)};
    try (Pool pool = Pool.connect(nodes.dir)) {
      pool.catalog().drop("t");
      Eventually.holds(
          () -> {
            pool.witnesses().confirm();
            assertThat(witnessedBy(1) > before[0] && witnessedBy(2) > before[1]).isTrue();
          });
    }
    nodes.stop(2, 1, 0);
    Folders.delete(keeper);
    copy(dir.resolve("backup"), keeper);

    nodes.start(0);
    try (Pool early = Pool.connect(nodes.dir)) {
      assertRefuses(1, "is older");
      assertThatThrownBy(() -> Pool.connect(nodes.dir))
          .hasMessageContainingAll("older than the one that node n1", "--accept-catalog");
      assertThatThrownBy(early.witnesses()::confirm).isInstanceOf(WrongCatalogException.class);
    }

    nodes.stop(1);
    Files.createFile(new NodeFolder(nodes.spec.node(1)).acceptCatalogFile());
    nodes.start(1);
    // This one was away when the operator accepted the backup, and stops only itself.
    assertRefuses(2, "is older");
    Pool.connect(nodes.dir).close();
  }

  private long witnessedBy(int node) {
    return new NodeFolder(nodes.spec.node(node)).label().orElseThrow().witnessed();
  }

  @Test
  void theProgramsThatAnAcceptedBackupListsAsUnfinishedAreNotRun() throws Exception {
    nodes.start(0);
    submitInvoiceAndSums("monday");
    nodes.stop(0);
    copy(zooKeeper(), dir.resolve("backup"));
    // The node's stamp is the backup's, as if its folder had gone back too. This raises it.
    assertThat(statesOnceAcceptedBy(0)).containsExactly("FAILED", "QUEUED");
    nodes.stop(0);
    Folders.delete(zooKeeper());
    copy(dir.resolve("backup"), zooKeeper());

    assertThat(statesOnceAcceptedBy(0)).containsExactly("FAILED", "QUEUED");
  }

  @Test
  void aNodeThatAcceptsLaterFailsNoNewerProgramUnlessItHasJoinedSince() throws Exception {
    Files.createDirectories(Path.of(nodes.spec.node(0).dir()));
    Files.createFile(new NodeFolder(nodes.spec.node(0)).acceptCatalogFile());
    nodes.start(0, 2);
    submitInvoiceAndSums("monday");
    assertThat(statesOnceAcceptedBy(1)).containsExactly("QUEUED", "QUEUED");

    nodes.stop(2);
    assertThat(statesOnceAcceptedBy(2)).containsExactly("FAILED", "QUEUED");
  }

  @Test
  void aNodeThatWasAMemberAtOneAcceptanceFailsTheProgramsAtTheNext() throws Exception {
    nodes.start(0, 2);
    submitInvoiceAndSums("monday");
    assertThat(statesOnceAcceptedBy(1)).containsExactly("FAILED", "QUEUED");
    try (Pool pool = Pool.connect(nodes.dir)) {
      var program =
          new ApplicationSpec(ApplicationSpec.Form.PYTHON, "p.py", List.of(), "python", "/");
      pool.journal()
          .submit(new Night("tuesday", List.of(program.toJob("tax", Map.of())), 0, true, false, 0));

      nodes.stop(2);
      statesOnceAcceptedBy(2);
      assertThat(pool.journal().job("tax").orElseThrow().state().name()).isEqualTo("FAILED");
    }
  }

  private void submitInvoiceAndSums(String night) throws Exception {
    var program =
        new ApplicationSpec(ApplicationSpec.Form.PYTHON, "p.py", List.of(), "python", "/");
    List<Job> jobs =
        List.of(program.toJob("invoice", Map.of()), new Job("sums", Job.SQL, "SELECT 1"));
    try (Pool pool = Pool.connect(nodes.dir)) {
      pool.journal().submit(new Night(night, jobs, 0, true, false, 0));
    }
  }

  private List<String> statesOnceAcceptedBy(int node) throws Exception {
    Files.createDirectories(Path.of(nodes.spec.node(node).dir()));
    Files.createFile(new NodeFolder(nodes.spec.node(node)).acceptCatalogFile());
    nodes.start(node);
    try (Pool pool = Pool.connect(nodes.dir)) {
      return Stream.of("invoice", "sums")
          .map(name -> pool.journal().job(name).orElseThrow().state().name())
          .toList();
    }
  }

  @Test
  void aBackupIsRefusedByANodeThatWitnessedNothingButHasAFileThatItLacks() throws Exception {
    nodes.start(0, 1);
    load("t", 0, 1);
    nodes.stop(0);
    copy(zooKeeper(), dir.resolve("backup"));
    nodes.start(0);
    long stamp = stampOf(1);
    try (Pool pool = Pool.connect(nodes.dir);
        Uploader uploader = new Uploader(pool)) {
      uploader.upload("c", new byte[1], 1, List.of(0, 1));
      Eventually.holds(() -> assertThat(stampOf(1)).isGreaterThan(stamp));
      nodes.stop(1);
    }
    nodes.stop(0);
    Folders.delete(zooKeeper());
    copy(dir.resolve("backup"), zooKeeper());

    nodes.serve(0);
    assertRefuses(1, "is older");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataDisksRefuseABackupOfThePoolsFolder(boolean ownFolderIsLost) throws Exception {
    giveEachNodeTwoDataDisks();
    startAndLoad();
    nodes.stop(2, 1, 0);
    copy(nodes.dir, dir.resolve("monday"));
    nodes.start(0, 1, 2);
    load("later", 1, 2);
    nodes.stop(2, 1, 0);
    Files.move(nodes.dir, dir.resolve("tuesday"));
    copy(dir.resolve("monday"), nodes.dir);
    if (ownFolderIsLost) {
      Folders.delete(Path.of(nodes.spec.node(1).dir()));
    }

    nodes.serve(0);
    assertRefuses(1, "is older");
    nodes.stop(1, 0);

    Folders.delete(nodes.dir);
    Files.move(dir.resolve("tuesday"), nodes.dir);
    nodes.start(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unstampedDataDisksKeepWhatABackupDoesNotList(boolean areMountedLate) throws Exception {
    giveEachNodeTwoDataDisks();
    startAndLoad();
    nodes.stop(2, 1, 0);
    copy(nodes.dir, dir.resolve("monday"));
    nodes.start(0, 1, 2);
    StoredFile later = load("later", 1, 2);
    nodes.stop(2, 1, 0);
    Folders.delete(nodes.dir);
    Files.move(dir.resolve("monday"), nodes.dir);
    for (NodeSpec node : PoolSpec.read(nodes.dir).nodes()) {
      for (String disk : node.dataDirs()) {
        // As release 0.4.0 left it.
        new NodeFolder(node, Path.of(disk))
            .write(new NodeFolder.Label(nodes.spec.id(), "" + nodes.dir, node.id(), null, 0));
      }
    }
    Path copy = copyOnDataDisk(1, later);
    Path disk = copy.getParent().getParent();
    if (areMountedLate) {
      Files.move(disk, dir.resolve("unmounted"));
      Files.createFile(disk);
    }

    nodes.start(0, 1, 2);
    if (areMountedLate) {
      Files.delete(disk);
      Files.move(dir.resolve("unmounted"), disk);
    }
    NodeFolder stamped = new NodeFolder(nodes.spec.node(1), disk);
    Eventually.holds(() -> assertThat(stamped.label().orElseThrow().catalog()).isNotNull());
    nodes.stop(1);
    nodes.start(1);
    Path garbage = copyOnDataDisk(1, load("u", 1, 2));
    load("u", 0, 2);
    Eventually.holds(() -> assertThat(garbage).doesNotExist());

    assertThat(copy).exists();
    assertThat(UnknownBlobs.listedIn(new NodeFolder(nodes.spec.node(1))))
        .containsExactly(later.digest());
  }

  private Path copyOnDataDisk(int node, StoredFile file) {
    return PoolSpec.read(nodes.dir).node(node).dataFolders().stream()
        .map(folder -> folder.blob(file.digest()))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aDataDiskThatReturnsRefusesABackupWhoseStampsHaveOvertakenIt() throws Exception {
    giveEachNodeTwoDataDisks();
    startAndLoad();
    nodes.stop(2, 1, 0);
    Path newer = dir.resolve("disks/n1-a");
    Path other = dir.resolve("disks/n1-b");
    copy(nodes.dir, dir.resolve("monday"));
    copy(other, dir.resolve("monday-b"));
    nodes.start(0, 1, 2);
    load("later", 1, 2);
    load("latest", 1, 2);
    nodes.stop(2, 1, 0);
    long stamp = stampOf(1);
    Folders.delete(nodes.dir);
    Files.move(dir.resolve("monday"), nodes.dir);
    Folders.delete(other);
    Files.move(dir.resolve("monday-b"), other);
    List<Path> blobs = Folders.list(newer.resolve("blobs"));
    Files.move(newer, dir.resolve("unmounted"));
    Files.createFile(newer);

    // Node 0 lends only its ZooKeeper server, since its own disks would refuse.
    nodes.serve(0);
    Node node = nodes.serve(1);
    Pool pool = node.join();
    while (stampOf(1) <= stamp) {
      pool.witnesses().confirm();
    }
    Files.delete(newer);
    Files.move(dir.resolve("unmounted"), newer);

    assertThat(node.refusal().get(60, TimeUnit.SECONDS)).hasMessageContaining("is older");
    assertThat(blobs).isNotEmpty().allMatch(Files::exists);
  }

  @Test
  void aDataDiskThatIsOlderThanTheCatalogCatchesUp() throws Exception {
    giveEachNodeTwoDataDisks();
    startAndLoad();
    nodes.stop(2, 1, 0);
    copy(dir.resolve("disks/n1-a"), dir.resolve("monday"));
    nodes.start(0, 1, 2);
    StoredFile later = load("later", 1, 2);
    nodes.stop(2, 1, 0);
    // It also comes back in its neighbour's place, and that one is empty.
    Folders.delete(dir.resolve("disks/n1-a"));
    Folders.delete(dir.resolve("disks/n1-b"));
    Files.move(dir.resolve("monday"), dir.resolve("disks/n1-b"));

    nodes.start(0, 1, 2);

    assertThat(Stream.of("a", "b"))
        .anyMatch(
            it -> Files.exists(dir.resolve("disks/n1-" + it + "/blobs/" + later.digest().hex())));
  }

  private void giveEachNodeTwoDataDisks() {
    PoolSpec spec = nodes.spec;
    List<NodeSpec> changed = new ArrayList<>();
    for (NodeSpec node : spec.nodes()) {
      Path disks = dir.resolve("disks/" + node.name());
      changed.add(node.withDisks(List.of(disks + "-a", disks + "-b"), node.diskBytes()));
    }
    spec.with(changed, spec.keepers(), spec.changes(), spec.pairs()).write(nodes.dir);
  }

  @Test
  void aBackupThatLacksOnlyADropIsRefusedThoughANodeWasDown() throws Exception {
    nodes.start(0, 1, 2);
    try (Pool pool = Pool.connect(nodes.dir)) {
      // It has no files, so no node has a reason of its own to raise its stamp.
      pool.catalog().commit(new Table("t", "{}", List.of()));
      copy(zooKeeper(), dir.resolve("backup"));
      nodes.stop(1);
      pool.catalog().drop("t");
    }
    nodes.stop(2, 0);
    Folders.delete(zooKeeper());
    copy(dir.resolve("backup"), zooKeeper());

    assertRefuses(0, "is older");
    assertRefuses(2, "is older");
  }

  @Test
  void theRightCatalogIsTakenBackByANodeThatCouldNotTellTheBackupFromIt() throws Exception {
    startAndLoad();
    nodes.stop(1);
    copy(zooKeeper(), dir.resolve("backup"));
    try (Pool pool = Pool.connect(nodes.dir)) {
      pool.catalog().drop("t");
    }
    nodes.stop(2, 0);
    Files.move(zooKeeper(), dir.resolve("own"));
    copy(dir.resolve("backup"), zooKeeper());

    assertRefuses(0, "is older");
    nodes.start(1);
    Thread.sleep(1_000); // Time for the stamp that a node raises when it first sees its files.
    nodes.stop(1, 0);
    Folders.delete(zooKeeper());
    Files.move(dir.resolve("own"), zooKeeper());

    nodes.start(0, 1, 2);
  }

  @Test
  void theRightCatalogIsTakenBackAfterAnExternalZooKeeperWasRestoredFromABackup() throws Exception {
    Path own = Files.createDirectory(dir.resolve("own"));
    Path backup = dir.resolve("backup");
    try (var zooKeeper = useExternalZooKeeper(own)) {
      startAndLoad();
      nodes.stop(1);
      copy(own, backup);
      try (Pool pool = Pool.connect(nodes.dir)) {
        pool.catalog().drop("t");
      }
      nodes.stop(2, 0);
    }
    try (var zooKeeper = useExternalZooKeeper(backup)) {
      assertRefuses(0, "is older");
      nodes.start(1);
      Thread.sleep(1_000); // Time for the stamp that a node raises when it first sees its files.
      nodes.stop(1, 0);
    }
    try (var zooKeeper = useExternalZooKeeper(own)) {
      nodes.start(1);

      // However few nodes are up, a blob is stamped.
      long stamp = stampOf(1);
      try (Pool pool = Pool.connect(nodes.dir);
          Uploader uploader = new Uploader(pool)) {
        assertThatThrownBy(() -> uploader.upload("c", new byte[1], 1, List.of(1)))
            .hasMessageContaining("too few nodes");
      }
      Eventually.holds(() -> assertThat(stampOf(1)).isGreaterThan(stamp));
      nodes.start(0, 2);
      nodes.stop(2, 1, 0);
    }
  }

  @Test
  void theRightCatalogIsTakenBackByMostNodesThatMissedAChangeAndWentOnWithABackup()
      throws Exception {
    Path own = Files.createDirectory(dir.resolve("own"));
    Path backup = dir.resolve("backup");
    try (var zooKeeper = useExternalZooKeeper(own)) {
      startAndLoad();
      nodes.stop(1, 0);
      copy(own, backup);
      try (Pool pool = Pool.connect(nodes.dir)) {
        pool.catalog().commit(new Table("late", "{}", List.of()));
      }
      nodes.stop(2);
    }
    try (var zooKeeper = useExternalZooKeeper(backup)) {
      assertRefuses(2, "is older");
      long stamp = stampOf(1);
      nodes.start(0, 1);
      Eventually.holds(() -> assertThat(stampOf(1)).isGreaterThan(stamp));
      nodes.stop(2, 1, 0);
    }
    try (var zooKeeper = useExternalZooKeeper(own)) {
      nodes.start(0, 1, 2);
      nodes.stop(2, 1, 0);
    }
    try (var zooKeeper = useExternalZooKeeper(backup)) {
      assertRefuses(2, "is older");
      nodes.stop(2);
    }
  }

  /** For the nodes that start after this. */
  private Closeable useExternalZooKeeper(Path data) throws Exception {
    var server = new NIOServerCnxnFactory();
    server.configure(new InetSocketAddress("127.0.0.1", 0), 0);
    server.startup(new ZooKeeperServer(data.toFile(), data.toFile(), 500));
    PoolSpec one = nodes.spec;
    String hosts = "127.0.0.1:" + server.getLocalPort();
    new PoolSpec(
            one.id(),
            one.nodes(),
            List.of(),
            hosts,
            one.multicastAddress(),
            one.multicastPort(),
            true)
        .write(nodes.dir);
    return server::shutdown;
  }

  @Test
  void whatUsersRelyOnIsStampedBeforeItIsConfirmed() throws Exception {
    nodes.start(0, 1);
    try (Pool pool = Pool.connect(nodes.dir)) {
      Journal journal = pool.journal();
      Job job = new Job("j", Job.SQL, "SELECT 1");
      Job other = new Job("k", Job.SQL, "SELECT 2");
      assertStamps(() -> pool.catalog().createDatabase("sales", Map.of()));
      assertStamps(
          () -> journal.submit(new Night("night", List.of(job, other), 0, true, false, 0)));
      assertStamps(() -> journal.cancel(List.of("k")));

      journal.post(Map.of(journal.job("j").orElseThrow(), new JobAssignment(0, 1, 0, List.of())));
      Attempt driver = journal.takeOver(0);
      var site = new ProgramState.Site(0, 0);
      JobRecord run = journal.job("j").orElseThrow();
      driver.update(run, now -> now.withProgram(now.program().beginTry("try", site)));
      ProgramTry program = journal.under(driver.mandate("j", "try"));
      var write = new WriteLog.Write("delete", "/old");
      assertStamps(() -> program.update(state -> state.withBegun(true)));
      assertStamps(() -> program.update(state -> state.withWrites(log -> log.begin(write))));

      long stamp = stampOf(1);
      driver.update(run, now -> now.withState(JobRecord.State.FAILED));
      Eventually.holds(() -> assertThat(stampOf(1)).isGreaterThan(stamp));
    }
  }

  @Test
  void nodesThatCannotWriteTheirStampsAreNoWitnesses() throws Exception {
    nodes.start(0, 1);
    // A label is first written under this name.
    List<Path> drafts =
        Stream.of(0, 1).map(id -> Path.of(nodes.spec.node(id).dir(), "identity.new")).toList();
    for (Path draft : drafts) {
      Files.createDirectory(draft);
    }
    try (Pool pool = Pool.connect(nodes.dir)) {
      long stamp = stampOf(1);
      var confirmed = CompletableFuture.runAsync(pool.witnesses()::confirm);
      Eventually.holds(
          () -> assertThat(pool.identity().stampOf(1).count()).isGreaterThan(stamp + 1));
      assertThat(confirmed).isNotDone();

      Files.delete(drafts.get(1));
      confirmed.get(60, TimeUnit.SECONDS);
      assertThat(stampOf(1)).isGreaterThan(stamp);
    }
    nodes.stop(1, 0);
    nodes.start(0, 1);
  }

  private void assertStamps(Runnable change) {
    long keeper = stampOf(0);
    long other = stampOf(1);
    change.run();
    assertThat(stampOf(0)).isGreaterThan(keeper);
    assertThat(stampOf(1)).isGreaterThan(other);
  }

  @Test
  void aRunningNodeGivesUpWhenTheCatalogIsExchangedForAnotherPools() throws Exception {
    try (TestPool other = new TestPool(dir.resolve("other"), 1, 1 << 24)) {
      other.start(0);
    }
    nodes.start(0, 2);
    Node running = nodes.serve(1);
    running.join();
    StoredFile chunk = load("t", 1, 2);
    nodes.stop(2, 0);
    Folders.delete(zooKeeper());
    Files.move(dir.resolve("other/nodes/n0/zookeeper"), zooKeeper());

    nodes.serve(0);
    assertThat(running.refusal().get(90, TimeUnit.SECONDS))
        .hasMessageContaining("is not the one that");
    assertThat(copies(chunk)).allMatch(Files::exists);
  }

  @Test
  void aNodeRefusesTheFolderOfAnotherPoolOrNode() throws Exception {
    NodeFolder folder = new NodeFolder(nodes.spec.node(1));
    Path scratch = Files.createDirectories(nodes.spec.node(1).scratch());
    Files.createFile(scratch.resolve("theirs"));

    folder.write(new NodeFolder.Label("trial", "/srv/trial", 1, null, 0));
    assertThatThrownBy(() -> nodes.serve(1))
        .isInstanceOf(UserError.class)
        .hasMessageContainingAll("another pool", "/srv/trial");
    folder.write(new NodeFolder.Label(nodes.spec.id(), "/srv/pool", 2, null, 0));
    assertThatThrownBy(() -> nodes.serve(1)).hasMessageContaining("belongs to node n2");
    assertThat(scratch.resolve("theirs")).exists();
  }

  @Test
  void anUnlabelledFolderKeepsTheFilesThatTheCatalogDoesNotList() throws Exception {
    Path stranger = plantBlob(2);
    nodes.start(0, 1);
    assertRefuses(2, "is empty");
    nodes.stop(2);
    StoredFile chunk = load("t", 0, 1);
    nodes.stop(1);
    Files.delete(new NodeFolder(nodes.spec.node(1)).labelFile());
    Path besideListedOnes = plantBlob(1);

    nodes.start(1, 2);
    load("u", 1, 2);
    nodes.stop(2, 1);
    List<Path> laterGarbage = List.of(plantBlob(1), plantBlob(2));
    nodes.start(1, 2);
    Eventually.holds(() -> assertThat(laterGarbage).noneMatch(Files::exists));

    assertThat(stranger).exists();
    assertThat(besideListedOnes).exists();
    assertThat(copies(chunk)).allMatch(Files::exists);
  }

  @Test
  void aKeptFileIsCollectedLikeAnyOtherOnceTheCatalogHasListedItOnItsNode() throws Exception {
    nodes.start(0, 1);
    load("t", 0, 1);
    Path stranger = plantBlob(2);
    Path own = plantBlob(2);
    nodes.start(2);

    // As when a node that was away during an upgrade takes its chunks back.
    seed--;
    assertThat(copies(load("u", 1, 2))).contains(own);
    Path list = new NodeFolder(nodes.spec.node(2)).unknownBlobsFile();
    Eventually.holds(() -> assertThat(Files.readAllLines(list)).hasSize(1));
    load("u", 0, 1);

    Eventually.holds(() -> assertThat(own).doesNotExist());
    assertThat(stranger).exists();
  }

  @Test
  void aNodeThatReachesNoMajorityOfTheServersKeepsItsGarbageAndStillMends() throws Exception {
    StoredFile chunk = startAndLoad();
    nodes.stop(1);
    Path garbage = plantBlob(1);
    // Node 1 now takes node 2, which runs no server, for a second keeper.
    nameKeepers(nodes, 0, 2);
    nodes.start(1);
    Thread.sleep(3_000); // The copy is to be lost only when each review wants to delete.

    Path copy = nodes.spec.node(1).blob(chunk.digest());
    Files.delete(copy);

    Eventually.holds(() -> assertThat(copy).exists());
    assertThat(garbage).exists();
  }

  @Test
  void nodesThatReadFromAKeeperWhichLacksATableKeepItsChunks() throws Exception {
    TestPool wide = resources.add(new TestPool(dir.resolve("wide"), 6, 1 << 24));
    nameKeepers(wide, 0, 1, 2);
    nodes = wide;
    nodes.start(0, 1, 2, 3, 4, 5);
    StoredFile chunk = load("t", 0, 1, 2, 3, 4, 5);

    busiestServer().getZKDatabase().getDataTree().deleteNode("/carpool/tables/t", 0);

    // Once a later table's chunk has gone, every node has had the time to collect the first.
    for (int round = 0; round < 2; round++) {
      StoredFile replaced = load("u", 0, 1, 2, 3, 4, 5);
      load("u", 0, 1);
      Eventually.holds(() -> assertThat(copies(replaced)).noneMatch(Files::exists));
      assertThat(copies(chunk)).allMatch(Files::exists);
    }
  }

  /** For the nodes that start after this. */
  private static void nameKeepers(TestPool pool, Integer... keepers) {
    PoolSpec one = pool.spec;
    new PoolSpec(
            one.id(),
            one.nodes(),
            List.of(keepers),
            null,
            one.multicastAddress(),
            one.multicastPort(),
            true)
        .write(pool.dir);
  }

  private ZooKeeperServer busiestServer() {
    List<String> ours = nodes.spec.nodes().stream().map(NodeSpec::address).toList();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(QuorumPeer.class::isInstance)
        .map(QuorumPeer.class::cast)
        .filter(peer -> ours.contains(peer.getQuorumAddress().getOne().getHostString()))
        .map(QuorumPeer::getActiveServer)
        .filter(server -> server != null && server.isRunning())
        .max(Comparator.comparingInt(ZooKeeperServer::getNumAliveConnections))
        .orElseThrow();
  }

  private void assertRefuses(int node, String problem) throws IOException {
    assertThatThrownBy(nodes.serve(node)::join)
        .isInstanceOf(WrongCatalogException.class)
        .hasMessageContainingAll(problem, "--accept-catalog");
  }

  private StoredFile startAndLoad() throws Exception {
    nodes.start(0, 1, 2);
    return load("t", 1, 2);
  }

  private StoredFile load(String name, Integer... holders) {
    try (Pool pool = Pool.connect(nodes.dir);
        Uploader uploader = new Uploader(pool)) {
      StoredFile chunk =
          uploader.upload(name, TestStore.randomBytes(1000, ++seed), 1, List.of(holders));
      Layout layout =
          Layout.complete(
              nodes.spec.nodes().stream().map(NodeSpec::member).toList(), holders.length);
      Segment segment = new Segment(name + seed, layout, List.of(chunk));
      pool.catalog().commit(new Table(name, "{}", List.of(segment)), uploader.lease());
      return chunk;
    }
  }

  private Path plantBlob(int node) throws IOException {
    byte[] bytes = TestStore.randomBytes(1000, ++seed);
    Files.createDirectories(nodes.spec.node(node).blobs());
    return Files.write(nodes.spec.node(node).blob(Digest.of(bytes)), bytes);
  }

  private long stampOf(int node) {
    return new NodeFolder(nodes.spec.node(node)).label().orElseThrow().stamp();
  }

  private List<Path> copies(StoredFile file) {
    return file.holders().stream().map(id -> nodes.spec.node(id).blob(file.digest())).toList();
  }

  private Path zooKeeper() {
    return nodes.spec.node(0).zooKeeper();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path :
          paths.filter(it -> Files.isDirectory(it) || Files.isRegularFile(it)).toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
