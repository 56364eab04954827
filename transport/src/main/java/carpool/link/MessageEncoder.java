package carpool.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Writes {@link Message}s only as fast as the socket drains, so that short ones can overtake long
 * ones. Across the link, long ones also wait for their {@link SendWindow}. Messages queued at about
 * the same time share packets. Used only on the channel's I/O thread.
 */
public final class MessageEncoder extends ChannelInboundHandlerAdapter {
  /** The kernel does not say when bytes are acknowledged, so a full window is asked again. */
  private static final long FULL_WINDOW_MILLIS = 10;

  private final SendWindow window = new SendWindow();
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private final Queue<Message> shortMessages = new ArrayDeque<>();
  private final Queue<Message> longMessages = new ArrayDeque<>();
  private ChannelHandlerContext context;
  private int sentBytesOfLong;
  private boolean writeScheduled;
  private boolean isWindowFull;

  /** May be called before the channel connects. What is queued when it closes is dropped. */
  public void send(Message message) {
    (message.body().length <= Message.SLICE_BYTES ? shortMessages : longMessages).add(message);
    scheduleWrite();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelActive(ChannelHandlerContext unused) {
    scheduleWrite();
    context.fireChannelActive();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext unused) {
    scheduleWrite();
    context.fireChannelWritabilityChanged();
  }

  private void scheduleWrite() {
    if (!writeScheduled && canWrite()) {
      writeScheduled = true;
      context.executor().execute(this::write);
    }
  }

  private boolean canWrite() {
    return context.channel().isActive()
        && context.channel().isWritable()
        && (!shortMessages.isEmpty() || !longMessages.isEmpty() && !isWindowFull);
  }

  private boolean admitsSlice() {
    if (!isWindowFull && context.channel() instanceof EpollSocketChannel tcp) {
      tcp.tcpInfo(tcpInfo);
      isWindowFull = !window.admitsSlice(tcpInfo.unacked() * tcpInfo.sndMss(), tcpInfo.rtt());
      if (isWindowFull) {
        context.executor().schedule(this::askAgain, FULL_WINDOW_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
    return !isWindowFull;
  }

  private void askAgain() {
    isWindowFull = false;
    scheduleWrite();
  }

  /** One turn: about a slice of each kind, so that neither starves the other. */
  private void write() {
    if (canWrite()) {
      ByteBuf out = context.alloc().ioBuffer();
      while (!shortMessages.isEmpty() && out.readableBytes() < Message.SLICE_BYTES) {
        writeSlice(shortMessages.remove(), 0, out);
      }
      if (!longMessages.isEmpty() && admitsSlice()) {
        sentBytesOfLong += writeSlice(longMessages.element(), sentBytesOfLong, out);
        if (sentBytesOfLong == longMessages.element().body().length) {
          longMessages.remove();
          sentBytesOfLong = 0;
        }
      }
      if (out.isReadable()) {
        context.writeAndFlush(out, context.voidPromise());
      } else {
        out.release();
      }
    }
    writeScheduled = false;
    scheduleWrite();
  }

  private static int writeSlice(Message message, int offset, ByteBuf out) {
    if (offset == 0) {
      out.writeByte(message.kind().ordinal());
      out.writeInt(message.call()).writeInt(message.body().length);
    } else {
      out.writeByte(Message.NEXT_SLICE);
    }
    int sliceBytes = Math.min(message.body().length - offset, Message.SLICE_BYTES);
    out.writeBytes(message.body(), offset, sliceBytes);
    return sliceBytes;
  }
}
