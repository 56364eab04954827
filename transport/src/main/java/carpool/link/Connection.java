package carpool.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The calling end of one connection, which carries any number of calls at once. Once it has failed
 * it stays failed. All its state belongs to one I/O thread.
 */
final class Connection extends SimpleChannelInboundHandler<Message> {
  private record Call(
      int requestBytes, Meter meter, Runnable onEnd, CompletableFuture<byte[]> result) {}

  private final EventLoop loop = Sockets.LOOPS.next();
  private final Channel channel;
  private final String peer;
  private final Map<Integer, Call> outstanding = new HashMap<>();
  private final MessageEncoder encoder = new MessageEncoder();
  private final Watchdog watchdog =
      new Watchdog(
          () -> !outstanding.isEmpty(),
          () -> encoder.send(Message.PING),
          () -> fail("it has been silent for 4 s", null));
  private int nextCall;
  private int segmentBytes;
  private volatile UnreachableException failure;

  private Connection(Channel channel, String peer) {
    this.channel = channel;
    this.peer = peer;
  }

  /**
   * Starts to connect. Calls may be made at once.
   *
   * @param local null for any
   * @param security what goes between the socket and the messages
   */
  static Connection open(
      Channel channel,
      String peer,
      SocketAddress remote,
      SocketAddress local,
      ChannelHandler... security) {
    Connection connection = new Connection(channel, peer);
    Sockets.configure(channel);
    channel.pipeline().addLast(connection.watchdog).addLast(security);
    channel.pipeline().addLast(new MessageDecoder(), connection.encoder, connection);
    connection.loop.execute(() -> connection.connect(remote, local));
    return connection;
  }

  /**
   * As {@link Calls#call}.
   *
   * @param onEnd runs once the call no longer needs the connection, even if its caller has given up
   */
  CompletableFuture<byte[]> call(byte[] request, Meter meter, Runnable onEnd) {
    if (request.length > Calls.MAX_MESSAGE_BYTES) {
      onEnd.run();
      return CompletableFuture.failedFuture(
          new RefusedException(
              RefusedException.UNEXPECTED,
              "a request of " + request.length + " bytes is too long"));
    }
    Call call = new Call(request.length, meter, onEnd, new CompletableFuture<>());
    loop.execute(() -> start(call, request));
    return call.result;
  }

  boolean hasFailed() {
    return failure != null;
  }

  void close() {
    loop.execute(() -> fail("this end was closed", null));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message message) {
    if (message.kind() == Message.Kind.PONG) {
      return;
    }
    RefusedException refusal =
        switch (message.kind()) {
          case ANSWER -> null;
          case REFUSAL -> message.toRefusal();
          default -> throw new MalformedException("a caller was sent a " + message.kind());
        };
    Call call = outstanding.remove(message.call());
    if (call == null) {
      throw new MalformedException("an answer belongs to no call");
    }
    meter(call, message.body().length);
    if (refusal == null) {
      end(call, () -> call.result.complete(message.body()));
    } else {
      fail(call, refusal);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("the connection was closed", null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause.getMessage(), cause);
  }

  private void connect(SocketAddress remote, SocketAddress local) {
    ChannelFuture registered = loop.register(channel);
    (registered.isSuccess() ? channel.connect(remote, local) : registered)
        .addListener(
            done -> {
              if (!done.isSuccess()) {
                fail(done.cause().getMessage(), done.cause());
              }
            });
  }

  private void start(Call call, byte[] request) {
    if (hasFailed()) {
      fail(call, failure);
      return;
    }
    outstanding.put(nextCall, call);
    encoder.send(new Message(Message.Kind.REQUEST, nextCall++, request));
    watchdog.watch();
  }

  /** Only TCP crosses the link. A connection's first answer pays for its handshake. */
  private void meter(Call call, int answerBytes) {
    if (channel instanceof EpollSocketChannel tcp) {
      if (segmentBytes == 0) {
        segmentBytes = (int) tcp.tcpInfo().advmss();
        call.meter.add(WireCost.HANDSHAKE_BYTES);
      }
      call.meter.add(
          WireCost.ofMessage(call.requestBytes, segmentBytes)
              + WireCost.ofMessage(answerBytes, segmentBytes));
    }
  }

  private void fail(String reason, Throwable cause) {
    if (!hasFailed()) {
      failure = new UnreachableException("cannot reach " + peer + ": " + reason, cause);
      outstanding.values().forEach(call -> fail(call, failure));
      outstanding.clear();
      channel.close();
    }
  }

  private static void fail(Call call, RuntimeException cause) {
    end(call, () -> call.result.completeExceptionally(cause));
  }

  private static void end(Call call, Runnable completion) {
    Threads.COMPLETIONS.execute(
        () -> {
          call.onEnd.run();
          completion.run();
        });
  }
}
