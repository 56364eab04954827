package carpool.spark.program.protocol

import java.io.{IOException, InputStreamReader}
import java.nio.charset.StandardCharsets.UTF_8
import java.util.concurrent.{Executors, TimeUnit}

import scala.collection.concurrent.TrieMap
import scala.concurrent.Promise
import scala.concurrent.duration._
import scala.util.Try
import scala.util.control.NonFatal

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ApplicationSpec, Job}
import carpool.node.process.ExitStatus
import carpool.spark.program.compat.TryLease

/** One run of an application in `child`: it answers the child's requests, and says how it ended. */
final class ApplicationProcess(job: Job, programService: ProgramService, child: ProgramChild) {
  import ApplicationProcess._
  import programService.transcript

  private val spec = ApplicationSpec.of(job)
  private val threads = Executors.newCachedThreadPool()

  /** By number, for the requests that are being answered. */
  private val cancellations = TrieMap.empty[Long, Promise[Unit]]

  private val channel = new Channel(child.requests, child.replies)

  /**
   * Blocks until it has ended. Unless it ended well, throws its last words: as a [[NodeFault]] if
   * they are not the program's own doing, and otherwise as a [[UserError]].
   */
  def await(): Unit =
    try {
      val errors = threads.submit((() => readErrors()): Runnable)
      val requests = threads.submit((() => serve()): Runnable)
      var ending = child.awaitEnd(LogInterval)
      while (ending.isEmpty) {
        transcript.flushLog()
        transcript.requireWhole()
        ending = child.awaitEnd(LogInterval)
      }
      requests.get()
      Try(errors.get(LogInterval.toMillis, TimeUnit.MILLISECONDS))
      transcript.flushLog()
      transcript.requireWhole()
      if (ending.get.status != 0) throw failure(ending.get)
      if (!programService.isForReference) ending.get.unsaved.foreach(it => throw new UserError(it))
    } finally {
      threads.shutdown()
      try child.close()
      finally programService.close()
    }

  /** From any thread. */
  def kill(): Unit = child.kill()

  /** Spark words some of a full disk's effects without the cause, so the disk is asked too. */
  private def failure(ending: ProgramChild.Ending): Exception = {
    val (status, words) = (ending.status, transcript.lastWords)
    def fault(what: String) = new NodeFault(s"${spec.main} $what:\n$words")
    if (ending.wasKilledForAStall)
      fault(
        s"was killed because its driver did not run for ${TryLease.Length.toSeconds} s, after " +
          "which another node may start it. Look for swapping or a pause on the driver's machine"
      )
    else if (ExitStatus.wasKilled(status)) fault(s"was killed, with status $status")
    else if (status == ExitStatus.TRY_ELSEWHERE) fault("cannot run on the driver's node")
    else if (ending.diskWasFull || words.contains("No space left")) fault("ran out of disk space")
    else if (transcript.ranOutOfMemory)
      new UserError(
        s"${spec.main} ran out of its ${ProgramChild.Shape.of(job).heapBytes >> 20} MB of memory. " +
          "Either it collects too much, or a file that it reads expands to a huge record. If " +
          s"neither is a mistake, raise ${ProgramChild.HeapKey}"
      )
    else {
      val advice = if (MissingClass.exists(words.contains)) s"\n${jarAdvice(ending.site)}" else ""
      new UserError(s"${spec.main} ended with status $status:\n$words$advice")
    }
  }

  private def serve(): Unit =
    try
      Iterator.continually(channel.receive()).takeWhile(_.nonEmpty).flatten.foreach {
        case (number, request) =>
          // This thread alone sees requests in the order in which they were sent.
          request match {
            case Request.Cancel(earlier) => cancellations.get(earlier).foreach(_.trySuccess(()))
            case _ =>
          }
          cancellations(number) = Promise()
          threads.execute(() => answer(number, request))
      }
    catch {
      case NonFatal(e) =>
        kill()
        throw e
    }

  private def answer(number: Long, request: AnyRef): Unit = {
    val reply =
      try
        Right(programService.answer(request.asInstanceOf[Request[_]], cancellations(number).future))
      catch { case e @ (NonFatal(_) | _: StackOverflowError) => Left(Refusal.of(e)) }
      finally cancellations -= number
    try if (!channel.send(number, reply)) channel.send(number, Left(Refusal(TooLarge)))
    catch { case _: IOException => kill() }
  }

  private def readErrors(): Unit = {
    val in = new InputStreamReader(child.errors, UTF_8)
    val buffer = new Array[Char](8192)
    try
      Iterator.continually(in.read(buffer)).takeWhile(_ >= 0).foreach { length =>
        transcript.complained(new String(buffer, 0, length))
      }
    catch { case _: IOException => () } // The JDK closes the pipe once the process has ended.
  }
}

object ApplicationProcess {
  private val LogInterval = 3.seconds

  private val MissingClass = Seq("ClassNotFoundException", "NoClassDefFoundError")

  private def jarAdvice(site: String) =
    "If a jar is missing, ship it with --jars, or put it in CARPOOL_CLASSPATH on " +
      s"every node. The program ran on $site."

  private val TooLarge: String =
    s"one action's accumulators hold over ${Channel.MaxBytes >> 20} MB: collect that data instead"
}
