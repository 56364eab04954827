package carpool.link.tunnel;

import carpool.link.PoolSecret;
import carpool.link.Sockets;
import carpool.link.Tls;
import carpool.link.security.PendingConnections;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Promise;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lets local gRPC clients, which do not have the pool's secret, reach a server behind a {@link
 * Tunnel#exit}. Each call must show this entrance's token. The token is random and is known to
 * nothing else, so it opens only this entrance, and only until that is closed.
 */
public final class GrpcEntrance implements Closeable {
  /** The header that carries the token. */
  public static final String TOKEN_HEADER = "carpool_token";

  private static final int TOKEN_BYTES = 32;
  private static final int STREAM_WINDOW_BYTES = 1 << 20;

  /** So large that streams which nobody reads cannot stall the others on their connection. */
  private static final int CONNECTION_WINDOW_BYTES = 1 << 30;

  private static final int MAX_REQUEST_HEADER_BYTES = 16 << 10;
  private static final int MAX_RESPONSE_HEADER_BYTES = 1 << 20;
  private static final String UNAUTHENTICATED = "16";

  private final ChannelGroup channels = new DefaultChannelGroup(Sockets.LOOPS.next(), true);
  private final ChannelGroup relayed = new DefaultChannelGroup(Sockets.LOOPS.next());
  private final PendingConnections pending =
      new PendingConnections(PendingConnections.MAX_CHANNELS);
  private final String token;
  private final SocketAddress address;
  private final SslContext tls;
  private final Supplier<SocketAddress> exit;

  /**
   * @param listen a TCP address or a Unix socket
   * @param exit asked for each connection, and must not block
   */
  public GrpcEntrance(PoolSecret secret, SocketAddress listen, Supplier<SocketAddress> exit)
      throws IOException {
    byte[] random = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(random);
    token = HexFormat.of().formatHex(random);
    tls = Tls.forClient(secret);
    this.exit = exit;
    Channel listener =
        Tunnel.bind(new ServerBootstrap().childHandler(initializer(this::serve)), listen);
    channels.add(listener);
    address = listener.localAddress();
  }

  /** With the port that the kernel chose, if 0 was asked for. */
  public SocketAddress address() {
    return address;
  }

  public String token() {
    return token;
  }

  /** Ends the connections that lead to an exit now. One to a paused machine would never end. */
  public void hangUp() {
    relayed.close();
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  private void serve(Channel caller) {
    channels.add(caller);
    Client client = new Client(caller);
    caller
        .pipeline()
        .addLast(
            codec(Http2FrameCodecBuilder.forServer(), MAX_REQUEST_HEADER_BYTES),
            new Http2MultiplexHandler(
                initializer(stream -> stream.pipeline().addLast(new TokenCheck(client)))),
            new CloseOnError());
  }

  private boolean isToken(CharSequence shown) {
    return shown != null
        && MessageDigest.isEqual(
            token.getBytes(StandardCharsets.UTF_8),
            shown.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** One client's connection, and ours to the exit on its behalf. They share an I/O thread. */
  private final class Client {
    private final Channel caller;
    private final PendingConnections.Ticket ticket;
    private Promise<Channel> server;

    Client(Channel caller) {
      this.caller = caller;
      ticket = pending.add(caller);
    }

    /** Nothing is dialled until a call has shown the token. */
    void openStream(StreamRelay fromServer, Consumer<Channel> onOpen) {
      if (server == null) {
        ticket.release();
        relayed.add(caller);
        caller.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
        server = caller.eventLoop().newPromise();
        dial();
      }
      server.addListener(
          ready -> {
            var stream =
                new Http2StreamChannelBootstrap(server.getNow()).handler(fromServer).open();
            stream.addListener(
                opened -> {
                  if (opened.isSuccess()) {
                    onOpen.accept(stream.getNow());
                  } else {
                    caller.close();
                  }
                });
          });
    }

    private void dial() {
      SocketAddress to = exit.get();
      ChannelFuture dialled =
          Tunnel.bootstrap(to)
              .group(caller.eventLoop())
              .handler(initializer(this::call))
              .connect(to);
      dialled.channel().closeFuture().addListener(closed -> caller.close());
      caller.closeFuture().addListener(closed -> dialled.channel().close());
    }

    private void call(Channel callee) {
      callee
          .pipeline()
          .addLast(
              tls.newHandler(Sockets.BUFFERS),
              codec(Http2FrameCodecBuilder.forClient(), MAX_RESPONSE_HEADER_BYTES),
              new Http2MultiplexHandler(initializer(Channel::close)),
              new CloseOnError() {
                /** The codec has now sent its preface, which must come before any stream. */
                @Override
                public void channelActive(ChannelHandlerContext context) {
                  callee.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
                  server.setSuccess(callee);
                }
              });
    }
  }

  /** Looks at a stream's first frame, and then either relays the stream or refuses it. */
  private final class TokenCheck extends ChannelInboundHandlerAdapter {
    private final Client client;

    TokenCheck(Client client) {
      this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      if (frame instanceof Http2HeadersFrame first
          && isToken(first.headers().getAndRemove(TOKEN_HEADER))) {
        StreamRelay fromClient = new StreamRelay();
        StreamRelay fromServer = new StreamRelay();
        fromServer.into(context.channel());
        context.pipeline().replace(this, null, fromClient);
        context.pipeline().fireChannelRead(frame);
        client.openStream(fromServer, fromClient::into);
      } else {
        ReferenceCountUtil.release(frame);
        refuse(context);
      }
    }

    private void refuse(ChannelHandlerContext context) {
      if (!client.caller.isWritable()) {
        client.caller.close(); // It does not read its refusals, which would pile up here.
        return;
      }
      Http2Headers refusal =
          new DefaultHttp2Headers()
              .status("200")
              .set("content-type", "application/grpc")
              .set("grpc-status", UNAUTHENTICATED)
              .set("grpc-message", "Use the whole address that this `carpool connect` printed");
      context.write(new DefaultHttp2HeadersFrame(refusal, true));
      context.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.NO_ERROR));
    }
  }

  private static class CloseOnError extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private static Http2FrameCodec codec(Http2FrameCodecBuilder builder, int maxHeaderBytes) {
    return builder
        .initialSettings(
            new Http2Settings()
                .initialWindowSize(STREAM_WINDOW_BYTES)
                .maxHeaderListSize(maxHeaderBytes))
        .encoderIgnoreMaxHeaderListSize(true)
        // A client that cancels many calls is only doing its work.
        .decoderEnforceMaxRstFramesPerWindow(0, 0)
        .encoderEnforceMaxRstFramesPerWindow(0, 0)
        .gracefulShutdownTimeoutMillis(0)
        .build();
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
