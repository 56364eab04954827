package carpool.link.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/**
 * Keeps a mutual TLS server's connections among its {@link PendingConnections} until they have
 * finished their handshake. Give it to {@code ServerBootstrap.handler}.
 */
@ChannelHandler.Sharable
public final class TlsHandshakeLimit extends ChannelInboundHandlerAdapter {
  private final PendingConnections pending =
      new PendingConnections(PendingConnections.MAX_CHANNELS);

  /** What a listening channel reads are the connections that it has accepted. */
  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    ((Channel) accepted).pipeline().addFirst(new AwaitHandshake());
    listener.fireChannelRead(accepted);
  }

  private final class AwaitHandshake extends ChannelInboundHandlerAdapter {
    /** By now the server has added its own handlers. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
      PendingConnections.Ticket ticket = pending.add(context.channel());
      SslHandler tls = context.pipeline().get(SslHandler.class);
      tls.handshakeFuture()
          .addListener(
              handshake -> {
                if (handshake.isSuccess()) {
                  ticket.release();
                }
              });
      context.pipeline().remove(this);
      context.fireChannelActive();
    }
  }
}
