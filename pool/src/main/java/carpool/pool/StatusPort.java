package carpool.pool;

import carpool.link.CallServer;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Where keepers ask each other for their {@link Position}, whether ZooKeeper runs or not. */
final class StatusPort implements Closeable {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final CallServer server;
  private final TcpCalls calls;
  private final int self;
  private volatile PoolSpec spec;

  /**
   * @param own empty while it is not known
   */
  StatusPort(PoolSpec spec, NodeSpec node, PoolSecret secret, Supplier<Optional<Position>> own)
      throws IOException {
    this.self = node.id();
    this.spec = spec;
    server =
        CallServer.tcp(
            secret,
            KeeperPort.STATUS.address(node),
            request ->
                CompletableFuture.completedFuture(
                    own.get()
                        .filter(position -> mayJoin(new WireReader(request)))
                        .map(Position::toBytes)
                        .orElse(Session.EMPTY)));
    calls =
        new TcpCalls(
            secret,
            node.socketAddress().getAddress(),
            id -> KeeperPort.STATUS.address(this.spec.node(id)));
  }

  /** Call this only while no server runs with other keepers. */
  void follow(PoolSpec latest) {
    spec = latest;
  }

  /**
   * A keeper serves only once all the others have answered it. So a new one waits until both others
   * have given up the old, and one that missed a change until it has learnt of it. That keeps the
   * old keepers and the new from having a quorum each.
   */
  private boolean mayJoin(WireReader request) {
    PoolSpec ours = spec;
    return ours.keepers().contains(request.varint32())
        && request.varint32() >= ours.changes().ofKeepers();
  }

  /** Leaves out those that don't answer, or don't know. */
  Map<Integer, Position> ask(List<Integer> keepers) {
    byte[] request = new WireWriter().varint(self).varint(spec.changes().ofKeepers()).toBytes();
    Map<Integer, CompletableFuture<Position>> replies = new HashMap<>();
    for (int keeper : keepers) {
      replies.put(
          keeper,
          calls
              .call(keeper, request, new Meter())
              .thenApply(Position::parse)
              .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .exceptionally(failure -> null));
    }
    Map<Integer, Position> positions = new HashMap<>();
    replies.forEach((keeper, reply) -> positions.compute(keeper, (k, none) -> reply.join()));
    return positions;
  }

  @Override
  public void close() {
    calls.close();
    server.close();
  }
}
