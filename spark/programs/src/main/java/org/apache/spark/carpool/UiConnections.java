package org.apache.spark.carpool;

import carpool.link.security.PendingConnections;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.ui.WebUI;
import org.sparkproject.jetty.io.Connection;
import org.sparkproject.jetty.io.EndPoint;
import org.sparkproject.jetty.server.Connector;

/**
 * Bounds the connections to Spark's UI that have not shown its key. This is Java because the Scala
 * compiler cannot read signatures that name the Jetty which Spark has relocated.
 */
final class UiConnections implements Connection.Listener {
  private final PendingConnections pending =
      new PendingConnections(PendingConnections.MAX_CHANNELS);
  private final Map<SocketAddress, PendingConnections.Ticket> tickets = new ConcurrentHashMap<>();
  private final Map<Connection, SocketAddress> peers = new ConcurrentHashMap<>();

  /** Call this once the UI is bound. */
  void watch(WebUI ui) {
    for (Connector connector : ui.serverInfo().get().server().getConnectors()) {
      connector.addEventListener(this);
    }
  }

  /** The connection from that address has shown the key. */
  void release(String host, int port) {
    release(new InetSocketAddress(host, port));
  }

  @Override
  public void onOpened(Connection connection) {
    EndPoint end = connection.getEndPoint();
    SocketAddress peer = end.getRemoteSocketAddress();
    if (peer != null) {
      peers.put(connection, peer);
      tickets.put(peer, pending.add(peer, end::close));
    }
  }

  @Override
  public void onClosed(Connection connection) {
    release(peers.remove(connection));
  }

  private void release(SocketAddress peerOrNull) {
    PendingConnections.Ticket ticket = peerOrNull == null ? null : tickets.remove(peerOrNull);
    if (ticket != null) {
      ticket.release();
    }
  }
}
