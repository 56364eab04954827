package org.apache.spark.carpool.rpc

import io.netty.handler.codec.ByteToMessageDecoder
import java.util.{List => JList}

import scala.util.Try
import scala.util.control.NonFatal

import carpool.link.security.PendingConnections
import io.netty.buffer.{ByteBuf, Unpooled}
import io.netty.channel.socket.nio.NioSocketChannel
import io.netty.channel.{
  ChannelDuplexHandler,
  ChannelHandler,
  ChannelHandlerContext,
  ChannelPromise
}
import io.netty.handler.logging.LoggingHandler
import io.netty.util.ReferenceCountUtil
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.network.protocol.Message
import org.apache.spark.network.server._
import org.apache.spark.network.TransportContext
import org.apache.spark.network.util.{MapConfigProvider, NettyLogger, TransportConf}
import org.apache.spark.SPARK_VERSION

/**
 * Makes every connection of Spark's in this JVM accept nothing but the authentication handshake until
 * its peer has authenticated. Spark's servers check only some kinds of message, and buffer a frame of
 * any size before they do. Its clients check nothing, though a stranger may listen on a dead node's port.
 *
 * Spark's plug-ins start after its first port is open, so they are too late. But Spark puts one
 * shared logging handler at the head of every connection's pipeline, and the guard takes that place.
 * It is therefore in force for all servers and clients, from their first connection.
 */
object TransportGuard {
  private val pending = new PendingConnections(PendingConnections.MAX_CHANNELS)

  /** Call this before Spark starts. It throws if this version of Spark cannot be guarded. */
  def install(): Unit = installed

  private lazy val installed: Unit =
    try {
      val logger = FieldUtils
        .readStaticField(classOf[TransportContext], "nettyLogger", true)
        .asInstanceOf[NettyLogger]
      val hook = new Hook(Option(logger.getLoggingHandler))
      FieldUtils.writeField(logger, "loggingHandler", hook, true)
      requireInPipelines(hook)
    } catch {
      case e @ (NonFatal(_) | _: LinkageError) =>
        throw new IllegalStateException(
          s"Carpool cannot guard the ports of Spark $SPARK_VERSION, so it does not start it",
          e
        )
    }

  /** Has Spark build a pipeline for a channel that is never connected, and looks at the result. */
  private def requireInPipelines(hook: Hook): Unit = {
    val conf = new TransportConf("rpc", MapConfigProvider.EMPTY)
    val channel = new NioSocketChannel
    try {
      val handler =
        new TransportContext(conf, new NoOpRpcHandler).initializePipeline(channel, false)
      require(channel.pipeline.first eq hook, "the guard is not first in a pipeline")
      require(rpcHandlerOf(handler).isInstanceOf[NoOpRpcHandler], "the RPC handler is not found")
    } finally channel.unsafe.closeForcibly()
  }

  private def rpcHandlerOf(handler: TransportChannelHandler): AnyRef =
    FieldUtils.readField(handler.getRequestHandler, "rpcHandler", true)

  /** Leaves a [[ChallengeOnly]] in each accepted connection, and an [[AnswerOnly]] in the others. */
  private final class Hook(sparks: Option[LoggingHandler]) extends LoggingHandler {
    override def handlerAdded(context: ChannelHandlerContext): Unit = {
      val pipeline = context.pipeline
      val guard =
        if (context.channel.parent == null) new AnswerOnly
        else new ChallengeOnly(pending.add(context.channel))
      pipeline.addAfter(context.name, null, guard)
      sparks.foreach(pipeline.addAfter(context.name, null, _))
      pipeline.remove(this)
    }
  }

  private val MaxHandshakeBytes = 4096

  /** A frame starts with its length, which includes these bytes. */
  private val LengthBytes = 8

  /**
   * Whether a whole frame is of that kind, and its body a step of the handshake: a tag, and three fields that
   * fill the rest. So Spark never parses a length that the frame does not bear out.
   */
  private def isHandshake(frame: ByteBuf, kind: Message.Type): Boolean = {
    def skipField() = frame.skipBytes(frame.readInt())
    Try {
      val isRpc = frame.skipBytes(LengthBytes).readByte() == kind.id
      val (requestIdBytes, bodyLengthBytes, tagBytes) = (8, 4, 1)
      frame.skipBytes(requestIdBytes + bodyLengthBytes + tagBytes)
      (1 to 3).foreach(_ => skipField())
      isRpc && !frame.isReadable
    }.getOrElse(false)
  }

