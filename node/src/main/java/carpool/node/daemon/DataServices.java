package carpool.node.daemon;

import carpool.dashboard.Vitals;
import carpool.link.CallHandler;
import carpool.link.CallServer;
import carpool.link.Calls;
import carpool.link.PoolSecret;
import carpool.link.Threads;
import carpool.link.udp.UdpFrames;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.security.PrivateFolders;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.checkup.Checkup;
import carpool.node.client.MulticastCheck;
import carpool.node.process.ExecutorFiles;
import carpool.node.repair.LocalRepair;
import carpool.node.repair.StoreMaintenance;
import carpool.node.store.BlobStore;
import carpool.node.store.CatalogGuard;
import carpool.node.store.Copier;
import carpool.node.store.Disk;
import carpool.node.store.FileSystems;
import carpool.node.store.PeriodicTask;
import carpool.node.store.Resources;
import carpool.node.store.StoreClient;
import carpool.node.store.StoreOp;
import carpool.node.store.StoreService;
import carpool.node.store.Timeouts;
import carpool.node.store.Uploads;
import carpool.planner.Limits;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.worker.ShuffleWorker;
import carpool.shuffle.worker.storage.FolderSet;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The part of a daemon that works on its data folders: the store, the shuffle worker and the ports
 * that lead to them. The folders are fixed for its life. When they change, the {@link Node}
 * replaces it, which also leaves behind any thread or lock that a hung disk holds. To the rest of
 * the pool that looks like a quick restart. See journal/several-disks.md.
 */
final class DataServices implements AutoCloseable {
  private static final int COPY_THREADS = 12;
  private static final int MIN_DISK_THREADS = 4;
  private static final long DISK_USE_MILLIS = 500;
  private static final long CLOSE_TIMEOUT_MILLIS = 2_000;

  /**
   * What outlasts a change of folders.
   *
   * @param services those that use no data folder
   */
  record Context(
      Supplier<PoolSpec> spec,
      NodeSpec self,
      PoolSecret secret,
      Calls calls,
      Services services,
      DiskMonitor disks,
      Timeouts patience,
      Consumer<UserError> onRefusal) {}

  private final Context context;
  private final NodeSpec self;
  private final List<DataFolder> folders;
  private final Resources resources = new Resources();
  private final Resources ports = new Resources();
  private final CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
  private UdpFrames frames;
  private BlobStore store;
  private LocalRepair mender;
  private StoreMaintenance maintenance;
  private Path socket;
  private SpillFolders spillFolders;
  private volatile boolean hasJoined;

  DataServices(Context context, List<DataFolder> folders) {
    this.context = context;
    this.self = context.spec().get().node(context.self().id());
    this.folders = folders;
  }

