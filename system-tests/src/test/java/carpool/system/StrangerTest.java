package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A peer without the secret is refused on every port. The kernel says which ports there are, so one
 * that is added later is tried too, and fails the test unless it demands proof in a known way.
 */
class StrangerTest {
  private static final int PATIENCE_MILLIS = 30_000;
  private static final int SPARK_RPC_REQUEST = 3;

  private enum Refusal {
    NO_CERTIFICATE,
    NO_SPARK_CHALLENGE,
    NO_TOKEN,
    NONE
  }

  private final TestPool pool = new TestPool("stranger");

  @BeforeAll
  void runAJob() {
    pool.carpool("up", "--nodes", "4,0,0").succeeds();
    pool.load(Parcels.table(pool.oracle(), "parcels", 20_000, 0), 2);
    pool.run(2, pool.job("before", Parcels.job("parcels")));
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void everyTcpPortDemandsTheSecretAndThePoolWorksOn() throws Exception {
    assertThat(pool.nodes()).map(TestNode::isKeeper).contains(true, false);
    for (TestNode node : pool.nodes()) {
      Map<InetSocketAddress, Refusal> refusals = new HashMap<>();
      for (InetSocketAddress port : node.listeningPorts("--tcp")) {
        refusals.put(port, refusal(port));
      }
      assertThat(refusals)
          .as(node.name())
          .containsValues(Refusal.NO_CERTIFICATE, Refusal.NO_SPARK_CHALLENGE)
          .doesNotContainValue(Refusal.NONE);
      assertThat(refusals.values())
          .as("only a keeper's dashboard may ask for a token instead of the secret")
          .filteredOn(Refusal.NO_TOKEN::equals)
          .hasSize(node.isKeeper() ? 1 : 0);
    }

    pool.carpool("run", "--again", pool.job("after", Parcels.job("parcels"))).succeeds();
    pool.oracle().assertAnswers(pool.get("after"), Parcels.job("parcels"));
  }

  /** That well-formed frames under another secret are not heard is link's UdpFramesTest. */
  @Test
  void noUdpPortAnswers() throws IOException {
    try (var socket = new DatagramSocket()) {
      for (TestNode node : pool.nodes()) {
        List<InetSocketAddress> ports = node.listeningPorts("--udp");
        assertThat(ports).isNotEmpty();
        for (InetSocketAddress port : ports) {
          if (!port.getAddress().isMulticastAddress()) {
            socket.send(new DatagramPacket(new byte[200], 200, port));
          }
        }
      }
      socket.setSoTimeout(2_000);
      assertThatThrownBy(() -> socket.receive(new DatagramPacket(new byte[1], 1)))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  private static Refusal refusal(InetSocketAddress port) throws Exception {
    if (answerToSparkRequest(port).contains("Unknown challenge message")) {
      return Refusal.NO_SPARK_CHALLENGE;
    }
    if (speaksTlsAndHangsUp(port)) {
      return Refusal.NO_CERTIFICATE;
    }
    return answerToBrowser(port).startsWith("HTTP/1.1 401") ? Refusal.NO_TOKEN : Refusal.NONE;
  }

  private static String answerToBrowser(InetSocketAddress port) throws IOException {
    return answer(port, "GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
  }

  private static String answerToSparkRequest(InetSocketAddress port) throws IOException {
    byte[] body = new byte[16];
    ByteBuffer frame = ByteBuffer.allocate(8 + 1 + 8 + 4 + body.length);
    frame.putLong(frame.capacity()).put((byte) SPARK_RPC_REQUEST).putLong(1);
    return answer(port, frame.putInt(body.length).put(body).array());
  }

  private static String answer(InetSocketAddress port, byte[] request) throws IOException {
    try (var socket = new Socket(port.getAddress(), port.getPort())) {
      socket.setSoTimeout(PATIENCE_MILLIS);
      socket.getOutputStream().write(request);
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (SocketException reset) {
      return "";
    }
  }

  /** In TLS 1.3 a client learns that it was refused only when it next reads. */
  private static boolean speaksTlsAndHangsUp(InetSocketAddress port)
      throws IOException, GeneralSecurityException {
    var trust = new Credulous();
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, new TrustManager[] {trust}, null);
    try (var socket =
        (SSLSocket) context.getSocketFactory().createSocket(port.getAddress(), port.getPort())) {
      socket.setSoTimeout(PATIENCE_MILLIS);
      socket.startHandshake();
      socket.getInputStream().read();
      return false;
    } catch (SSLException | SocketException refused) {
      return trust.sawServer;
    }
  }

  private static final class Credulous implements X509TrustManager {
    private boolean sawServer;

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) {
      sawServer = true;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
