package carpool.system.stranger;

import static carpool.system.stranger.Wire.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/** Tries the ports that demand mutual TLS, whichever protocol runs inside it. */
record TlsProbe(InetSocketAddress port, Secret ours, Secret theirs) {
  private static final char ALERT = 21;

  /** What opens a conversation in each of those protocols. */
  private static final List<byte[]> OPENINGS =
      List.of(
          // Carpool's calls: a request, an answer, a refusal, a ping and a pong.
          bytes((byte) 0, 1, 1, (byte) 0),
          bytes((byte) 1, 1, 0),
          bytes((byte) 2, 1, 0),
          bytes((byte) 3, 0, 0),
          bytes((byte) 4, 0, 0),
          // ZooKeeper: a new session, a four-letter word, a follower's and an election's greeting.
          bytes(44, 0, 0L, 10_000, 0L, 16, new byte[16]),
          bytes("srvr and more\n"),
          bytes(11, 0L, 20, 9L, 0x10000, 0L, -1),
          bytes(-65536L, 9L, 11, "127.0.0.1:1"),
          bytes(GrpcProbe.PREFACE));

  /** The server's certificate is the pool's. */
  boolean isRecognised() throws Exception {
    var trust = new Credulous();
    isHeard("TLSv1.3", null, trust, OPENINGS.get(0));
    return ours.identity().getCertificate().equals(trust.shown);
  }

  void assertRefusesStrangers() throws Exception {
    for (byte[] opening : OPENINGS) {
      assertThat(Wire.answer(port, opening))
          .as("the answer to plain text")
          .matches(answer -> answer.isEmpty() || answer.charAt(0) == ALERT);
      assertThat(isHeard("TLSv1.3", null, new Credulous(), opening)).as("no identity").isFalse();
      assertThat(isHeard("TLSv1.3", theirs, new Credulous(), opening)).as("another's").isFalse();
    }
    assertThat(isHeard("TLSv1.2", theirs, new Credulous(), bytes())).as("an old TLS").isFalse();
    assertThat(isHeard("TLSv1.3", ours, new Credulous(), bytes())).as("a member").isTrue();
  }

  /** In TLS 1.3 a client learns that it was refused only when it next reads. */
  private boolean isHeard(String protocol, Secret secret, Credulous trust, byte[] opening)
      throws Exception {
    SSLContext context = SSLContext.getInstance(protocol);
    KeyManager[] keys = secret == null ? null : new KeyManager[] {new Shows(secret.identity())};
    context.init(keys, new TrustManager[] {trust}, null);
    try (Socket plain = Wire.connect(port);
        var socket = (SSLSocket) context.getSocketFactory().createSocket(plain, null, 0, false)) {
      socket.setEnabledProtocols(new String[] {protocol});
      socket.startHandshake();
      return staysOpen(socket, opening, ours.equals(secret));
    } catch (SSLException | SocketException refused) {
      return false;
    }
  }

  /** A refusal is an alert or a reset. An orderly end of the connection is not one. */
  private static boolean staysOpen(SSLSocket socket, byte[] opening, boolean isMember)
      throws IOException {
    socket.setSoTimeout(isMember ? 300 : Wire.PATIENCE_MILLIS);
    socket.getOutputStream().write(opening);
    try {
      socket.getInputStream().read();
    } catch (SocketTimeoutException waitingForUs) {
      socket.setSoTimeout(1);
    }
    return true;
  }

  private static final class Credulous implements X509TrustManager {
    private X509Certificate shown;

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) {
      shown = chain[0];
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  /** Shows its identity whatever the server asks for. */
  private record Shows(KeyStore.PrivateKeyEntry identity) implements X509KeyManager {
    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
      return "identity";
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {(X509Certificate) identity.getCertificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return identity.getPrivateKey();
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return null;
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      return null;
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      return null;
    }
  }
}
