package carpool.metadata.zookeeper;

import carpool.link.CallServer;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.client.Session;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.ZooKeeperPort;
import carpool.metadata.zookeeper.ServerStatus.DiskVersion;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Where ZooKeeper servers exchange their {@link ServerStatus}, whether they serve or not. */
final class StatusPort implements Closeable {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final CallServer server;
  private final TcpCalls calls;
  private final int self;
  private final Supplier<Optional<Position>> own;
  private final DiskVerifier verifier;
  private final Map<Integer, Announcement> announcements = new HashMap<>();
  private volatile PoolSpec spec;

  private record Announcement(DiskVersion disk, CompletableFuture<ServerStatus> reply) {}

  /**
   * @param own empty while it is not known
   */
  StatusPort(PoolSpec spec, NodeSpec node, PoolSecret secret, Supplier<Optional<Position>> own)
      throws IOException {
    this.self = node.id();
    this.spec = spec;
    this.own = own;
    verifier = new DiskVerifier(spec, node);
    server =
        CallServer.tcp(
            secret,
            ZooKeeperPort.STATUS.address(node),
            request -> CompletableFuture.completedFuture(answer(new WireReader(request))));
    calls =
        new TcpCalls(
            secret,
            node.socketAddress().getAddress(),
            id -> ZooKeeperPort.STATUS.address(this.spec.node(id)));
  }

  /** Call this only while no server runs with other keepers. */
  void follow(PoolSpec latest) {
    spec = latest;
  }

  /** Knows what this server has told the others of its disk, and what they have told it. */
  DiskVerifier verifier() {
    return verifier;
  }

  /** The caller's disk is on record before it gets the answer that may let it vote. */
  private byte[] answer(WireReader request) {
    int theirChanges = request.varint32();
    ServerStatus theirs = ServerStatus.parse(request.bytes());
    Optional<Position> position = own.get();
    if (position.isEmpty() || !mayJoin(theirs.disk().server(), theirChanges)) {
      return Session.EMPTY;
    }
    if (!position.get().isForeignTo(theirs.position())) {
      verifier.observe(theirs);
    }
    return verifier.status(position.get()).toBytes();
  }

  /**
   * A new server needs answers from a majority, not counting itself. So it waits until that many
   * have given up the old set of servers, and one that missed a change waits until it has learnt of
   * it. That keeps the old set and the new from having a quorum each.
   */
  private boolean mayJoin(int caller, int theirChanges) {
    PoolSpec ours = spec;
    return ours.keepers().contains(caller) && theirChanges >= ours.changes().ofKeepers();
  }

  /** Leaves out those that don't answer, or don't know. */
  Map<Integer, Position> ask(List<Integer> keepers) {
    ServerStatus sent = verifier.status(own.get().orElse(Position.EMPTY));
    Map<Integer, CompletableFuture<ServerStatus>> replies = new HashMap<>();
    keepers.forEach(keeper -> replies.put(keeper, call(keeper, sent)));
    Map<Integer, Position> positions = new HashMap<>();
    boolean wasClaimTrue = true;
    for (int keeper : keepers) {
      ServerStatus answer = replies.get(keeper).join();
      if (answer != null) {
        positions.put(keeper, answer.position());
        if (!sent.position().isForeignTo(answer.position())) {
          wasClaimTrue &= verifier.recordAnswer(sent, answer);
        }
      }
    }
    // The others must learn that this disk is unverified before their answers count.
    return wasClaimTrue ? positions : ask(keepers);
  }

  /** Tells the other servers how far this one's log goes, if they don't know. Awaits no answer. */
  void announce(Position position) {
    ServerStatus status = verifier.status(position);
    for (int keeper : spec.keepers()) {
      Announcement last = announcements.get(keeper);
      boolean isDue =
          last == null
              || last.reply.isDone()
                  && (last.reply.join() == null || !last.disk.equals(status.disk()));
      if (keeper != self && isDue) {
        announcements.put(keeper, new Announcement(status.disk(), call(keeper, status)));
      }
    }
  }

  /** Completes with null if there is no answer. */
  private CompletableFuture<ServerStatus> call(int keeper, ServerStatus status) {
    byte[] request =
        new WireWriter().varint(spec.changes().ofKeepers()).bytes(status.toBytes()).toBytes();
    return calls
        .call(keeper, request, new Meter())
        .thenApply(ServerStatus::parse)
        .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(failure -> null);
  }

  @Override
  public void close() {
    calls.close();
    server.close();
  }
}
