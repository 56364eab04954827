package carpool.cli.host;

import carpool.metadata.membership.DriverAddress;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.MulticastSocket;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.URI;

/** Questions that only the network can answer. */
public final class Network {
  private static final int PATIENCE_MILLIS = 1000;

  private Network() {}

  /** Whether the node's address is one of this host's. */
  static boolean isHere(NodeSpec node) {
    try (var socket = new DatagramSocket(new InetSocketAddress(node.address(), 0))) {
      return true;
    } catch (IOException elsewhere) {
      return false;
    }
  }

  public static boolean listens(DriverAddress driver) {
    return listens(URI.create(driver.url()));
  }

  static boolean listens(URI url) {
    return listens(new InetSocketAddress(url.getHost(), url.getPort()));
  }

  public static boolean listens(InetSocketAddress address) {
    try (var socket = new Socket()) {
      socket.connect(address, PATIENCE_MILLIS);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Whether a multicast on the loopback device comes back. */
  static boolean loopbackMulticasts(InetSocketAddress group) {
    try (var socket = new MulticastSocket(group.getPort())) {
      var loopback = NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress());
      socket.setNetworkInterface(loopback);
      socket.joinGroup(group, loopback);
      socket.setSoTimeout(PATIENCE_MILLIS);
      socket.send(new DatagramPacket(new byte[1], 1, group));
      socket.receive(new DatagramPacket(new byte[1], 1));
      return true;
    } catch (IOException none) {
      return false;
    }
  }
}
