package carpool.node.daemon;

import carpool.link.CallHandler;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.client.Witnesses;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.OtherReleaseException;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.membership.Membership;
import carpool.metadata.security.PrivateFolders;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import carpool.node.process.ExecutorFiles;
import carpool.node.process.JavaEdition;
import carpool.node.repair.StoreMaintenance;
import carpool.node.store.CatalogGuard;
import carpool.node.store.PeriodicTask;
import carpool.node.store.Resources;
import carpool.node.store.Timeouts;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.net.BindException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Everything that a daemon does but run children. It starts in two steps, and the first waits for
 * no other node: so nodes that start together, each lacking what another has, cannot deadlock.
 */
public final class Node implements AutoCloseable {
  private static final long FOLDERS_MILLIS = 500;

  private final Path poolDir;
  private volatile PoolSpec spec;
  private final NodeSpec self;
  private final Resources resources = new Resources();
  private final CompletableFuture<Void> retirement = new CompletableFuture<>();
  private final Services services = new Services();
  private final CompletableFuture<UserError> refusal = new CompletableFuture<>();
  private TcpCalls calls;
  private ZooKeeperSupervisor seat;
  private CatalogGuard guard;
  private DataServices.Context context;
  private volatile Election candidacy;

  /** Held while {@link #data} is replaced. */
  private final Object dataLock = new Object();

  /** Null while the folders change. */
  private volatile DataServices data;

  /** Null until the node has caught up. */
  private Pool joined;

  private Node(Path poolDir, int id) {
    this.poolDir = poolDir;
    this.spec = PoolSpec.read(poolDir);
    this.self = spec.node(id);
  }

