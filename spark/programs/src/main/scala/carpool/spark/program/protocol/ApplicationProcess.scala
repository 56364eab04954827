package carpool.spark.program.protocol

import java.io.{IOException, InputStreamReader}
import java.nio.charset.StandardCharsets.UTF_8
import java.util.concurrent.{CompletableFuture, Executors, Semaphore, TimeUnit}

import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.concurrent.{Await, ExecutionContext, Future, Promise}
import scala.util.Try
import scala.util.control.NonFatal

import carpool.metadata.jobs.Job

/**
 * Runs programs in `child`, one after another, and answers their requests. Most programs end their
 * process. An SQL script may instead say that it has finished, and the process then waits for the next.
 */
final class ApplicationProcess(val child: ProgramChild) {
  import ApplicationProcess._

  private val threads = Executors.newCachedThreadPool()
  private val context = ExecutionContext.fromExecutor(threads)
  private val channel = new Channel(child.requests, child.replies)

  /** By number, for the requests that are being answered. */
  private val cancellations = TrieMap.empty[Long, Promise[Unit]]

  /** A request waits until there is a program that it belongs to. */
  @volatile private var turn = new CompletableFuture[Turn]

  private val endsOfErrors = new Semaphore(0)
  private val errors = Future(readErrors())(context)
  private val requests = Future(serve())(context)
  private val ending =
    Future(Iterator.continually(child.awaitEnd(LogInterval)).flatten.next())(context)

  @volatile private var finishedRuns = 0

  def runs: Int = finishedRuns

  /** Whether it can be given a program. */
  def isIdle: Boolean = !turn.isDone && !ending.isCompleted

  /**
   * Blocks until the program has ended, and closes this unless it is then idle. Unless the program
   * ended well, throws its last words: as a [[NodeFault]] if they are not its own doing, and otherwise
   * as a [[UserError]].
   *
   * @param unwanted kills the program when it completes, unless that has ended
   */
  def run(job: Job, service: ProgramService, unwanted: Future[Any] = Future.never): Unit = {
    val mine = Turn(service, Promise())
    val over = Promise[Any]().completeWith(mine.finished.future).completeWith(ending).future
    try {
      turn.complete(mine)
      unwanted
        .foreach(_ => if (mine.finished.trySuccess(false)) child.kill())(ExecutionContext.global)
      while (Try(Await.ready(over, LogInterval)).isFailure) {
        service.transcript.flushLog()
        service.transcript.requireWhole()
      }
      val ended = Option.unless(mine.stays)(awaitEnding())
      service.transcript.flushLog()
      service.transcript.requireWhole()
      ended.foreach(ProgramEnding.check(_, job, service))
      finishedRuns += 1
    } finally {
      mine.finished.trySuccess(false)
      try if (!mine.stays) close()
      finally service.close()
    }
  }

  /** Returns once the child cannot be running any more. */
  def close(): Unit = {
    turn.cancel(false)
    threads.shutdown()
    child.close()
  }

  private def awaitEnding(): ProgramChild.Ending = {
    val ended = Await.result(ending, Duration.Inf)
    Await.result(requests, Duration.Inf)
    Try(Await.ready(errors, LogInterval))
    ended
  }

  /** This thread alone sees requests in the order in which they were sent. */
  private def serve(): Unit =
    try
      Iterator.continually(channel.receive()).takeWhile(_.nonEmpty).flatten.foreach {
        case (number, Request.Finish) =>
          val current = turn.get()
          endsOfErrors.tryAcquire(LogInterval.toMillis, TimeUnit.MILLISECONDS)
          endsOfErrors.drainPermits()
          turn = new CompletableFuture
          if (current.finished.trySuccess(true)) reply(number, Right(()))
        case (number, request) =>
          val service = turn.get().service
          request match {
            case Request.Cancel(earlier) => cancellations.get(earlier).foreach(_.trySuccess(()))
            case _ =>
          }
          cancellations(number) = Promise()
          threads.execute(() => answer(service, number, request))
      }
    catch {
      case NonFatal(e) =>
        child.kill()
        throw e
    }

  private def answer(service: ProgramService, number: Long, request: AnyRef): Unit = reply(
    number,
    try Right(service.answer(request.asInstanceOf[Request[_]], cancellations(number).future))
    catch { case e @ (NonFatal(_) | _: StackOverflowError) => Left(Refusal.of(e)) }
    finally cancellations -= number
  )

  private def reply(number: Long, answer: Either[Refusal, Any]): Unit =
    try if (!channel.send(number, answer)) channel.send(number, Left(Refusal(TooLarge)))
    catch { case _: IOException => child.kill() }

  /** What a process that has not yet had a program says, such as why its JVM fails, goes to the first. */
  private def readErrors(): Unit = {
    val in = new InputStreamReader(child.errors, UTF_8)
    val (buffer, early) = (new Array[Char](8192), new StringBuffer)
    turn.thenAccept(first => early.synchronized(first.service.transcript.complained(s"$early")))
    try
      Iterator.continually(in.read(buffer)).takeWhile(_ >= 0).foreach { length =>
        val text = new String(buffer, 0, length)
        val shown = text.filter(_ != Request.Finish.EndOfErrors)
        early.synchronized {
          Try(Option(turn.getNow(null))).getOrElse(None) match {
            case Some(current) => current.service.transcript.complained(shown)
            case None => if (finishedRuns == 0 && early.length < buffer.length) early.append(shown)
          }
        }
        if (shown.length < length) endsOfErrors.release()
      }
    catch { case _: IOException => () } // The JDK closes the pipe once the process has ended.
  }
}

private object ApplicationProcess {
  private val LogInterval = 3.seconds

  private val TooLarge: String =
    s"one action's accumulators hold over ${Channel.MaxBytes >> 20} MB: collect that data instead"

  /** @param finished true if the program has said so, and false if its process must end */
  private final case class Turn(service: ProgramService, finished: Promise[Boolean]) {
    def stays: Boolean = finished.future.value.exists(_.get)
  }
}
