package carpool.link.tunnel;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.PoolSecret;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole calls, by real clients, are in the system tests' StrangerTest. */
@Timeout(120)
class GrpcEntranceTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress(LOOPBACK, 0);
  private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII);

  @TempDir Path dir;

  @Test
  void hangingUpFreesACallerOfASilentServerAndAdmitsTheNext() throws Exception {
    PoolSecret secret = PoolSecret.create(dir);
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var exit = Tunnel.exit(secret, ANY_PORT, server.getLocalSocketAddress(), () -> {});
        var entrance = new GrpcEntrance(secret, ANY_PORT, exit::address)) {
      for (int caller = 0; caller < 2; caller++) {
        try (Socket client = call(entrance, entrance.token());
            Socket silent = server.accept()) {
          assertThat(silent.getInputStream().readNBytes(PREFACE.length)).isEqualTo(PREFACE);
          entrance.hangUp();
          client.getInputStream().readAllBytes();
          assertThat(new String(silent.getInputStream().readAllBytes(), US_ASCII))
              .doesNotContain(entrance.token());
        }
      }
    }
  }

  @Test
  void anotherEntrancesTokenIsRefusedBeforeAnythingIsDialled() throws Exception {
    PoolSecret secret = PoolSecret.create(dir);
    var dialled = new AtomicInteger();
    try (var other = new GrpcEntrance(secret, ANY_PORT, () -> ANY_PORT);
        var entrance =
            new GrpcEntrance(
                secret, ANY_PORT, () -> new InetSocketAddress(dialled.incrementAndGet()));
        Socket client = call(entrance, other.token())) {
      for (String answer = ""; !answer.contains("grpc-status\2" + "16"); ) {
        int next = client.getInputStream().read();
        assertThat(next).isNotNegative();
        answer += (char) next;
      }
      assertThat(dialled).hasValue(0);
    }
  }

  /** Opens a stream with a POST for "/" and the token. */
  private static Socket call(GrpcEntrance entrance, String token) throws IOException {
    var headers = new ByteArrayOutputStream();
    headers.writeBytes(new byte[] {(byte) 0x83, (byte) 0x84, (byte) 0x86, 0});
    for (String text : new String[] {GrpcEntrance.TOKEN_HEADER, token}) {
      headers.write(text.length());
      headers.writeBytes(text.getBytes(US_ASCII));
    }
    var request = new ByteArrayOutputStream();
    request.writeBytes(PREFACE);
    request.writeBytes(new byte[] {0, 0, 0, 4, 0, 0, 0, 0, 0});
    request.writeBytes(new byte[] {0, 0, (byte) headers.size(), 1, 4, 0, 0, 0, 1});
    headers.writeTo(request);
    var client = new Socket();
    client.connect(entrance.address());
    request.writeTo(client.getOutputStream());
    return client;
  }
}
