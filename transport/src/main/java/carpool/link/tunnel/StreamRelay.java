package carpool.link.tunnel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Writes what one HTTP/2 stream reads to another on the same I/O thread, and reads no faster than
 * that one takes it. When the first has closed, it closes the other after the last write.
 */
final class StreamRelay extends ChannelInboundHandlerAdapter {
  /** What was read before the other stream was open. */
  private final Queue<Http2StreamFrame> early = new ArrayDeque<>();

  private Channel source;
  private Channel sink;
  private ChannelFuture lastWrite;
  private boolean hasEnded;

  void into(Channel stream) {
    sink = stream;
    lastWrite = stream.newSucceededFuture();
    if (hasEnded) {
      sink.close();
    }
    while (!early.isEmpty()) {
      write(early.remove());
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    source = context.channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    // A frame belongs to its stream, so the other stream needs a new one.
    if (frame instanceof Http2HeadersFrame headers) {
      relay(new DefaultHttp2HeadersFrame(headers.headers(), headers.isEndStream()));
    } else if (frame instanceof Http2DataFrame data) {
      relay(new DefaultHttp2DataFrame(data.content(), data.isEndStream()));
    } else {
      ReferenceCountUtil.release(frame);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    hasEnded = true;
    early.forEach(ReferenceCountUtil::release);
    early.clear();
    if (sink != null) {
      lastWrite.addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void relay(Http2StreamFrame frame) {
    source.config().setAutoRead(false);
    early.add(frame);
    while (sink != null && !early.isEmpty()) {
      write(early.remove());
    }
  }

  private void write(Http2StreamFrame frame) {
    lastWrite = sink.writeAndFlush(frame);
    // As a task, or a long backlog of frames would be read by recursion.
    lastWrite.addListener(
        written -> source.eventLoop().execute(() -> source.config().setAutoRead(true)));
  }
}
