package carpool.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of one connection. Pings are answered here, however busy the handler is. */
final class Responder extends SimpleChannelInboundHandler<Message> {
  private static final Logger LOG = LoggerFactory.getLogger(Responder.class);

  private final CallHandler handler;
  private final Executor handlerThreads;
  private final MessageEncoder encoder;

  Responder(CallHandler handler, Executor handlerThreads, MessageEncoder encoder) {
    this.handler = handler;
    this.handlerThreads = handlerThreads;
    this.encoder = encoder;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message message) {
    switch (message.kind()) {
      case PING -> encoder.send(Message.PONG);
      case REQUEST -> answer(context, message.call(), message.body());
      default -> throw new MalformedException("a server was sent a " + message.kind());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void answer(ChannelHandlerContext context, int call, byte[] request) {
    CompletableFuture.supplyAsync(() -> handler.handle(request), handlerThreads)
        .thenCompose(Function.identity())
        .thenApply(body -> toAnswer(call, body))
        .exceptionally(failure -> Message.refusal(call, toRefusal(failure)))
        .thenAcceptAsync(encoder::send, context.executor());
  }

  private static Message toAnswer(int call, byte[] body) {
    if (body.length > Calls.MAX_MESSAGE_BYTES) {
      throw new IllegalStateException("an answer of " + body.length + " bytes is too long");
    }
    return new Message(Message.Kind.ANSWER, call, body);
  }

  private static RefusedException toRefusal(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return toRefusal(failure.getCause());
    }
    if (failure instanceof RefusedException refusal) {
      return refusal;
    }
    LOG.warn("A call's handler failed", failure);
    return new RefusedException(RefusedException.UNEXPECTED, failure.toString());
  }
}
