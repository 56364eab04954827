package carpool.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;

/** Calls across the link, to the {@link CallServer#tcp} of any node. */
public final class TcpCalls implements Calls, Closeable {
  /** A pod of up to so many nodes keeps a connection between every two. */
  public static final int MAX_MESHED_NODES = 48;

  private static final Connections.Limits BETWEEN_NODES =
      new Connections.Limits(MAX_MESHED_NODES, 20_000);

  private final SslContext tls;
  private final InetSocketAddress local;
  private final IntFunction<InetSocketAddress> nodes;
  private final Connections connections;
  private final LongAdder receivedBytes = new LongAdder();
  private final Map<Integer, Long> heardAtNanos = new ConcurrentHashMap<>();

  /**
   * For a process that calls all nodes again and again, such as a driver, or that soon ends. It
   * keeps its connections open.
   *
   * @param bindOrNull the address to call from, which on a shared host tells the nodes apart
   */
  public TcpCalls(PoolSecret secret, InetAddress bindOrNull, IntFunction<InetSocketAddress> nodes) {
    this(secret, bindOrNull, nodes, Connections.Limits.NONE);
  }

  TcpCalls(
      PoolSecret secret,
      InetAddress bindOrNull,
      IntFunction<InetSocketAddress> nodes,
      Connections.Limits limits) {
    Epoll.ensureAvailability(); // Loads the native library, which making a channel does not.
    try {
      this.tls = Tls.forClient(secret);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    this.local = bindOrNull == null ? null : new InetSocketAddress(bindOrNull, 0);
    this.nodes = nodes;
    connections = new Connections(this::connect, limits);
  }

  /**
   * For a node's daemon. It closes idle connections, so that the nodes of a wide pod never form a
   * full mesh: 600 of them would have 360,000.
   */
  public static TcpCalls forDaemon(
      PoolSecret secret, InetAddress bind, IntFunction<InetSocketAddress> nodes) {
    return new TcpCalls(secret, bind, nodes, BETWEEN_NODES);
  }

  @Override
  public CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
    return connections.call(node, request, meter);
  }

  @Override
  public long receivedBytes() {
    return receivedBytes.sum();
  }

  @Override
  public long silentMillis(int node) {
    Long atNanos = heardAtNanos.get(node);
    return atNanos == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - atNanos);
  }

  @Override
  public void close() {
    connections.close();
  }

  private Connection connect(int node) {
    InetSocketAddress remote = nodes.apply(node);
    EpollSocketChannel channel = new EpollSocketChannel();
    SslHandler security = tls.newHandler(Sockets.BUFFERS);
    // The watchdog bounds the handshake, and does not count this process's own pauses.
    security.setHandshakeTimeoutMillis(0);
    return Connection.open(
        channel, "node " + node + " at " + remote, remote, local, new Arrivals(node), security);
  }

  private final class Arrivals extends ChannelInboundHandlerAdapter {
    private final int node;

    Arrivals(int node) {
      this.node = node;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      receivedBytes.add(((ByteBuf) bytes).readableBytes());
      heardAtNanos.put(node, System.nanoTime());
      context.fireChannelRead(bytes);
    }
  }
}
