package carpool.node.checkup;

import carpool.link.CallHandler;
import carpool.link.Calls;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.link.udp.MulticastProbe;
import carpool.metadata.common.Json;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.store.FileSystems;
import carpool.node.store.StoreClient;
import carpool.node.store.UnknownBlobs;
import carpool.node.store.Volume;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A daemon's side of {@code carpool doctor}. It needs no ZooKeeper, and changes nothing. */
public final class Checkup implements CallHandler {
  /** The first byte of its requests. */
  public static final int SERVICE = 9;

  private static final int BALLAST_BYTES = 256 << 10;
  private static final int BALLAST_UNDER_WAY = 8;

  /** For the handshake, TCP's slow start and the compiler. */
  private static final Duration RUN_UP = Duration.ofMillis(500);

  private static final Duration TIMED = Duration.ofMillis(1500);

  /** A request is the service, an ordinal from this list and a node. Results are JSON. */
  enum Op {
    MACHINE,
    /** When the daemon started. */
    STARTED,
    /** The {@link DiskSpeed} of its slowest file system. */
    DISK,
    /** The {@link DiskStatus} of each data folder. */
    DISKS,
    /** The {@link FramePath} to the node. */
    FRAMES,
    /** The bytes a second that calls bring from the node. */
    RATE,
    /** Bytes to time, instead of a result. */
    BALLAST,
    /** How many {@link UnknownBlobs} it keeps. */
    UNKNOWN_BLOBS;

    byte[] request(int node) {
      return new WireWriter().u8(SERVICE).u8(ordinal()).varint(node).toBytes();
    }
  }

  /** What the daemon knows of its data folders. */
  public record Disks(
      Supplier<Volume> volume, Supplier<CompletableFuture<List<DiskStatus>>> status) {}

  private final Supplier<PoolSpec> spec;
  private final NodeSpec self;
  private final PoolSecret secret;
  private final Calls calls;
  private final int mtu;
  private final Disks disks;
  private final Executor threads;

  /**
   * @param threads must not be those that answer calls, since a test waits for other nodes
   */
  public Checkup(
      Supplier<PoolSpec> spec,
      NodeSpec self,
      PoolSecret secret,
      Calls calls,
      int mtu,
      Disks disks,
      Executor threads) {
    this.spec = spec;
    this.self = self;
    this.secret = secret;
    this.calls = calls;
    this.mtu = mtu;
    this.disks = disks;
    this.threads = threads;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    try {
      WireReader in = new WireReader(request);
      in.skip(1);
      int ordinal = in.u8();
      int peer = in.varint32();
      in.end();
      if (ordinal >= Op.values().length) {
        throw new MalformedException("no such test");
      }
      return switch (Op.values()[ordinal]) {
        case MACHINE -> answer(() -> Machine.of(disks.volume.get(), mtu));
        case DISK -> disks.status.get().thenCompose(all -> answer(() -> measureDisks(all)));
        case DISKS -> disks.status.get().thenApply(Json::toBytes);
        case STARTED -> answer(() -> ManagementFactory.getRuntimeMXBean().getStartTime());
        case FRAMES -> answer(() -> probe(peer));
        case RATE -> answer(() -> rateFrom(peer));
        case UNKNOWN_BLOBS -> answer(() -> UnknownBlobs.listedIn(new NodeFolder(self)).size());
        case BALLAST -> CompletableFuture.completedFuture(new byte[BALLAST_BYTES]);
      };
    } catch (MalformedException e) {
      throw new RefusedException(StoreClient.BAD_REQUEST, e.getMessage());
    }
  }

  /** A folder that is known to be bad is reported as such, and is not measured. */
  private DiskSpeed measureDisks(List<DiskStatus> all) throws IOException {
    List<Path> folders = new ArrayList<>();
    all.stream()
        .filter(it -> it.state() == DiskStatus.State.OK)
        .forEach(it -> folders.add(Path.of(it.path())));
    if (folders.isEmpty() || all.stream().noneMatch(it -> it.path().equals(self.dir()))) {
      folders.add(Path.of(self.dir()));
    }
    return DiskSpeed.ofSlowest(new FileSystems(folders).oneFolderEach());
  }

  private CompletableFuture<byte[]> answer(Callable<Object> test) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            answer.complete(Json.toBytes(test.call()));
          } catch (Exception e) {
            Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
            answer.completeExceptionally(
                new RefusedException(RefusedException.UNEXPECTED, cause.getMessage()));
          }
        });
    return answer;
  }

  private FramePath probe(int peer) throws IOException, InterruptedException {
    PoolSpec pool = spec.get();
    var probe =
        new MulticastProbe(
            secret,
            self.socketAddress().getAddress(),
            pool.multicastGroup(pool.node(peer).pod()),
            node -> pool.node(node).socketAddress());
    return FramePath.probe(probe, peer, mtu, pool.multicast());
  }

  private long rateFrom(int peer) throws ExecutionException, InterruptedException {
    Deque<CompletableFuture<byte[]>> underWay = new ArrayDeque<>();
    fetchBallast(peer, underWay, RUN_UP);
    long startNanos = System.nanoTime();
    long bytes = fetchBallast(peer, underWay, TIMED);
    long rate = Math.round(1e9 * bytes / (System.nanoTime() - startNanos));
    for (CompletableFuture<byte[]> rest : underWay) {
      rest.get(); // Or it would slow the next test.
    }
    return rate;
  }

  private long fetchBallast(int peer, Deque<CompletableFuture<byte[]>> underWay, Duration time)
      throws ExecutionException, InterruptedException {
    long bytes = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < time.toNanos(); ) {
      while (underWay.size() < BALLAST_UNDER_WAY) {
        underWay.add(calls.call(peer, Op.BALLAST.request(self.id()), new Meter()));
      }
      bytes += underWay.remove().get().length;
    }
    return bytes;
  }
}