  /** Reads the folders and opens the ports. Close this object even if that fails. */
  void listen() throws IOException {
    Supplier<PoolSpec> spec = context.spec();
    Calls calls = context.calls();
    PoolSecret secret = context.secret();
    Services services = new Services(context.services());
    frames =
        ports.add(
            UdpFrames.open(
                secret,
                self.id(),
                self.socketAddress().getAddress(),
                spec.get().multicastGroups(),
                spec.get().multicast(),
                node -> spec.get().addressOf(node),
                services));
    MulticastCheck multicast = MulticastCheck.inPodOf(self, spec, secret);
    resources.add(
        new PeriodicTask(
            "multicast",
            MulticastCheck.CHECK_MILLIS,
            () -> frames.useMulticast(multicast.check())));

    for (DataFolder folder : folders) {
      for (Path subfolder : folder.subfolders()) {
        PrivateFolders.ensure(subfolder);
      }
    }
    FileSystems fileSystems = FileSystems.ofBlobs(folders);
    Disk disk =
        new Disk(self.name(), self.diskBytes(), fileSystems.totalBytes(), fileSystems::freeBytes);
    store = resources.add(new BlobStore(folders, disk));
    Uploads uploads = resources.add(new Uploads(store, System::nanoTime));
    Copier copier = new Copier(self.id(), store, calls);
    mender =
        new LocalRepair(
            spec, self, store, copier, new StoreClient(calls), resources.threads("mend", 4));
    resources.add(new PeriodicTask("upload-expiry", 5_000, uploads::expire));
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
            () -> hasJoined));
    FolderSet stages = new FolderSet(folders.stream().map(DataFolder::stages).toList());
    ShuffleWorker exchange =
        resources.add(
            new ShuffleWorker(
                self.id(),
                stages,
                calls,
                frames,
                disk,
                Long.getLong(
                    "carpool.shuffle.buffer.bytes", Limits.shuffleBufferBytes(self.memoryBytes())),
                resources.threads("disk", Math.max(MIN_DISK_THREADS, folders.size()))));
    services.add(Messages.SERVICE, exchange);
    Monitor monitor = new Monitor(self, exchange, copier);
    resources.add(new PeriodicTask("monitor", Monitor.SAMPLE_MILLIS, monitor::sample));
    services.addForCalls(Vitals.SERVICE, monitor.service(disk, mender::missingCopies));
    services.addForCalls(
        Checkup.SERVICE,
        new Checkup(
            spec,
            self,
            secret,
            calls,
            frames.mtu(),
            new Checkup.Disks(store::volume, context.disks()::status),
            resources.threads("checkup", 2)));
    disk.evictFrom(exchange.cache());
    disk.enforce();
    List<Path> unreserved =
        folders.stream()
            .flatMap(
                it ->
                    Stream.of(
                        it.executorTemp(),
                        it.programsTemp(),
                        it.stages().resolve(ShuffleWorker.INCOMING)))
            .toList();
    resources.add(
        new PeriodicTask(
            "disk-use",
            DISK_USE_MILLIS,
            () -> {
              exchange.incoming().reclaim();
              disk.measureUnreserved(unreserved, exchange.incoming()::covers);
            }));

    spillFolders = new SpillFolders(folders);
    if (folders.size() > 1) {
      resources.add(
          new PeriodicTask("spill-folders", DiskMonitor.TICK_MILLIS, spillFolders::review));
    }

    DataFolder home = self.ownFolder();
    boolean hasHomeFailed = self.dataFolders().contains(home) && !folders.contains(home);
    socket = hasHomeFailed ? self.socketInTmp() : self.localSocket();
    makePrivate(socket.getParent());
    CallHandler metered = services.countingAnswers(exchange.traffic().answers());
    ports.add(CallServer.tcp(secret, self.socketAddress(), metered));
    ports.add(CallServer.unix(socket, services));
  }

  BlobStore store() {
    return store;
  }

  /** Call this once, after {@link #listen}. */
  void guardWith(CatalogGuard guard) {
    StoreClient client = new StoreClient(context.calls());
    maintenance =
        new StoreMaintenance(
            self, store, guard, mender, client, context.patience(), context.onRefusal());
  }

  ExecutorFiles executorFiles() {
    return new ExecutorFiles(
        folders, spillFolders.current().stream().map(DataFolder::executorTemp).toList(), socket);
  }

  /** Whether it was made for these folders, and for the size that the node now has. */
  boolean isFor(List<DataFolder> wanted) {
    return folders.equals(wanted)
        && self.diskBytes() == context.spec().get().node(self.id()).diskBytes();
  }

  void follow(PoolSpec latest) {
    frames.follow(latest.multicastGroups());
  }

  /** Fetches the copies that the folders lack. Returns false if this was closed first. */
  boolean catchUp(Pool pool) throws InterruptedException {
    Thread fetcher =
        Threads.start(
            "catch-up",
            () -> {
              try {
                maintenance.catchUp(pool);
                caughtUp.complete(true);
              } catch (InterruptedException | RuntimeException e) {
                caughtUp.completeExceptionally(e);
              }
            });
    try {
      return caughtUp.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } finally {
      // Interrupting a thread that is stuck in a file channel blocks too.
      Threads.start("end-catch-up", fetcher::interrupt);
    }
  }

  /** Starts the background work, which also fetches the copies that a lost disk had. */
  void begin(Pool pool, Election candidacy) {
    hasJoined = true;
    maintenance.begin(pool, () -> candidacy.term() != Election.NONE, resources);
  }

  /** Frees the ports, and stops whatever is not stuck on a disk. */
  void abandon() throws InterruptedException {
    caughtUp.complete(false);
    ports.close();
    resources.closeInParallel(CLOSE_TIMEOUT_MILLIS);
  }

  @Override
  public void close() {
    caughtUp.completeExceptionally(new IllegalStateException("closed while starting"));
    ports.close();
    resources.close();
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
