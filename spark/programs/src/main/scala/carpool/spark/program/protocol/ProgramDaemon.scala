package carpool.spark.program.protocol

import java.io.IOException
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.{CompletableFuture, ExecutionException, TimeoutException}

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import carpool.link.{RefusedException, UnreachableException}
import carpool.metadata.common.Json
import carpool.node.program.ProgramCall
import carpool.node.store.StoreClient
import carpool.spark.program.compat.TryLease

/**
 * A driver's calls to the daemon that runs programs on one node. Thread-safe.
 *
 * @param isAbsent asks ZooKeeper whether the node is not among the live ones
 * @param patience for how long a call is repeated while the daemon does not answer
 */
final class ProgramDaemon(
    val name: String,
    epoch: Long,
    send: Array[Byte] => CompletableFuture[Array[Byte]],
    isAbsent: () => Boolean = () => false,
    patience: FiniteDuration = TryLease.StoppedAfter
) {
  import ProgramDaemon._

  private val silence = new Spell(maxGap = 10.seconds)

  /** A node that joins stays live for at least a session's timeout, which is longer than this gap. */
  private val absence = new Spell(maxGap = 3.seconds)

  /** Blocks. Throws an `IOException` if the daemon refuses, and [[Silent]] if it does not answer. */
  def ask(
      process: String,
      order: ProgramCall.Order,
      payload: Array[Byte] = Array.emptyByteArray
  ): Array[Byte] = {
    val call = new ProgramCall(epoch, process, order).encode(payload)
    // A node that drops only large packets answers other calls meanwhile.
    val ownSilence = new Spell(maxGap = 1.day)
    @tailrec def repeat(): Array[Byte] = once(call) match {
      case Some(answer) => answer
      case None =>
        ownSilence.observe(true)
        if (isGivenUp || ownSilence.length >= patience)
          throw new Silent(s"its process on $name was lost: that node does not answer")
        repeat()
    }
    repeat()
  }

  /** Blocks briefly. By try, the ids of the job's processes. None if the daemon does not answer. */
  def processesOf(job: String): Option[Map[String, String]] =
    try
      once(new ProgramCall(epoch, "", new ProgramCall.Find(job)).encode(Array.emptyByteArray))
        .map(Json.fromBytes(_, classOf[ProgramCall.Found]).processes.asScala.toMap)
    catch { case _: UnknownProcess => Some(Map.empty) }

  def isGivenUp: Boolean = silence.length >= patience

  /** Whether the node has been out of the pool for so long that its daemon has killed all tries. */
  def hasOutlivedItsLease: Boolean = absence.length >= TryLease.StoppedAfter

  private def once(call: Array[Byte]): Option[Array[Byte]] = await(send(call)) match {
    case Failure(_: UnreachableException) =>
      silence.observe(true)
      observeAbsence()
      Thread.sleep(RetryMillis)
      None
    case answered =>
      Seq(silence, absence).foreach(_.observe(false))
      Some(answered.recover { case refusal: RefusedException => throw explain(refusal) }.get)
  }

  @tailrec private def await(answer: CompletableFuture[Array[Byte]]): Try[Array[Byte]] =
    Try(answer.get(LookMillis, MILLISECONDS)) match {
      case Failure(_: TimeoutException) =>
        if (silence.isOn) observeAbsence()
        await(answer)
      case Failure(e: ExecutionException) => Failure(e.getCause)
      case outcome => outcome
    }

  private def observeAbsence(): Unit = absence.observe(Try(isAbsent()) == Success(true))

  /** A daemon that has only just started has no such service yet, and so no process. */
  private def explain(refusal: RefusedException): IOException = refusal.code match {
    case ProgramCall.UNKNOWN_PROCESS | StoreClient.BAD_REQUEST =>
      new UnknownProcess(s"its process on $name was lost: the node's daemon no longer has it")
    case _ => new IOException(s"the program cannot run on $name: ${refusal.getMessage}")
  }
}

object ProgramDaemon {
  private val RetryMillis = 200L
  private val LookMillis = 500L

  /** The process may still be running. */
  final class Silent(message: String) extends IOException(message)

  /** The process has ended, with all that it had started. */
  final class UnknownProcess(message: String) extends IOException(message)

  /** For how long something has been observed again and again, with no longer gap. */
  private final class Spell(maxGap: FiniteDuration) {
    private var span = Option.empty[(Deadline, Deadline)]

    def observe(holds: Boolean): Unit = synchronized {
      val now = Deadline.now
      span = Option.when(holds)((current.fold(now)(_._1), now))
    }

    def isOn: Boolean = synchronized(current.nonEmpty)

    def length: FiniteDuration =
      synchronized(current.fold(Duration.Zero) { case (first, last) => last - first })

    private def current = span.filter { case (_, last) => (last + maxGap).hasTimeLeft() }
  }
}
