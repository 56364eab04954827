package carpool.spark.sim

import java.util.concurrent.{CompletableFuture, CompletionException}

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.link.{Calls, Frames, Meter, Transmission, UnreachableException}
import carpool.shuffle.protocol.Messages

/** A model of the link, which keeps the contracts of [[Calls]] and [[Frames]] and no more. */
private final class Network(events: Events, nodes: Int => SimulatedNode) {
  import Network._

  var cutOff = Set.empty[Int]
  var frameLoss = 0.0

  def connects(one: Int, other: Int): Boolean = one == other || !cutOff(one) && !cutOff(other)

  /** Has `server` run the handler at most once, and tells the client what came of it. */
  def ask[T](client: Process, server: Process)(
      handler: => CompletableFuture[T]
  ): CompletableFuture[T] = {
    val result = new CompletableFuture[T]
    def carry(from: Process, to: Process)(arrival: => Unit): Unit =
      if (connects(from.node, to.node)) to.schedule(latencyMillis(), () => arrival)
      else if (!result.isDone) from.schedule(ProbeMillis, () => carry(from, to)(arrival))
    def probe(silences: Int): Unit = if (!result.isDone) {
      val isConnected = connects(client.node, server.node)
      if (isConnected && !server.isAlive || silences == MaxSilences)
        result.completeExceptionally(new UnreachableException(s"node ${server.node} is silent"))
      else {
        val next = if (isConnected && server.isRunning) 0 else silences + 1
        client.schedule(ProbeMillis, () => probe(next))
      }
    }
    carry(client, server)(handler.whenComplete { (value, failure) =>
      carry(server, client)(failure match {
        case null => result.complete(value)
        case wrapped: CompletionException => result.completeExceptionally(wrapped.getCause)
        case _ => result.completeExceptionally(failure)
      })
    })
    client.schedule(1, () => probe(0))
    result
  }

  def callsOf(client: Process): Calls = (node, request, _) => {
    events.note(s"${client.node} asks $node: ${Messages.decode(request).getBodyCase}")
    ask(client, nodes(node).process)(nodes(node).handle(request))
  }

  def framesOf(sender: Process): Frames = new Frames {
    override def maxPayloadBytes(): Int = FrameBytes

    override def send(frames: Transmission, meter: Meter): CompletableFuture[Void] = {
      val sent = new CompletableFuture[Void]
      def sendFrom(index: Int): Unit =
        Option.when(index < frames.frameCount)(Try(frames.frame(index)).toOption).flatten match {
          case None => sent.complete(null)
          case Some(payload) =>
            frames.receivers.asScala.foreach(deliver(sender.node, _, payload))
            sender.schedule(1, () => sendFrom(index + 1))
        }
      sender.schedule(latencyMillis(), () => sendFrom(0))
      sent
    }
  }

  private def deliver(from: Int, to: Int, frame: Array[Byte]): Unit =
    if (connects(from, to) && events.random.nextDouble() >= frameLoss) {
      events.note(s"$from sends $to a frame of ${frame.length}")
      nodes(to).process.schedule(latencyMillis(), () => nodes(to).worker.onFrame(frame))
    }

  private def latencyMillis() = 1L + events.random.nextInt(20)
}

private object Network {
  private val ProbeMillis = 500L
  private val MaxSilences = 8
  private val FrameBytes = 1400
}
