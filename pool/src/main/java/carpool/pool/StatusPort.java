package carpool.pool;

import carpool.link.CallServer;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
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

  /**
   * @param own empty while it is not known
   */
  StatusPort(PoolSpec spec, NodeSpec node, PoolSecret secret, Supplier<Optional<Position>> own)
      throws IOException {
    server =
        CallServer.tcp(
            secret,
            KeeperPort.STATUS.address(node),
            request ->
                CompletableFuture.completedFuture(
                    own.get().map(Position::toBytes).orElse(Session.EMPTY)));
    calls =
        new TcpCalls(
            secret,
            node.socketAddress().getAddress(),
            id -> KeeperPort.STATUS.address(spec.node(id)));
  }

  /** Leaves out those that don't answer, or don't know. */
  Map<Integer, Position> ask(List<Integer> keepers) {
    Map<Integer, CompletableFuture<Position>> replies = new HashMap<>();
    for (int keeper : keepers) {
      replies.put(
          keeper,
          calls
              .call(keeper, new byte[1], new Meter())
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
