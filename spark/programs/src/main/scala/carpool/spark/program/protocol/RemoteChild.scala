package carpool.spark.program.protocol

import java.io.{IOException, InputStream, OutputStream}

import scala.concurrent.duration._
import scala.util.Try
import scala.util.control.NonFatal

import carpool.link.Threads
import carpool.spark.program.compat.TryLease
import org.apache.spark.carpool.ExecutorService

/**
 * A program's JVM that is a child of another node's executor. Its pipes lead through Spark's own
 * connection to that executor, which kills it when this object has not asked after it for as long as
 * a [[TryLease]] lasts.
 *
 * @param executor leads to a [[RemoteChild.Relay]]
 */
final class RemoteChild(executor: ExecutorService.Client, node: String) extends ProgramChild {
  import RemoteChild._

  @volatile private var askedAt = Deadline.now

  override val requests: InputStream = reading(ReadRequests)
  override val errors: InputStream = reading(ReadErrors)

  override val replies: OutputStream = new OutputStream {
    override def write(byte: Int): Unit = write(Array(byte.toByte))
    override def write(bytes: Array[Byte], from: Int, length: Int): Unit =
      for (at <- from until from + length by SliceBytes)
        ask[Any](Write(bytes.slice(at, (at + SliceBytes).min(from + length))))
  }

  override def awaitEnd(limit: FiniteDuration): Option[ProgramChild.Ending] = {
    askedAt = Deadline.now
    try ask[Option[ProgramChild.Ending]](AwaitEnd(limit))
    catch {
      case e: IOException => throw new NodeFault(s"its process on $node was lost: ${e.getMessage}")
    }
  }

  override def kill(): Unit = Try(ask[Any](Kill))

  override def close(): Unit =
    if (Try(ask[Any](Close)).isFailure)
      Thread.sleep((askedAt + TryLease.StoppedAfter).timeLeft.toMillis.max(0))

  /** After one failure every call fails, since a pipe may have lost bytes. */
  private def ask[T](message: Message): T =
    try executor.ask(message, Patience).asInstanceOf[T]
    catch {
      case NonFatal(e) =>
        executor.close()
        throw new IOException("its executor does not answer", e)
    }

  private def reading(message: Message): InputStream = new InputStream {
    private var (held, at) = (Option(Array.emptyByteArray), 0)

    override def read(): Int = {
      val one = new Array[Byte](1)
      if (read(one, 0, 1) < 0) -1 else one(0) & 0xff
    }

    override def read(into: Array[Byte], from: Int, length: Int): Int = {
      while (held.exists(_.length == at)) { held = ask[Option[Array[Byte]]](message); at = 0 }
      held.fold(-1) { bytes =>
        val count = length.min(bytes.length - at)
        System.arraycopy(bytes, at, into, from, count)
        at += count
        count
      }
    }
  }
}

object RemoteChild {
  private val SliceBytes = 1 << 20
  private val Patience = 15.seconds

  private sealed trait Message
  private case object ReadRequests extends Message
  private case object ReadErrors extends Message
  private final case class Write(bytes: Array[Byte]) extends Message
  private final case class AwaitEnd(limit: FiniteDuration) extends Message
  private case object Kill extends Message
  private case object Close extends Message

  /** Answers for a child of the executor that it runs in. */
  final class Relay(child: ProgramChild, patience: FiniteDuration = TryLease.Length)
      extends ExecutorService.Handler {
    private val (requests, errors) = (new Pipe(child.requests), new Pipe(child.errors))
    @volatile private var askedAt = Deadline.now
    @volatile private var isClosed = false

    override def answer(message: Any): Any = message.asInstanceOf[Message] match {
      case ReadRequests => requests.next()
      case ReadErrors => errors.next()
      case Write(bytes) =>
        // One that has ended takes no more, and its ending says why.
        Try { child.replies.write(bytes); child.replies.flush() }.isSuccess
      case AwaitEnd(limit) =>
        askedAt = Deadline.now
        child.awaitEnd(limit)
      case Kill => child.kill(); true
      case Close => close(); true
    }

    override def serveUntilDone(): Unit = {
      while (!isClosed && (askedAt + patience).hasTimeLeft()) Thread.sleep(100)
      close()
    }

    private def close(): Unit = synchronized {
      if (!isClosed) child.close()
      Seq(requests, errors).foreach(_.close())
      isClosed = true
    }
  }

  /** Reads ahead, so that a call for the next bytes can return in time even if there are none. */
  private final class Pipe(in: InputStream) {
    private val slices = new java.util.concurrent.ArrayBlockingQueue[Option[Array[Byte]]](16)

    private val reader = Threads.start(
      "program-relay",
      () =>
        try {
          val buffer = new Array[Byte](64 << 10)
          def readSome() = Try(in.read(buffer)).getOrElse(-1)
          Iterator.continually(readSome()).takeWhile(_ >= 0).foreach { length =>
            slices.put(Some(buffer.take(length)))
          }
          slices.put(None)
        } catch { case _: InterruptedException => () }
    )

    /** None at the end. */
    def next(): Option[Array[Byte]] =
      Option(slices.poll(3, SECONDS)).getOrElse(Some(Array.emptyByteArray))

    def close(): Unit = reader.interrupt()
  }
}
