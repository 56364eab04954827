package carpool.cli.host;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Joins each connection that a listener accepts to another one, on daemon threads. */
public final class SocketRelay {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Opens the other connection. It may first read from the one that was accepted. */
  public interface Dialler {
    SocketChannel dial(SocketChannel accepted) throws IOException;
  }

  private interface Work {
    void run() throws IOException;
  }

  private SocketRelay() {}

  /** Returns at once, and serves until the listener is closed. */
  public static void serve(ServerSocketChannel listener, Dialler dialler) {
    inBackground(
        () -> {
          while (true) {
            SocketChannel accepted = listener.accept();
            inBackground(() -> join(accepted, dialler));
          }
        });
  }

  private static void join(SocketChannel accepted, Dialler dialler) throws IOException {
    try (accepted;
        SocketChannel dialled = dialler.dial(accepted)) {
      inBackground(() -> copy(dialled, accepted));
      copy(accepted, dialled);
    }
  }

  /** The end of either direction ends both. */
  private static void copy(SocketChannel from, SocketChannel to) throws IOException {
    try (from;
        to) {
      if (to.getLocalAddress() instanceof InetSocketAddress) {
        to.setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      while (from.read(buffer.clear()) >= 0) {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          to.write(buffer);
        }
      }
    }
  }

  private static void inBackground(Work work) {
    Runnable quietly =
        () -> {
          try {
            work.run();
          } catch (IOException e) {
            // Its connections are closed by now, which is how their users learn of it.
          }
        };
    Thread thread = new Thread(quietly, "socket-relay");
    thread.setDaemon(true);
    thread.start();
  }
}
