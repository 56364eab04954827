package carpool.link;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;

/** The I/O threads and buffers that all calls of a process share, so that a daemon stays small. */
public final class Sockets {
  private static final int IO_THREADS = 2;

  /** On a lossy link, a lost ping is sent again every 200 ms at first, not ever more seldom. */
  private static final ChannelOption<Integer> THIN_LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", 6, 16);

  /** Daemon threads that last as long as the process. */
  public static final EventLoopGroup LOOPS =
      new MultiThreadIoEventLoopGroup(
          IO_THREADS, new DefaultThreadFactory(Threads.IO, true), EpollIoHandler.newFactory());

  /** One arena for each I/O thread, growing by 1 MiB (8 KiB x 2^7) at a time. */
  public static final ByteBufAllocator BUFFERS =
      new PooledByteBufAllocator(true, 0, IO_THREADS, 8192, 7, 64, 16, false);

  private Sockets() {}

  public static void configure(Channel channel) {
    channel.config().setAllocator(BUFFERS);
    if (channel instanceof SocketChannel) {
      // A small message cannot overtake bytes that the kernel has taken, so let it take few.
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) Message.SLICE_BYTES);
      channel.config().setOption(THIN_LINEAR_TIMEOUTS, 1);
      // Only to free, in the end, the connections of hosts that vanished.
      channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    }
  }
}