  /**
   * Collects one small frame of the handshake. Anything else closes the connection unanswered.
   *
   * @param kind of the message that this end awaits
   */
  private abstract class HandshakeOnly(kind: Message.Type) extends ChannelDuplexHandler {
    private val frame = Unpooled.buffer(0, MaxHandshakeBytes)

    /** Passes the frame on to Spark. Returns false if the connection must be closed. */
    protected def deliver(context: ChannelHandlerContext, frame: ByteBuf): Boolean

    override def channelRead(context: ChannelHandlerContext, message: Any): Unit =
      try
        if (!context.channel.isOpen || !accept(context, message.asInstanceOf[ByteBuf]))
          context.close()
      finally ReferenceCountUtil.release(message)

    private def accept(context: ChannelHandlerContext, bytes: ByteBuf): Boolean =
      bytes.readableBytes <= frame.maxWritableBytes && {
        frame.writeBytes(bytes)
        frame.readableBytes < LengthBytes || {
          val length = frame.getLong(0)
          if (frame.readableBytes < length) length <= MaxHandshakeBytes
          else {
            // A member waits for the other's next step. Bytes that follow would bypass the cipher.
            frame.readableBytes == length && isHandshake(frame.duplicate(), kind) &&
            deliver(context, frame.retainedDuplicate())
          }
        }
      }
  }

  /** Passes on one RPC request, and only to a server that will take it as the handshake. */
  private final class ChallengeOnly(ticket: PendingConnections.Ticket)
      extends HandshakeOnly(Message.Type.RpcRequest) {
    private var isEncrypted = false

    override def channelRead(context: ChannelHandlerContext, message: Any): Unit =
      if (isEncrypted) {
        // Spark's cipher is now ahead of this handler, so these bytes prove that the peer has the
        // key. The handshake alone does not, because someone who overheard it could repeat it.
        ticket.release()
        context.pipeline.remove(this)
        context.fireChannelRead(message)
      } else super.channelRead(context, message)

    override protected def deliver(context: ChannelHandlerContext, frame: ByteBuf): Boolean =
      rpcHandlerOf(context.pipeline.get(classOf[TransportChannelHandler])) match {
        case server: AbstractAuthRpcHandler =>
          val first = context.pipeline.first
          context.fireChannelRead(frame)
          isEncrypted = server.isAuthenticated && (context.pipeline.first ne first)
          if (isEncrypted) context.pipeline.addFirst(new FirstCiphertext)
          isEncrypted
        case _ => false
      }
  }

  /**
   * Passes on the answer to a client's challenge, and then nothing until the client next writes.
   *
   * Another thread checks that answer and adds the cipher, which a read may pass by while it is being
   * added. The client's next write comes after all that, and a member sends nothing before it.
   */
  private final class AnswerOnly extends HandshakeOnly(Message.Type.RpcResponse) {
    private var firstWhenAnswered = Option.empty[ChannelHandler]

    override protected def deliver(context: ChannelHandlerContext, frame: ByteBuf): Boolean =
      firstWhenAnswered.isEmpty && {
        firstWhenAnswered = Some(context.pipeline.first)
        context.fireChannelRead(frame)
        true
      }

    override def write(context: ChannelHandlerContext, message: Any, done: ChannelPromise): Unit = {
      context.write(message, done)
      if (firstWhenAnswered.exists(_ ne context.pipeline.first)) {
        context.pipeline.addFirst(new FirstCiphertext)
        context.pipeline.addFirst(new SignsOfLife)
        context.pipeline.remove(this)
      }
    }
  }

  /**
   * Checks the length that the first encrypted message claims, which Spark's cipher acts on before
   * it has verified anything. With a sane length, a peer without the key fails within one segment.
   */
  private final class FirstCiphertext extends ByteToMessageDecoder {

    /** That length, the cipher's header and one tag. */
    private val EmptyMessageBytes = LengthBytes + 24 + 16

    override def decode(context: ChannelHandlerContext, in: ByteBuf, out: JList[AnyRef]): Unit =
      if (in.readableBytes >= LengthBytes) {
        val length = in.getLong(in.readerIndex)
        // A decoder that is removed passes on what it holds.
        if (length > EmptyMessageBytes && length.isValidInt) context.pipeline.remove(this)
        else {
          in.skipBytes(in.readableBytes)
          context.close()
        }
      }
  }
}
