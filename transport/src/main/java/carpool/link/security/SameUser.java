package carpool.link.security;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Admits a connection over the IPv4 loopback only if its other end belongs to the given user. It is
 * for servers whose protocol cannot demand the pool's secret. Linux lists each socket's owner.
 */
public record SameUser(long uid) implements SocketGate.Handshake {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final String ESTABLISHED = "01";

  /** A listing may skip a socket while others open and close. */
  private static final int LISTINGS = 3;

  public static SameUser asThisProcess() throws IOException {
    return new SameUser(
        Integer.toUnsignedLong((Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid")));
  }

  @Override
  public void authenticate(Socket socket) throws IOException {
    String peer = asListed(socket.getInetAddress(), socket.getPort());
    String server = asListed(socket.getLocalAddress(), socket.getLocalPort());
    for (int listing = 0; listing < LISTINGS; listing++) {
      for (Path table : TABLES) {
        if (Files.exists(table)
            && Files.readAllLines(table).stream().anyMatch(row -> isOwn(row, peer, server))) {
          return;
        }
      }
    }
    throw new IOException("the connection comes from another user");
  }

  /** An IPv4 address is the end of its IPv6 form. A closed socket is listed as root's. */
  private boolean isOwn(String row, String from, String to) {
    String[] fields = row.strip().split(" +");
    return fields[1].endsWith(from)
        && fields[2].endsWith(to)
        && fields[3].equals(ESTABLISHED)
        && fields[7].equals(String.valueOf(uid));
  }

  private static String asListed(InetAddress address, int port) {
    int word = ByteBuffer.wrap(address.getAddress()).order(ByteOrder.nativeOrder()).getInt();
    return "%08X:%04X".formatted(word, port);
  }
}
