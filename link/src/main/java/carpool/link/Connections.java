package carpool.link;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** One connection for each node, opened by the first call to it and again after a failure. */
final class Connections {
  private final IntFunction<Connection> opener;
  private final Map<Integer, Connection> byNode = new HashMap<>();
  private boolean closed;

  Connections(IntFunction<Connection> opener) {
    this.opener = opener;
  }

  /** As {@link Calls#call}. */
  CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
    try {
      return to(node).call(request, meter);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(
          new UnreachableException("cannot reach node " + node + ": " + e.getMessage(), e));
    }
  }

  /** Fails the calls that are outstanding, and all later ones. */
  synchronized void close() {
    closed = true;
    byNode.values().forEach(Connection::close);
    byNode.clear();
  }

  private synchronized Connection to(int node) {
    if (closed) {
      throw new IllegalStateException("this end was closed");
    }
    return byNode.compute(node, (n, old) -> old == null || old.hasFailed() ? opener.apply(n) : old);
  }
}
