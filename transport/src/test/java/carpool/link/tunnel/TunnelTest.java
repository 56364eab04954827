package carpool.link.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.link.PoolSecret;
import carpool.link.Sockets;
import carpool.link.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TunnelTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress(LOOPBACK, 0);

  @TempDir Path dir;

  @Test
  void allThatWasSentBeforeTheEndArrives() throws Exception {
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var tunnel = Tunnel.plain(ANY_PORT, server.getLocalSocketAddress());
        var client = new Socket()) {
      var served = CompletableFuture.runAsync(() -> sendAndHangUp(server, bytes));
      client.connect(tunnel.address());

      assertThat(Digest.of(client.getInputStream().readAllBytes())).isEqualTo(Digest.of(bytes));
      served.get();
    }
  }

  @Test
  void allThatWasSentBeforeTheEndArrivesThroughAnExitToo() throws Exception {
    PoolSecret secret = PoolSecret.create(dir.resolve("ours"));
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    var received = new ByteArrayOutputStream();
    var collector =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf piece) {
            received.writeBytes(ByteBufUtil.getBytes(piece));
          }
        };
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var exit = Tunnel.exit(secret, ANY_PORT, server.getLocalSocketAddress(), () -> {})) {
      var served = CompletableFuture.runAsync(() -> sendAndHangUp(server, bytes));
      var tls = Tls.forClient(secret).newHandler(Sockets.BUFFERS);
      Channel client =
          Tunnel.bootstrap(exit.address())
              .group(Sockets.LOOPS)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel.pipeline().addLast(tls, collector);
                    }
                  })
              .connect(exit.address())
              .channel();
      client.closeFuture().await();

      assertThat(Digest.of(received.toByteArray())).isEqualTo(Digest.of(bytes));
      served.get();
    }
  }

  @Test
  void anotherPoolsSecretIsNotAdmitted() throws Exception {
    PoolSecret ours = PoolSecret.create(dir.resolve("ours"));
    PoolSecret theirs = PoolSecret.create(dir.resolve("theirs"));
    var admitted = new AtomicInteger();
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var exit =
            Tunnel.exit(
                ours, ANY_PORT, server.getLocalSocketAddress(), admitted::incrementAndGet)) {
      assertThat(Tunnel.knock(theirs, exit.address())).isFalse();
      assertThat(admitted).hasValue(0);
      assertThat(Tunnel.knock(ours, exit.address())).isTrue();
    }
  }

  private static void sendAndHangUp(ServerSocket server, byte[] bytes) {
    try (Socket caller = server.accept()) {
      caller.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
