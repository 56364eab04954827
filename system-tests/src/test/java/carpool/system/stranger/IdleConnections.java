package carpool.system.stranger;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;

/** A stranger's connections that say nothing, or stop in the middle of their first message. */
public final class IdleConnections implements AutoCloseable {
  /** Nothing, and the starts of a TLS record, a frame of Spark's and an HTTP request. */
  private static final List<byte[]> STARTS =
      List.of(Wire.bytes(), Wire.bytes("\26\3\1\1\0"), Wire.bytes(0), Wire.bytes("GET "));

  private final List<Socket> sockets = new ArrayList<>();

  public void open(InetSocketAddress port, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      Socket socket = Wire.connect(port);
      sockets.add(socket);
      socket.getOutputStream().write(STARTS.get(i % STARTS.size()));
    }
  }

  /** Throws if a server keeps one for a minute. */
  public void awaitHangUps() throws IOException {
    for (Socket socket : sockets) {
      try {
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        // That is one way to hang up.
      } catch (IOException e) {
        throw new IOException(socket + " was left open", e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
