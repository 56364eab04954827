package carpool.link;

import carpool.link.security.TlsHandshakeLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.ExecutorService;

/** Listens for {@link Calls} and passes them to a handler. */
public final class CallServer implements Closeable {
  private static final int HANDLER_THREADS = 16;

  private final ExecutorService handlerThreads = Threads.pool("call-handler", HANDLER_THREADS);
  private final ChannelGroup channels = new DefaultChannelGroup(Sockets.LOOPS.next(), true);
  private final SocketAddress address;

  private CallServer(
      ChannelFactory<ServerChannel> listeners,
      SocketAddress address,
      SslContext tlsOrNull,
      CallHandler handler)
      throws BindException {
    ServerBootstrap bootstrap = new ServerBootstrap();
    if (tlsOrNull != null) {
      bootstrap.handler(new TlsHandshakeLimit());
    }
    ChannelFuture bound =
        bootstrap
            .group(Sockets.LOOPS)
            .channelFactory(listeners)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tlsOrNull != null) {
                      channel.pipeline().addLast(tlsOrNull.newHandler(Sockets.BUFFERS));
                    }
                    serve(channel, handler);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw Bind.failure(address, bound.cause());
    }
    channels.add(bound.channel());
    this.address = bound.channel().localAddress();
  }

  /**
   * Serves holders of the secret, across the link.
   *
   * @throws BindException if the port is in use or the address is not this machine's
   */
  public static CallServer tcp(PoolSecret secret, InetSocketAddress address, CallHandler handler)
      throws IOException {
    SslContext tls = Tls.forServer(secret);
    return new CallServer(EpollServerSocketChannel::new, address, tls, handler);
  }

  /** Serves this user's processes on this machine. Replaces a socket that was left behind. */
  public static CallServer unix(Path socket, CallHandler handler) throws IOException {
    Files.deleteIfExists(socket);
    CallServer server =
        new CallServer(
            EpollServerDomainSocketChannel::new,
            new DomainSocketAddress(socket.toString()),
            null,
            handler);
    Files.setPosixFilePermissions(socket, PosixFilePermissions.fromString("rw-------"));
    return server;
  }

  /** Where it listens, with the port that the kernel chose if 0 was asked for. */
  public SocketAddress address() {
    return address;
  }

  /** Frees the address and drops all connections. Handlers that are running finish unheard. */
  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
    handlerThreads.shutdown();
  }

  private void serve(Channel channel, CallHandler handler) {
    Sockets.configure(channel);
    MessageEncoder encoder = new MessageEncoder();
    Responder responder = new Responder(handler, handlerThreads, encoder);
    channel.pipeline().addLast(new MessageDecoder(), encoder, responder);
    channels.add(channel);
  }
}
