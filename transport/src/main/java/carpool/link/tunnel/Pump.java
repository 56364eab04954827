package carpool.link.tunnel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/** Writes what one connection reads to another, and reads no faster than that one takes it. */
final class Pump extends ChannelInboundHandlerAdapter {
  /** What was read before there was anywhere to put it: one read's worth at most. */
  private final Queue<Object> early = new ArrayDeque<>();

  private Channel sink;

  void into(Channel channel) {
    sink = channel;
    while (!early.isEmpty()) {
      sink.writeAndFlush(early.remove());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (sink == null) {
      early.add(bytes);
      return;
    }
    var source = context.channel().config();
    source.setAutoRead(false);
    sink.writeAndFlush(bytes).addListener(written -> source.setAutoRead(true));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    early.forEach(ReferenceCountUtil::release);
    early.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
