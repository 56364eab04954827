package carpool.link.security;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the number and the age of a server's connections that have not authenticated yet.
 *
 * <p>A new connection is never turned away, because strangers could then lock members out by
 * holding every place. Instead it displaces the oldest connection of the host that has the most. So
 * a stranger's connections displace each other, and not those from other hosts. Thread-safe.
 */
public final class PendingConnections {
  /** For servers with an event loop. A pool of 600 nodes can reconnect all at once within it. */
  public static final int MAX_CHANNELS = 1024;

  /** For servers that spend a thread on each connection. */
  public static final int MAX_THREADS = 256;

  private static final long MAX_AGE_MILLIS = 20_000;

  /** One connection's place among those that are pending. */
  public static final class Ticket {
    /** Completes normally on release, and exceptionally if the connection must be closed. */
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();

    private Ticket() {}

    /**
     * Call this when the connection has authenticated, or has closed. Returns false if it was
     * released, displaced or timed out before.
     */
    public boolean release() {
      return outcome.complete(null);
    }
  }

  private final int maxConnections;
  private final long maxAgeMillis;
  private final Map<Object, Set<Ticket>> byHost = new LinkedHashMap<>();
  private int count;

  public PendingConnections(int maxConnections) {
    this(maxConnections, MAX_AGE_MILLIS);
  }

  PendingConnections(int maxConnections, long maxAgeMillis) {
    this.maxConnections = maxConnections;
    this.maxAgeMillis = maxAgeMillis;
  }

  /** Adds a channel that is registered with its event loop. Closing it releases the ticket. */
  public Ticket add(Channel channel) {
    Ticket ticket = add(channel.remoteAddress(), channel::close);
    channel.closeFuture().addListener(closed -> ticket.release());
    return ticket;
  }

  /**
   * @param close closes the connection. It may run on any thread, and must not block.
   */
  public Ticket add(SocketAddress remote, Runnable close) {
    Object host = remote instanceof InetSocketAddress inet ? inet.getAddress() : "this host";
    Ticket ticket = new Ticket();
    Ticket displaced = enter(host, ticket);
    ticket
        .outcome
        .orTimeout(maxAgeMillis, TimeUnit.MILLISECONDS)
        .whenComplete(
            (released, failure) -> {
              remove(host, ticket);
              if (failure != null) {
                close.run();
              }
            });
    if (displaced != null) {
      displaced.outcome.cancel(false);
    }
    return ticket;
  }

  /** Returns the ticket that had to make room, or null. */
  private synchronized Ticket enter(Object host, Ticket ticket) {
    byHost.computeIfAbsent(host, any -> new LinkedHashSet<>()).add(ticket);
    if (++count <= maxConnections) {
      return null;
    }
    var busiest =
        Collections.max(byHost.entrySet(), Comparator.comparingInt(e -> e.getValue().size()));
    Ticket oldest = busiest.getValue().iterator().next();
    remove(busiest.getKey(), oldest);
    return oldest;
  }

  private synchronized void remove(Object host, Ticket ticket) {
    Set<Ticket> tickets = byHost.get(host);
    if (tickets != null && tickets.remove(ticket)) {
      count--;
      if (tickets.isEmpty()) {
        byHost.remove(host);
      }
    }
  }
}
