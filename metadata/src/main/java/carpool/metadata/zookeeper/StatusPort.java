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
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final Supplier<Optional<ServerStatus>> own;
  private volatile PoolSpec spec;

  /**
   * @param own empty while it is not known
   */
  StatusPort(PoolSpec spec, NodeSpec node, PoolSecret secret, Supplier<Optional<ServerStatus>> own)
      throws IOException {
    this.self = node.id();
    this.spec = spec;
    this.own = own;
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

  private byte[] answer(WireReader request) {
    int caller = request.varint32();
    int theirChanges = request.varint32();
    request.end();
    return own.get()
        .filter(status -> mayJoin(caller, theirChanges))
        .map(ServerStatus::toBytes)
        .orElse(Session.EMPTY);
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
  Map<Integer, ServerStatus> ask(List<Integer> keepers) {
    Map<Integer, CompletableFuture<ServerStatus>> replies = new HashMap<>();
    keepers.forEach(keeper -> replies.put(keeper, call(keeper)));
    Map<Integer, ServerStatus> answers = new HashMap<>();
    replies.forEach((keeper, reply) -> answers.put(keeper, reply.join()));
    answers.values().removeIf(Objects::isNull);
    return answers;
  }

  /** Completes with null if there is no answer. */
  private CompletableFuture<ServerStatus> call(int keeper) {
    byte[] request = new WireWriter().varint(self).varint(spec.changes().ofKeepers()).toBytes();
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
