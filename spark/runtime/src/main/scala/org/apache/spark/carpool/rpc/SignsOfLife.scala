package org.apache.spark.carpool.rpc

import io.netty.channel.{ChannelHandlerContext, ChannelInboundHandlerAdapter}
import org.apache.spark.network.server.TransportChannelHandler

/**
 * Has a client of Spark's count any byte that arrives as an answer. By itself it drops a connection
 * on which no whole message has come within the timeout. Ours is short, so that a paused executor
 * is soon given up, and on a congested link a broadcast's piece takes longer than that.
 */
private final class SignsOfLife extends ChannelInboundHandlerAdapter {
  override def channelRead(context: ChannelHandlerContext, bytes: Any): Unit = {
    Option(context.pipeline.get(classOf[TransportChannelHandler]))
      .foreach(_.getResponseHandler.updateTimeOfLastRequest())
    context.fireChannelRead(bytes)
  }
}
