package carpool.link.security;

import carpool.link.Threads;
import java.io.IOException;
import java.net.Socket;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates blocking sockets, each on a thread of its own, so that a slow or silent peer delays
 * no other. The number of these threads and their time are bounded.
 */
public final class SocketGate {
  private static final Logger LOG = LoggerFactory.getLogger(SocketGate.class);

  /** A server's side of authentication. */
  public interface Handshake {
    /** Blocks until the peer has proved who it is, and throws if it has failed to. */
    void authenticate(Socket socket) throws IOException;
  }

  private final PendingConnections pending = new PendingConnections(PendingConnections.MAX_THREADS);
  private final Handshake handshake;

  public SocketGate(Handshake handshake) {
    this.handshake = handshake;
  }

  /** Returns at once. Later the socket is either closed or given to {@code server}. */
  public void admit(Socket socket, Consumer<Socket> server) {
    var ticket = pending.add(socket.getRemoteSocketAddress(), () -> close(socket));
    Threads.start(
        "handshake",
        () -> {
          try {
            handshake.authenticate(socket);
          } catch (IOException | RuntimeException e) {
            LOG.debug("A connection did not authenticate", e);
            close(socket);
            ticket.release();
            return;
          }
          if (ticket.release()) {
            server.accept(socket);
          }
        });
  }

  static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException | RuntimeException e) {
      LOG.debug("A connection did not close cleanly", e);
    }
  }
}
