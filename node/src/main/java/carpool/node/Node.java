package carpool.node;

import carpool.dashboard.Vitals;
import carpool.link.CallServer;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.link.UdpFrames;
import carpool.node.checkup.Checkup;
import carpool.planner.Limits;
import carpool.pool.Crew;
import carpool.pool.DurableFiles;
import carpool.pool.Membership;
import carpool.pool.NodeFolder;
import carpool.pool.NodeSpec;
import carpool.pool.Pool;
import carpool.pool.PoolSpec;
import carpool.pool.UserError;
import carpool.pool.Witnesses;
import carpool.pool.WrongCatalogException;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.worker.ShuffleWorker;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Everything that a daemon does but run children. It starts in two steps, and the first waits for
 * no other node: so nodes that start together, each lacking what another has, cannot deadlock.
 */
final class Node implements AutoCloseable {
  private static final int COPY_THREADS = 12;
  private static final int DISK_THREADS = 4;
  private static final long DISK_USE_MILLIS = 500;

  private final Path poolDir;
  private volatile PoolSpec spec;
  private final NodeSpec self;
  private final Resources resources = new Resources();
  private final CompletableFuture<Void> retirement = new CompletableFuture<>();
  private final Services services = new Services();
  private final CompletableFuture<UserError> refusal = new CompletableFuture<>();
  private TcpCalls calls;
  private UdpFrames frames;
  private Upkeep upkeep;
  private KeeperSeat seat;
  private Candidacy candidacy;
  private volatile boolean caughtUp;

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
  static Node serve(Path poolDir, int id, Patience patience) throws IOException {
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
   */
  Pool join() throws InterruptedException {
    Pool pool = resources.add(Pool.open(poolDir));
    resources.add(pool.lineup().follow(latest -> follow(pool)));
    KeeperGossip gossip = new KeeperGossip(self.id(), pool, calls);
    services.addForCalls(KeeperGossip.SERVICE, gossip);
    resources.add(new Chore("keepers", KeeperGossip.PERIOD_MILLIS, () -> gossip(gossip, pool)));
    upkeep.catchUp(pool);
    Upkeep.awaitZooKeeper(
        () -> {
          pool.lineup().refuseEarlierBuilds();
          return null;
        });
    services.addForCalls(
        Witnesses.SERVICE,
        new WitnessService(() -> upkeep.stamp(pool), resources.threads("witness", 1)));
    caughtUp = true;
    candidacy = new PodCandidacy(pool.membership(), spec, self, preference(pool));
    upkeep.begin(pool, () -> candidacy.term() != Candidacy.NONE, resources);
    if (spec.changes().awaited().contains(self.id())) {
      Upkeep.awaitZooKeeper(() -> pool.lineup().markJoined(self.id()));
    }
    resources.add(Upkeep.awaitZooKeeper(() -> pool.membership().join(self)));
    return pool;
  }

  /** The driver should run on a large node that can reach its pod. A crew has its own. */
  private Membership.Preference preference(Pool pool) {
    if (Crew.serves(poolDir, self.pod())) {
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
    return new Membership.Preference(PodCandidacy.delay(spec, self), check::start);
  }

  /** Once joined. While it leads, the node also replaces holders that are gone. */
  Candidacy candidacy() {
    return candidacy;
  }

  @Override
  public void close() {
    resources.close();
  }

  /** Completes when the node learns that it has left the pool. */
  CompletableFuture<Void> retirement() {
    return retirement;
  }

  /** Completes, with advice, when the node finds that its folder and the catalog do not fit. */
  CompletableFuture<UserError> refusal() {
    return refusal;
  }

  private void gossip(KeeperGossip gossip, Pool pool) {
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
      frames.follow(latest.multicastGroups());
    }
    seat.follow(latest);
    if (!latest.has(self.id())) {
      retirement.complete(null);
    }
  }

  private void lock() throws IOException {
    Path folder = Path.of(self.dir());
    DurableFiles.createFolder(folder);
    FileChannel file =
        resources.add(
            FileChannel.open(
                folder.resolve("daemon.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE));
    if (file.tryLock() == null) {
      throw new UserError(self.name() + " is already running: stop it first with `carpool down`");
    }
  }

  private void listen(Patience patience) throws IOException {
    NodeFolder.Label label = CatalogGuard.claimFolder(poolDir, spec, self);
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(poolDir));
    InetAddress address = self.socketAddress().getAddress();
    IntFunction<InetSocketAddress> nodes = node -> spec.addressOf(node);
    calls = resources.add(TcpCalls.forDaemon(secret, address, nodes));
    frames =
        resources.add(
            UdpFrames.open(
                secret,
                self.id(),
                address,
                spec.multicastGroups(),
                spec.multicast(),
                nodes,
                services));
    MulticastCheck multicast = MulticastCheck.inPodOf(self, () -> spec, secret);
    resources.add(
        new Chore(
            "multicast",
            MulticastCheck.CHECK_MILLIS,
            () -> frames.useMulticast(multicast.check())));

    File home = new File(self.dir());
    Disk disk = new Disk(self.name(), self.diskBytes(), home.getTotalSpace(), home::getUsableSpace);
    BlobStore store = new BlobStore(self.blobs(), self.scratch(), disk);
    Uploads uploads = resources.add(new Uploads(store, System::nanoTime));
    Copier copier = new Copier(self.id(), store, calls);
    StoreClient client = new StoreClient(calls);
    Mender mender =
        new Mender(() -> spec, self, store, copier, client, resources.threads("mend", 4));
    CatalogGuard guard = new CatalogGuard(poolDir, self, label, store);
    upkeep = new Upkeep(self, store, guard, mender, client, patience, refusal::complete);
    resources.add(new Chore("upload-expiry", 5_000, uploads::expire));
    services.add(
        StoreOp.SERVICE,
        new StoreService(
            store,
            disk,
            uploads,
            copier,
            resources.threads("copy", COPY_THREADS),
            frames::afterArrivals,
            mender::missingCopies,
            () -> caughtUp));
    ShuffleWorker exchange =
        resources.add(
            new ShuffleWorker(
                self.id(),
                self.stages(),
                calls,
                frames,
                disk,
                Long.getLong(
                    "carpool.shuffle.buffer.bytes", Limits.shuffleBufferBytes(self.memoryBytes())),
                resources.threads("disk", DISK_THREADS)));
    services.add(Messages.SERVICE, exchange);
    Monitor monitor = new Monitor(self, exchange, copier);
    resources.add(new Chore("monitor", Monitor.SAMPLE_MILLIS, monitor::sample));
    services.addForCalls(Vitals.SERVICE, monitor.service(disk, mender::missingCopies));
    services.addForCalls(
        Checkup.SERVICE,
        new Checkup(
            () -> spec, self, secret, calls, frames.mtu(), resources.threads("checkup", 2)));
    disk.evictFrom(exchange.cache());
    disk.enforce();
    List<Path> unreserved =
        List.of(Jvm.executorTemp(self), self.stages().resolve(ShuffleWorker.INCOMING));
    resources.add(new Chore("disk-use", DISK_USE_MILLIS, () -> disk.measureUnreserved(unreserved)));
    for (Path folder :
        List.of(self.blobs(), self.scratch(), self.stages(), self.localSocket().getParent())) {
      makePrivate(folder);
    }

    resources.add(CallServer.tcp(secret, self.socketAddress(), services));
    resources.add(CallServer.unix(self.localSocket(), services));
    seat = resources.add(new KeeperSeat(self.id(), secret, refusal::complete));
    seat.follow(spec);
  }

  /** The socket's folder may be under /tmp, where another user could have made it first. */
  private static void makePrivate(Path folder) throws IOException {
    Files.createDirectories(folder);
    int owner = (Integer) Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS);
    if (owner != new UnixSystem().getUid()) {
      throw new UserError(folder + " belongs to another user: remove it");
    }
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
  }
}
