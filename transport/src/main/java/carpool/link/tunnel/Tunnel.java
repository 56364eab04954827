package carpool.link.tunnel;

import carpool.link.Bind;
import carpool.link.PoolSecret;
import carpool.link.Sockets;
import carpool.link.Tls;
import carpool.link.security.TlsHandshakeLimit;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;

/**
 * Joins each connection that it accepts to a new one of its own. A {@link GrpcEntrance} and an
 * {@link #exit} together carry gRPC across the link, for holders of the secret only. Addresses are
 * of TCP or of Unix sockets.
 */
public final class Tunnel implements Closeable {
  private final ChannelGroup channels = new DefaultChannelGroup(Sockets.LOOPS.next(), true);
  private final SocketAddress target;
  private final SocketAddress address;

  private Tunnel(SocketAddress listen, SslContext inward, Runnable onAdmitted, SocketAddress target)
      throws BindException {
    this.target = target;
    ServerBootstrap server =
        new ServerBootstrap()
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    admit(caller, inward, onAdmitted);
                  }
                });
    if (inward != null) {
      server.handler(new TlsHandshakeLimit());
    }
    Channel listener = bind(server, listen);
    channels.add(listener);
    address = listener.localAddress();
  }

  /** Neither end is protected, so both must be on this machine. */
  public static Tunnel plain(SocketAddress listen, SocketAddress target) throws BindException {
    return new Tunnel(listen, null, () -> {}, target);
  }

  /**
   * @param onAdmitted runs for each caller that proved to have the secret, and must not block
   */
  public static Tunnel exit(
      PoolSecret secret, SocketAddress listen, SocketAddress target, Runnable onAdmitted)
      throws IOException {
    return new Tunnel(listen, Tls.forServer(secret), onAdmitted, target);
  }

  /** Whether an exit listens there and admits this secret. Blocks for some seconds at most. */
  public static boolean knock(PoolSecret secret, SocketAddress exit) throws IOException {
    SslHandler tls = Tls.forClient(secret).newHandler(Sockets.BUFFERS);
    ChannelFuture dialled =
        bootstrap(exit).group(Sockets.LOOPS).handler(tls).connect(exit).awaitUninterruptibly();
    try {
      dialled.channel().pipeline().addLast(new Pump());
      return dialled.isSuccess() && tls.handshakeFuture().awaitUninterruptibly().isSuccess();
    } finally {
      dialled.channel().close();
    }
  }

  /** With the port that the kernel chose, if 0 was asked for. */
  public SocketAddress address() {
    return address;
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  private void admit(Channel caller, SslContext inward, Runnable onAdmitted) {
    channels.add(caller);
    Pump pump = new Pump();
    caller.pipeline().addLast(pump);
    if (inward == null) {
      dial(caller, pump);
      return;
    }
    SslHandler tls = inward.newHandler(Sockets.BUFFERS);
    caller.pipeline().addFirst(tls);
    tls.handshakeFuture()
        .addListener(
            shaken -> {
              if (shaken.isSuccess()) {
                onAdmitted.run();
                dial(caller, pump);
              }
            });
  }

  /** Both connections share an I/O thread, so the pumps need no lock. */
  private void dial(Channel caller, Pump fromCaller) {
    caller.config().setAutoRead(false);
    Pump fromTarget = new Pump();
    ChannelFuture dialled =
        bootstrap(target).group(caller.eventLoop()).handler(fromTarget).connect(forNetty(target));
    Channel callee = dialled.channel();
    fromTarget.into(caller);
    caller.closeFuture().addListener(closed -> finish(callee));
    callee.closeFuture().addListener(closed -> finish(caller));
    dialled.addListener(
        done -> {
          if (done.isSuccess()) {
            fromCaller.into(callee);
            caller.config().setAutoRead(true);
          }
        });
  }

  private static void finish(Channel channel) {
    if (channel.isActive()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else {
      channel.close(); // One that is still being dialled would never flush.
    }
  }

  /** Returns the channel that listens. */
  static Channel bind(ServerBootstrap server, SocketAddress listen) throws BindException {
    ChannelFuture bound =
        server
            .group(Sockets.LOOPS)
            .channel(
                listen instanceof UnixDomainSocketAddress
                    ? EpollServerDomainSocketChannel.class
                    : EpollServerSocketChannel.class)
            .bind(forNetty(listen))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw Bind.failure(listen, bound.cause());
    }
    return bound.channel();
  }

  static Bootstrap bootstrap(SocketAddress to) {
    return new Bootstrap()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5000)
        .channel(
            to instanceof UnixDomainSocketAddress
                ? EpollDomainSocketChannel.class
                : EpollSocketChannel.class);
  }

  private static SocketAddress forNetty(SocketAddress address) {
    return address instanceof UnixDomainSocketAddress unix
        ? new DomainSocketAddress(unix.getPath().toString())
        : address;
  }
}
