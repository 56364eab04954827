package carpool.link;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallsTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final CallHandler ECHO = CompletableFuture::completedFuture;
  private static final byte[] HELLO = {1, 2, 3};

  @TempDir static Path dir;
  private static PoolSecret secret;
  private static PoolSecret stranger;

  private final List<Closeable> opened = new ArrayList<>();
  private final Meter meter = new Meter();

  @BeforeAll
  static void createSecrets() throws IOException {
    PoolSecret.create(dir.resolve("ours"));
    secret = PoolSecret.load(dir.resolve("ours"));
    stranger = PoolSecret.create(dir.resolve("theirs"));
  }

  @AfterEach
  void closeAll() throws IOException {
    for (Closeable closeable : opened) {
      closeable.close();
    }
  }

  @Test
  void concurrentCallsOfEverySizeGetTheirOwnAnswers() throws IOException {
    Calls calls = callsTo(serve(ECHO).address());
    Random random = new Random(1);
    int slice = Message.SLICE_BYTES;
    List<byte[]> requests = new ArrayList<>();
    for (int size : new int[] {Calls.MAX_MESSAGE_BYTES, 0, 1, slice, slice + 1, 2 * slice}) {
      requests.add(new byte[size]);
    }
    random.ints(200, 0, 3 * slice).forEach(size -> requests.add(new byte[size]));
    requests.forEach(random::nextBytes);

    List<CompletableFuture<byte[]>> answers =
        requests.stream().map(request -> calls.call(0, request, meter)).toList();

    for (int i = 0; i < requests.size(); i++) {
      assertThat(Digest.of(answers.get(i).join())).isEqualTo(Digest.of(requests.get(i)));
    }
    long payload = 2 * requests.stream().mapToLong(request -> request.length).sum();
    assertThat(meter.bytes()).isBetween(payload, payload * 102 / 100);
  }

  @Test
  void aHandlersErrorReachesTheCallerAndTheConnectionLivesOn() throws IOException {
    CallHandler handler =
        request ->
            switch (request[0]) {
              case 0 -> throw new RefusedException(507, "full");
              case 1 -> CompletableFuture.failedFuture(new RefusedException(404, "gone"));
              case 2 -> throw new IllegalStateException("bug");
              case 3 -> completedFuture(new byte[Calls.MAX_MESSAGE_BYTES + 1]);
              default -> completedFuture(HELLO);
            };
    Calls calls = callsTo(serve(handler).address());

    assertRefused(calls.call(0, new byte[] {0}, meter), 507, "full");
    assertRefused(calls.call(0, new byte[] {1}, meter), 404, "gone");
    assertRefused(calls.call(0, new byte[] {2}, meter), 0, "bug");
    assertRefused(calls.call(0, new byte[] {3}, meter), 0, "too long");
    assertRefused(calls.call(0, new byte[Calls.MAX_MESSAGE_BYTES + 1], meter), 0, "too long");
    assertThat(calls.call(0, new byte[] {4}, meter).join()).isEqualTo(HELLO);
  }

  @Test
  void aLivePeerMayTakeLongerThanASilentOne() throws IOException {
    CallServer slow = serve(request -> supplyAsync(() -> request, delayedExecutor(7, SECONDS)));
    ServerSocket silent = keep(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));

    CompletableFuture<byte[]> toSlow = callsTo(slow.address()).call(0, HELLO, meter);
    CompletableFuture<byte[]> toSilent =
        callsTo(silent.getLocalSocketAddress()).call(0, HELLO, meter);

    assertThat(failureOf(toSilent))
        .isInstanceOf(UnreachableException.class)
        .hasMessageContaining("silent");
    assertThat(toSlow.join()).isEqualTo(HELLO);
  }

  @Test
  void onlyBytesFromANodeEndItsSilence() throws IOException {
    Calls calls = callsTo(serve(ECHO).address());
    assertThat(calls.silentMillis(0)).isEqualTo(Long.MAX_VALUE);

    long beforeNanos = System.nanoTime();
    calls.call(0, HELLO, meter).join();

    assertThat(calls.silentMillis(0))
        .isLessThanOrEqualTo((System.nanoTime() - beforeNanos) / 1_000_000);
    assertThat(calls.silentMillis(1)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void callsFailWhileAServerIsDownAndSucceedWhenItReturns() throws IOException {
    CompletableFuture<byte[]> arrived = new CompletableFuture<>();
    CallServer server =
        serve(
            request -> {
              arrived.complete(request);
              return new CompletableFuture<>();
            });
    Calls calls = callsTo(server.address());
    CompletableFuture<byte[]> outstanding = calls.call(0, HELLO, meter);
    arrived.join();

    server.close();
    assertThat(failureOf(outstanding)).isInstanceOf(UnreachableException.class);
    assertThat(failureOf(calls.call(0, HELLO, meter))).isInstanceOf(UnreachableException.class);

    keep(CallServer.tcp(secret, (InetSocketAddress) server.address(), ECHO));
    assertThat(calls.call(0, HELLO, meter).join()).isEqualTo(HELLO);
  }

  @Test
  void closingFailsOutstandingAndLaterCalls() throws IOException {
    TcpCalls calls = callsTo(serve(request -> new CompletableFuture<>()).address());
    CompletableFuture<byte[]> outstanding = calls.call(0, HELLO, meter);

    calls.close();

    assertThat(failureOf(outstanding)).isInstanceOf(UnreachableException.class);
    assertThat(failureOf(calls.call(0, HELLO, meter))).isInstanceOf(UnreachableException.class);
  }

  @Test
  void aCallerWithoutTheSecretNeverReachesTheHandler() throws IOException {
    AtomicInteger handled = new AtomicInteger();
    SocketAddress address =
        serve(request -> completedFuture(new byte[handled.incrementAndGet()])).address();
    KeyStore.PrivateKeyEntry other = stranger.identity();
    SslContextBuilder forged =
        SslContextBuilder.forClient()
            .keyManager(other.getPrivateKey(), (X509Certificate) other.getCertificate());

    List<Connection> attackers = new ArrayList<>();
    attackers.add(Connection.open(new EpollSocketChannel(), "no TLS", address, null));
    for (SslContextBuilder tls : List.of(SslContextBuilder.forClient(), forged)) {
      tls.trustManager(InsecureTrustManagerFactory.INSTANCE).endpointIdentificationAlgorithm(null);
      attackers.add(
          Connection.open(
              new EpollSocketChannel(),
              "TLS",
              address,
              null,
              tls.build().newHandler(ByteBufAllocator.DEFAULT)));
    }

    for (Connection attacker : attackers) {
      assertThat(failureOf(attacker.call(HELLO, meter, () -> {})))
          .isInstanceOf(UnreachableException.class);
    }
    assertThat(handled).hasValue(0);
  }

  @Test
  void aServerWithoutTheSecretIsNotCalled() throws IOException {
    CallServer impostor = keep(CallServer.tcp(stranger, ANY_PORT, ECHO));

    assertThat(failureOf(callsTo(impostor.address()).call(0, HELLO, meter)))
        .isInstanceOf(UnreachableException.class);
  }

  @Test
  void onlyTheConnectionsThatWereUsedLastStayOpen() throws IOException {
    CompletableFuture<byte[]> slowAnswer = new CompletableFuture<>();
    CallServer server = serve(request -> request.length == 0 ? slowAnswer : ECHO.handle(request));
    Calls calls = callsTo(server.address(), new Connections.Limits(2, Integer.MAX_VALUE));
    CompletableFuture<byte[]> slowCall = calls.call(9, new byte[0], meter);

    assertThat(Stream.of(0, 1, 0, 2, 0, 1, 9).map(node -> opensAConnection(calls, node)))
        .containsExactly(true, true, false, true, false, true, true);

    slowAnswer.complete(HELLO);
    assertThat(slowCall.join()).as("a connection in use is not closed").isEqualTo(HELLO);
  }

  @Test
  void idleConnectionsAreClosedOnlyByANodeThatHasManyPeers() throws IOException {
    Calls calls = callsTo(serve(ECHO).address(), new Connections.Limits(2, 0));

    assertThat(Stream.of(0, 1, 0, 1, 2, 2, 1).map(node -> opensAConnection(calls, node)))
        .containsExactly(true, true, false, false, true, true, true);
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    InetSocketAddress taken = (InetSocketAddress) serve(ECHO).address();

    assertThatThrownBy(() -> CallServer.tcp(secret, taken, ECHO))
        .isInstanceOf(BindException.class)
        .hasMessageContaining(":" + taken.getPort());
  }

  @Test
  void unixCallsArePrivateAndUnmetered() throws IOException {
    Path socket = Files.createFile(dir.resolve("left-behind"));
    keep(CallServer.unix(socket, ECHO));
    byte[] request = new byte[1 << 20];

    assertThat(keep(new UnixCalls(socket)).call(7, request, meter).join()).isEqualTo(request);
    assertThat(meter.bytes()).isZero();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socket)))
        .isEqualTo("rw-------");
    assertThat(failureOf(keep(new UnixCalls(dir.resolve("none"))).call(0, HELLO, meter)))
        .isInstanceOf(UnreachableException.class);
  }

  private CallServer serve(CallHandler handler) throws IOException {
    return keep(CallServer.tcp(secret, ANY_PORT, handler));
  }

  private TcpCalls callsTo(SocketAddress server) {
    return keep(new TcpCalls(secret, ANY_PORT.getAddress(), node -> (InetSocketAddress) server));
  }

  private TcpCalls callsTo(SocketAddress server, Connections.Limits limits) {
    return keep(
        new TcpCalls(secret, ANY_PORT.getAddress(), node -> (InetSocketAddress) server, limits));
  }

  /** A connection's first answer is charged for its handshake. */
  private static boolean opensAConnection(Calls calls, int node) {
    Meter cost = new Meter();
    calls.call(node, HELLO, cost).join();
    return cost.bytes() > WireCost.HANDSHAKE_BYTES;
  }

  private <T extends Closeable> T keep(T closeable) {
    opened.add(closeable);
    return closeable;
  }

  private static Throwable failureOf(CompletableFuture<byte[]> call) {
    return catchThrowable(call::join).getCause();
  }

  private static void assertRefused(CompletableFuture<byte[]> call, int code, String reason) {
    assertThat(failureOf(call))
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(RefusedException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