  /**
   * Returns a node that serves its blobs, whether or not ZooKeeper is there.
   *
   * @throws UserError if the node is already running, its folder is another's, or a port is in use
   */
  public static Node serve(Path poolDir, int id, Timeouts patience) throws IOException {
    Node node = new Node(poolDir, id);
    try {
      node.lock();
      node.listen(patience);
      return node;
    } catch (BindException e) {
      node.close();
      throw new UserError(
          "%s. Stop whatever uses that address, or give %s another port in %s."
              .formatted(e.getMessage(), node.self.name(), PoolSpec.file(poolDir)),
          e);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /**
   * Waits for ZooKeeper however long it takes, fetches what the disk lacks, and returns once the
   * other nodes can see that this one is live.
   *
   * @throws WrongCatalogException if the catalog is empty, old or another pool's
   * @throws OtherReleaseException if the catalog or a running node is another release's
   * @throws UserError if a running node has another version of Java
   */
  public Pool join() throws InterruptedException {
    Pool pool = resources.add(Pool.open(poolDir));
    resources.add(pool.specStore().follow(latest -> follow(pool)));
    ZooKeeperGossip gossip = new ZooKeeperGossip(self.id(), pool, calls);
    services.addForCalls(ZooKeeperGossip.SERVICE, gossip);
    resources.add(
        new PeriodicTask("keepers", ZooKeeperGossip.PERIOD_MILLIS, () -> gossip(gossip, pool)));
    upgradeCatalog(new ReleaseCheck(pool, calls));
    JavaCheck java = new JavaCheck(pool, self);
    java.awaitAgreement();
    StoreMaintenance.awaitZooKeeper(
        () -> {
          guard.join(pool);
          return null;
        });
    for (DataServices tried = data; tried == null || !tried.catchUp(pool); tried = data) {
      Thread.sleep(DiskMonitor.TICK_MILLIS);
    }
    services.addForCalls(
        Witnesses.SERVICE, new WitnessService(() -> stamp(pool), resources.threads("witness", 1)));
    candidacy = new PodElection(pool.membership(), spec, self, preference(pool));
    synchronized (dataLock) {
      joined = pool;
      currentData().ifPresent(it -> it.begin(pool, candidacy));
    }
    if (spec.changes().awaited().contains(self.id())) {
      StoreMaintenance.awaitZooKeeper(() -> pool.specStore().markJoined(self.id()));
    }
    resources.add(
        StoreMaintenance.awaitZooKeeper(() -> pool.membership().join(self, JavaEdition.OWN)));
    StoreMaintenance.awaitZooKeeper(
        () -> {
          pool.journal().acceptance().noteJoined(self.id());
          return null;
        });
    // Another node may have joined since the check, or may do so while this one is cut off.
    resources.add(
        pool.membership()
            .watchMember(self.id(), () -> java.conflict().ifPresent(refusal::complete)));
    return pool;
  }

  /** Keepers of different releases form no quorum, so they are compared during the wait for one. */
  private void upgradeCatalog(ReleaseCheck releases) throws InterruptedException {
    PeriodicTask.Step compareKeepers =
        () -> {
          try {
            if (seat.isWaiting()) {
              releases.compareWith(spec.keepers());
            }
          } catch (OtherReleaseException e) {
            refusal.complete(e);
          }
        };
    try (var check = new PeriodicTask("releases", ZooKeeperGossip.PERIOD_MILLIS, compareKeepers)) {
      releases.upgradeCatalog();
    }
  }

  /** Returns whether a new stamp is on the node's disk. */
  private boolean stamp(Pool pool) {
    try {
      return guard.stamp(pool);
    } catch (WrongCatalogException e) {
      refusal.complete(e);
      return false;
    }
  }

  /** Empty while the folders change, when no executor should run. */
  public Optional<ExecutorFiles> executorFiles() {
    return currentData().map(DataServices::executorFiles);
  }

  /** From now on it answers the calls whose first byte is {@code service}. */
  public void serve(int service, CallHandler handler) {
    services.addForCalls(service, handler);
  }

  private Optional<DataServices> currentData() {
    return Optional.ofNullable(data);
  }

  /** The driver should run on a large node that can reach its pod. A crew has its own. */
  private Membership.Preference preference(Pool pool) {
    if (SharedExecutor.serves(poolDir, self.pod())) {
      return Membership.Preference.NONE;
    }
    ConnectivityCheck check =
        new ConnectivityCheck(
            calls,
            () ->
                pool.membership().live().stream()
                    .filter(
                        id -> id != self.id() && spec.has(id) && spec.node(id).pod() == self.pod())
                    .toList());
    return new Membership.Preference(PodElection.delay(spec, self), check::start);
  }

  /** Once joined. While it leads, the node also replaces holders that are gone. */
  public Election candidacy() {
    return candidacy;
  }

  @Override
  public void close() {
    resources.close();
  }

  /** Completes when the node learns that it has left the pool. */
  public CompletableFuture<Void> retirement() {
    return retirement;
  }

  /**
   * Completes, with advice, when the node must stop: its folders and the catalog do not fit, say.
   */
  public CompletableFuture<UserError> refusal() {
    return refusal;
  }

  private void gossip(ZooKeeperGossip gossip, Pool pool) {
    if (seat.isWaiting()) {
      gossip.compareWithOtherKeepers();
    }
    if (pool.spec().changes().ofKeepers() > spec.changes().ofKeepers()) {
      follow(pool);
    }
  }

  private synchronized void follow(Pool pool) {
    PoolSpec latest = pool.spec();
    boolean hasChanged = !latest.equals(spec);
    spec = latest;
    if (hasChanged) {
      currentData().ifPresent(it -> it.follow(latest));
    }
    seat.follow(latest);
    if (!latest.has(self.id())) {
      retirement.complete(null);
    }
  }

  /**
   * The command that described a node on another machine could not look into its folder.
   *
   * @throws UserError if the folder is another node's, or has files that a new node would delete
   */
  public static void requireUsableFolder(Path poolDir, PoolSpec spec, NodeSpec self) {
    NodeFolder folder = new NodeFolder(self);
    folder.requireOwn(spec);
    // A folder that was wiped under its daemon has no label either, and may have got more files.
    boolean isNew =
        spec.changes().awaited().contains(self.id())
            || CatalogIdentity.remembered(poolDir).isEmpty();
    if (isNew && !folder.hasServedANode()) {
      folder.requireUnused(spec);
    }
  }

  private void lock() throws IOException {
    requireUsableFolder(poolDir, spec, self);
    DurableFiles.createFolder(Path.of(self.dir()));
    FileChannel file =
        resources.add(
            FileChannel.open(
                new NodeFolder(self).lockFile(),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE));
    if (file.tryLock() == null) {
      throw new UserError(self.name() + " is already running: stop it first with `carpool down`");
    }
  }

  private void listen(Timeouts patience) throws IOException {
    NodeFolder.Label label = CatalogGuard.claimFolder(poolDir, spec, self);
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(poolDir));
    calls =
        resources.add(
            TcpCalls.forDaemon(
                secret, self.socketAddress().getAddress(), node -> spec.addressOf(node)));
    services.addForCalls(ReleaseCheck.SERVICE, ReleaseCheck.ANSWER);
    DiskMonitor disks =
        new DiskMonitor(
            () -> spec.node(self.id()).dataFolders(),
            new DiskProbe(poolDir, () -> spec, self),
            folder -> Threads.pool("disk-probe", 1));
    List<DataFolder> folders =
        self.dataDirs().isEmpty() ? disks.useUntested() : disks.useThoseThatWork();
    for (DataFolder folder : folders) {
      PrivateFolders.ensure(folder.scratch());
      Folders.empty(folder.scratch());
    }
    context =
        new DataServices.Context(
            () -> spec, self, secret, calls, services, disks, patience, refusal::complete);
    data = new DataServices(context, folders);
    resources.add(() -> currentData().ifPresent(DataServices::close));
    data.listen();
    guard = new CatalogGuard(poolDir, self, label, data.store());
    data.guardWith(guard);
    resources.add(new PeriodicTask("disks", DiskMonitor.TICK_MILLIS, () -> watch(disks)));
    // On a thread of its own, because a disk may hang just as its folder is opened.
    resources.add(new PeriodicTask("folders", FOLDERS_MILLIS, () -> useFolders(disks.inUse())));

    seat = resources.add(new ZooKeeperSupervisor(self.id(), secret, refusal::complete));
    seat.follow(spec);
  }

  /** The others would wait for a daemon that is stuck on a disk, but not for one that has ended. */
  private void watch(DiskMonitor disks) {
    disks.tick();
    disks
        .stuckFolder()
        .map(
            it ->
                "the data folder %s has not answered for two minutes, and the node has no other that works."
                    .formatted(it.root()))
        .ifPresent(problem -> refusal.complete(new UserError(problem)));
  }

  /** The node's ZooKeeper server, its membership and its driver are not disturbed. */
  private void useFolders(List<DataFolder> folders) throws IOException, InterruptedException {
    synchronized (dataLock) {
      DataServices old = data;
      if (folders.isEmpty() || old != null && old.isFor(folders)) {
        return;
      }
      data = null;
      if (old != null) {
        old.abandon();
      }
      DataServices fresh = new DataServices(context, folders);
      try {
        fresh.listen();
        guard.follow(fresh.store());
        fresh.guardWith(guard);
        if (joined != null) {
          fresh.begin(joined, candidacy);
        }
      } catch (IOException | RuntimeException e) {
        fresh.abandon();
        throw e;
      }
      synchronized (this) {
        data = fresh;
        fresh.follow(spec);
      }
    }
  }
}
