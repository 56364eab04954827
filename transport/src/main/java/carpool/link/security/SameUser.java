package carpool.link.security;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Admits a connection over the IPv4 loopback only if its other end belongs to the given user. It is
 * for servers whose protocol cannot demand the pool's secret.
 */
public record SameUser(long uid) implements SocketGate.Handshake {
  public static SameUser asThisProcess() throws IOException {
    return new SameUser(
        Integer.toUnsignedLong((Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid")));
  }

  @Override
  public void authenticate(Socket socket) throws IOException {
    var peer = (InetSocketAddress) socket.getRemoteSocketAddress();
    if (SocketOwners.uidOf(peer, (InetSocketAddress) socket.getLocalSocketAddress()) != uid) {
      throw new IOException("the connection comes from another user");
    }
  }
}
