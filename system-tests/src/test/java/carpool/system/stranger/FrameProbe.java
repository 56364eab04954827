package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/** Sends the datagrams of Carpool's frame protocol. */
record FrameProbe(InetSocketAddress port, int nodes) {
  private static final int SILENCE_MILLIS = 2_000;

  /** Sends each kind of datagram for each node, sealed under that secret, and some that are not. */
  boolean isAnswered(Secret secret) throws Exception {
    List<byte[]> datagrams = new ArrayList<>(List.of(new byte[0], new byte[1], new byte[200]));
    for (byte node = 0; node < nodes; node++) {
      byte[] toOne = {1, 0, node};
      byte[] toCrowd = {-1, 0, 1, (byte) (1 << node)};
      datagrams.add(seal(secret, toOne, new byte[3], bytes()));
      datagrams.add(seal(secret, toCrowd, new byte[3], bytes()));
      datagrams.add(seal(secret, new byte[1], new byte[1], bytes(0L, node, new byte[4])));
    }
    try (var socket = new DatagramSocket()) {
      var loopback = NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress());
      socket.setOption(StandardSocketOptions.IP_MULTICAST_IF, loopback);
      for (byte[] datagram : datagrams) {
        socket.send(new DatagramPacket(datagram, datagram.length, port));
      }
      return receives(socket);
    }
  }

  private static boolean receives(DatagramSocket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MILLIS);
    try {
      socket.receive(new DatagramPacket(new byte[1], 1));
      return true;
    } catch (SocketTimeoutException silence) {
      return false;
    }
  }

  /** The first datagram of a new session, so that all its counters are zero. */
  private static byte[] seal(Secret secret, byte[] receivers, byte[] counters, byte[] body)
      throws Exception {
    long session = new SecureRandom().nextLong();
    byte[] header = bytes(receivers, session, counters);
    return bytes(
        header, Secret.seal(secret.derive("datagrams of session " + session), header, body));
  }
}
