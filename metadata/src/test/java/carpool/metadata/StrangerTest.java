package carpool.metadata;

import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.PoolSecret;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.ZooKeeperPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrangerTest {
  private static final int TLS_ALERT = 21;

  @Test
  void aPeerWithoutTheSecretIsRefusedOnEveryPort(@TempDir Path dir) throws Exception {
    try (LocalKeepers keepers = new LocalKeepers(dir, 3).startAll()) {
      PoolSecret another = PoolSecret.create(dir.resolve("another"));
      NodeSpec leader = keepers.spec.node(keepers.leader());
      for (ZooKeeperPort port : ZooKeeperPort.values()) {
        InetSocketAddress address = port.address(leader);
        assertThat(firstByteInPlainText(address)).as("%s", port).isIn(-1, TLS_ALERT);
        assertThat(isKeptOnTheLine(address, keys(keepers.secret), keepers.secret))
            .as("%s", port)
            .isTrue();
        assertThat(isKeptOnTheLine(address, keys(another), keepers.secret))
            .as("%s", port)
            .isFalse();
        assertThat(isKeptOnTheLine(address, null, keepers.secret)).as("%s", port).isFalse();
      }
      assertThat(keepers.leader()).isEqualTo(leader.id());
      keepers.connect().catalog().commit(table("t", 1));
    }
  }

  /**
   * Each connection is half way through a TLS record. ZooKeeper alone would give each some seconds,
   * one after another, and hear no member until it had dropped them all.
   */
  @Test
  void slowConnectionsDoNotStallAnElection(@TempDir Path dir) throws Exception {
    List<Socket> slow = new ArrayList<>();
    try (LocalKeepers keepers = new LocalKeepers(dir, 3).startAll()) {
      int leader = keepers.leader();
      for (int id : keepers.spec.keepers()) {
        for (ZooKeeperPort port : ZooKeeperPort.values()) {
          for (int i = 0; i < 40 && (port != ZooKeeperPort.QUORUM || id == leader); i++) {
            Socket socket = new Socket();
            slow.add(socket);
            socket.connect(port.address(keepers.spec.node(id)));
            socket.getOutputStream().write(new byte[] {22, 3, 1, 1, 0});
          }
        }
      }

      // The one that returns must be heard on the others' election ports.
      keepers.stop(leader);
      keepers.startAll();

      keepers.connect().catalog().commit(table("t", 1));
    } finally {
      for (Socket socket : slow) {
        socket.close();
      }
    }
  }

  private static int firstByteInPlainText(InetSocketAddress address) throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("srvr and more\n".getBytes(StandardCharsets.US_ASCII));
      return socket.getInputStream().read();
    } catch (SocketException reset) {
      return -1;
    }
  }

  /** In TLS 1.3 a client learns that its certificate was refused only when it next reads. */
  private static boolean isKeptOnTheLine(
      InetSocketAddress address, KeyManager[] keys, PoolSecret trusted) throws Exception {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store(trusted));
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys, trust.getTrustManagers(), null);
    try (SSLSocket socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
      socket.startHandshake();
      socket.setSoTimeout(2_000);
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException waitingForUs) {
      return true;
    } catch (SSLException | SocketException refused) {
      return false;
    }
  }

  private static KeyManager[] keys(PoolSecret secret) throws Exception {
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store(secret), secret.keyStorePassword().toCharArray());
    return keys.getKeyManagers();
  }

  private static KeyStore store(PoolSecret secret) throws Exception {
    return KeyStore.getInstance(
        secret.keyStore().toFile(), secret.keyStorePassword().toCharArray());
  }
}
