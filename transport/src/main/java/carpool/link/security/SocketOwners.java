package carpool.link.security;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Tells who made a connection over the IPv4 loopback. Linux lists each socket's owner. */
public final class SocketOwners {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final String ESTABLISHED = "01";

  /** A listing may skip a socket while others open and close. */
  private static final int LISTINGS = 3;

  private SocketOwners() {}

  /**
   * @throws IOException if the connection is not listed, as when it has been closed
   */
  public static long uidOf(InetSocketAddress peer, InetSocketAddress server) throws IOException {
    String from = asListed(peer);
    String to = asListed(server);
    for (int listing = 0; listing < LISTINGS; listing++) {
      for (Path table : TABLES.stream().filter(Files::exists).toList()) {
        for (String row : Files.readAllLines(table)) {
          String[] fields = row.strip().split(" +");
          // An IPv4 address is the end of its IPv6 form. A closed socket is listed as root's.
          if (fields[1].endsWith(from) && fields[2].endsWith(to) && fields[3].equals(ESTABLISHED)) {
            return Long.parseLong(fields[7]);
          }
        }
      }
    }
    throw new IOException("nobody on this host is connected from " + peer);
  }

  private static String asListed(InetSocketAddress end) {
    byte[] address = end.getAddress().getAddress();
    int word = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder()).getInt();
    return "%08X:%04X".formatted(word, end.getPort());
  }
}
