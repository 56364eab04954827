package carpool.dashboard;

import carpool.link.security.PendingConnections;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Speaks HTTP for {@link Routes}, on threads of its own, so that it can't hold up its daemon. */
final class WebServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);
  private static final int THREADS = 6;
  private static final int MAX_SIGNED_IN = 200;
  private static final int MAX_PENDING = 256;
  private static final int IDLE_SECONDS = 20;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("dashboard-io", true), EpollIoHandler.newFactory());
  private final ExecutorService threads =
      Executors.newFixedThreadPool(THREADS, new DefaultThreadFactory("dashboard", true));
  private final PendingConnections pending = new PendingConnections(MAX_PENDING);
  private final ChannelGroup signedIn = new DefaultChannelGroup(loop.next());
  private final Routes routes;
  private final LocalViewers viewers;

  WebServer(Routes routes, LocalViewers viewers) {
    this.routes = routes;
    this.viewers = viewers;
  }

  /**
   * Listens on a TCP address or a {@link DomainSocketAddress}, and returns where.
   *
   * @param tls null for plain HTTP
   */
  SocketAddress listen(SocketAddress address, SslContext tls) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(
                address instanceof DomainSocketAddress
                    ? EpollServerDomainSocketChannel.class
                    : EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serve(channel, tls);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException("cannot listen on " + address, bound.cause());
    }
    return bound.channel().localAddress();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void serve(Channel channel, SslContext tls) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_SECONDS),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new HttpContentCompressor(),
            new Conversation(pending.add(channel), tls != null));
  }

  private static FullHttpResponse respond(Reply reply) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_LENGTH, reply.body().length)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.X_FRAME_OPTIONS, "DENY")
        .set("x-content-type-options", "nosniff");
    reply.headers().forEach(response.headers()::set);
    return response;
  }

  private Reply answer(HttpRequest request) {
    try {
      return routes.answer(request);
    } catch (IllegalArgumentException e) {
      return Reply.text(400, "That is not a valid address.");
    } catch (RuntimeException e) {
      LOG.warn("The dashboard failed to answer", e);
      return Reply.text(503, "The pool cannot be seen from here just now.");
    }
  }

  /** One request at a time, which bounds what a stranger can queue. Bodies are dropped unread. */
  private final class Conversation extends SimpleChannelInboundHandler<HttpObject> {
    private final PendingConnections.Ticket ticket;
    private boolean mayUseToken;
    private boolean isAnswering;

    Conversation(PendingConnections.Ticket ticket, boolean hasTls) {
      this.ticket = ticket;
      this.mayUseToken = hasTls;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message.decoderResult().isFailure() || message instanceof HttpRequest && isAnswering) {
        context.close();
      } else if (message instanceof HttpRequest request) {
        isAnswering = true;
        boolean hasToken = routes.hasToken(request);
        if (hasToken && !mayUseToken(context.channel())) {
          context
              .writeAndFlush(respond(Reply.text(403, LocalViewers.REFUSAL)))
              .addListener(ChannelFutureListener.CLOSE);
          return;
        }
        if (hasToken && ticket.release()) {
          signedIn.add(context.channel());
          if (signedIn.size() > MAX_SIGNED_IN) {
            context.close();
            return;
          }
        }
        // A refusal is made at once, so that strangers take no thread from those who signed in.
        CompletableFuture.supplyAsync(
                () -> respond(answer(request)), hasToken ? threads : Runnable::run)
            .thenAcceptAsync(
                response ->
                    context.writeAndFlush(response).addListener(sent -> isAnswering = false),
                context.executor());
      }
    }

    /** Only the pool's user can open its Unix socket. */
    private boolean mayUseToken(Channel channel) {
      mayUseToken =
          mayUseToken
              || !(channel.remoteAddress() instanceof InetSocketAddress peer)
              || viewers.made(peer, (InetSocketAddress) channel.localAddress());
      return mayUseToken;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
