package carpool.link;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * One connection for each node, opened by the first call to it, and again after a failure or after
 * it was closed for being idle. A connection that has calls outstanding is never closed.
 */
final class Connections {
  /**
   * When idle connections are closed.
   *
   * @param maxIdle beyond this number, those that were used longest ago are closed at once
   * @param idleMillis once there have been more than {@code maxIdle}, all are closed after this
   *     long without a call. Until then they stay open, since a small pod will use them again.
   */
  record Limits(int maxIdle, long idleMillis) {
    static final Limits NONE = new Limits(Integer.MAX_VALUE, 0);
  }

  private static final class Entry {
    final Connection connection;
    int calls;
    long idleSinceNanos;

    Entry(Connection connection) {
      this.connection = connection;
    }
  }

  private final IntFunction<Connection> opener;
  private final Limits limits;
  private final Map<Integer, Entry> byNode = new HashMap<>();

  /** The one that has been idle longest comes first. */
  private final Map<Integer, Entry> idle = new LinkedHashMap<>();

  private boolean hasManyPeers;
  private boolean sweepScheduled;
  private boolean closed;

  Connections(IntFunction<Connection> opener, Limits limits) {
    this.opener = opener;
    this.limits = limits;
  }

  /** As {@link Calls#call}. */
  CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
    try {
      Entry entry = acquire(node);
      return entry.connection.call(request, meter, () -> release(node, entry));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(
          new UnreachableException("cannot reach node " + node + ": " + e.getMessage(), e));
    }
  }

  /** Fails the calls that are outstanding, and all later ones. */
  synchronized void close() {
    closed = true;
    byNode.values().forEach(entry -> entry.connection.close());
    byNode.clear();
    idle.clear();
  }

  private synchronized Entry acquire(int node) {
    if (closed) {
      throw new IllegalStateException("this end was closed");
    }
    Entry entry =
        byNode.compute(
            node,
            (n, old) ->
                old == null || old.connection.hasFailed() ? new Entry(opener.apply(n)) : old);
    idle.remove(node);
    entry.calls++;
    return entry;
  }

  private synchronized void release(int node, Entry entry) {
    if (--entry.calls == 0 && byNode.get(node) == entry) {
      entry.idleSinceNanos = System.nanoTime();
      idle.put(node, entry);
      hasManyPeers |= idle.size() > limits.maxIdle;
      if (hasManyPeers) {
        closeSurplus();
      }
    }
  }

  private synchronized void sweep() {
    sweepScheduled = false;
    closeSurplus();
  }

  private void closeSurplus() {
    long idleNanos = TimeUnit.MILLISECONDS.toNanos(limits.idleMillis);
    for (Iterator<Map.Entry<Integer, Entry>> oldest = idle.entrySet().iterator();
        oldest.hasNext(); ) {
      Map.Entry<Integer, Entry> next = oldest.next();
      long leftNanos = next.getValue().idleSinceNanos + idleNanos - System.nanoTime();
      if (idle.size() <= limits.maxIdle && leftNanos > 0) {
        if (!sweepScheduled) {
          sweepScheduled = true;
          Sockets.LOOPS.schedule(this::sweep, leftNanos, TimeUnit.NANOSECONDS);
        }
        return;
      }
      byNode.remove(next.getKey()).connection.close();
      oldest.remove();
    }
  }
}
