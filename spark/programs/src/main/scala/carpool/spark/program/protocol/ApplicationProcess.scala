package carpool.spark.program.protocol

import java.util.concurrent.atomic.AtomicLong
import java.util.concurrent.{CompletableFuture, Executors, Semaphore, TimeUnit}

import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.concurrent.{Await, ExecutionContext, Future, Promise}
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import carpool.metadata.jobs.{FencingToken, Job}
import carpool.node.program.ProgramCall.{Commit, Ending, Errors, Listed, Poll, REPLY}

/**
 * Runs programs in `child`, one after another, and answers their requests. Most programs end their
 * process. A script may instead say that it has finished, and the process then waits for the next.
 *
 * @param isInherited whether an earlier driver has assigned it the try that [[run]] will be given
 */
final class ApplicationProcess(val child: ProgramChild, val isInherited: Boolean = false) {
  import ApplicationProcess._

  private val threads = Executors.newCachedThreadPool()

  /** By number, the requests that are being answered. */
  private val open = TrieMap.empty[Long, OpenRequest]

  /** A request waits until there is a program that it belongs to. */
  @volatile private var turn = new CompletableFuture[Turn]

  private val ending = Promise[Ending]()
  private val endsOfErrors = new Semaphore(0)
  private val earlyErrors = new StringBuilder
  @volatile private var errorsRead, errorsLogged = 0L
  @volatile private var finishedRuns = 0

  /** Records reach the daemon in the order in which they were made. */
  private val committing = new Object
  private val numbersWithoutRequest = new AtomicLong

  if (!isInherited) threads.execute(() => listen())

  def runs: Int = finishedRuns

  /** Whether it can be given a program. */
  def isIdle: Boolean = !turn.isDone && !ending.isCompleted

  /**
   * Blocks until the program has ended. Unless it ended well, throws its last words: as a
   * [[NodeFault]] or an `IOException` if they are not its own doing, and otherwise as a `UserError`.
   * The daemon keeps all that is known of the try until [[release]] or [[close]].
   *
   * @param unwanted kills the program when it completes, unless that has ended
   */
  def run(
      job: Job,
      token: FencingToken,
      service: ProgramService,
      unwanted: Future[Any] = Future.never
  ): Unit = {
    val mine = Turn(service, token.tryId, Promise())
    val over = Promise[Any]().completeWith(mine.finish.future).completeWith(ending.future).future
    try {
      if (isInherited) child.records.foreach(service.restore) else child.assign(token)
      earlyErrors.synchronized {
        service.transcript.complained(earlyErrors.result())
        earlyErrors.clear()
        turn.complete(mine)
      }
      if (isInherited) threads.execute(() => listen())
      unwanted.foreach(_ => if (mine.finish.trySuccess(None)) inBackground(child.kill()))(
        ExecutionContext.global
      )
      while (Try(Await.ready(over, LogInterval)).isFailure) flushLog(service.transcript)
      val ended = Option.when(mine.finishRequest.isEmpty)(Await.result(ending.future, Duration.Inf))
      flushLog(service.transcript)
      ended.foreach(ProgramEnding.check(_, job, service))
      finishedRuns += 1
    } finally {
      mine.finish.trySuccess(None)
      service.close()
    }
  }

  /** Blocks until the daemon has the records that no answer has taken along. */
  def saveRecords(): Unit = for (current <- currentTurn)
    commit(current, numbersWithoutRequest.decrementAndGet(), Answer(()))

  /** For a try that has ended well. If its script has left the process fit for another, it is idle. */
  def release(): Unit = for (current <- currentTurn; number <- current.finishRequest) {
    child.release()
    turn = new CompletableFuture
    reply(current, number, Right(Answer(())))
  }

  /** Returns once the child cannot be running any more. Throws if its daemon does not confirm that. */
  def close(): Unit = {
    turn.cancel(false)
    threads.shutdown()
    child.close()
  }

  private def currentTurn = Try(Option(turn.getNow(null))).getOrElse(None)

  private def flushLog(transcript: Transcript): Unit = {
    val read = errorsRead
    transcript.flushLog()
    errorsLogged = read
    transcript.requireWhole()
  }

  /** This thread alone sees requests in the order in which they were sent. */
  private def listen(): Unit = orEnd {
    var after = 0L
    while (!ending.isCompleted) {
      val news = child.poll(new Poll(after, errorsRead, errorsLogged))
      take(news.errors)
      news.requests.forEach { request =>
        after = request.sequence
        take(request)
      }
      Option(news.ending).foreach(ending.trySuccess)
    }
  }

  /** What a process that has not yet had a program says, such as why its JVM fails, goes to the first. */
  private def take(errors: Errors): Unit = earlyErrors.synchronized {
    def shown(text: String) = text.filter(_ != Request.Finish.EndOfErrors)
    val (logged, fresh) = errors.text.splitAt((errors.logged - errors.start).max(0).toInt)
    currentTurn.map(_.service.transcript) match {
      case Some(transcript) =>
        transcript.recallErrors(shown(logged))
        transcript.complained(shown(fresh))
      case None =>
        if (finishedRuns == 0 && earlyErrors.length < MaxEarlyChars) earlyErrors ++= shown(fresh)
    }
    errorsRead = errors.start + errors.text.length
    if (errors.text.contains(Request.Finish.EndOfErrors)) endsOfErrors.release()
  }

  private def take(listed: Listed): Unit = {
    val (number, itsTurn) = (listed.request, turn)
    child.read(listed).asInstanceOf[Request[_]] match {
      case Request.Finish =>
        inBackground {
          endsOfErrors.tryAcquire(LogInterval.toMillis, TimeUnit.MILLISECONDS)
          endsOfErrors.drainPermits()
          itsTurn.get().finish.trySuccess(Some(number))
        }
      case request =>
        val cancelled = Some(request).collect { case Request.Cancel(earlier) => open.get(earlier) }
        cancelled.flatten.foreach(_.cancellation.trySuccess(()))
        open(number) = new OpenRequest
        inBackground {
          // Until then the next driver must find the cancellation too.
          cancelled.flatten.foreach(_.answered.join())
          try answer(itsTurn.get(), listed, request)
          finally open.remove(number).foreach(_.answered.complete(()))
        }
    }
  }

  private def answer(current: Turn, listed: Listed, request: Request[_]): Unit = {
    val number = listed.request
    val call = ProgramService.Call(
      open(number).cancellation.future,
      hadBegun = listed.begun,
      markBegun = () => child.markBegun(number)
    )
    reply(
      current,
      number,
      try Right(current.service.answer(request, call))
      catch { case e @ (NonFatal(_) | _: StackOverflowError) => Left(current.service.refuse(e)) }
    )
  }

  private def reply(current: Turn, number: Long, outcome: Either[Refusal, Answer]): Unit = {
    val value = outcome.map(_.value).flatMap {
      case refusal: Refusal => Left(refusal)
      case other => Right(other)
    }
    val bytes = Channel.encode(value).orElse(Channel.encode(Left(Refusal(TooLarge))))
    child.write(number, REPLY, bytes.get)
    commit(current, number, outcome.getOrElse(Answer(())))
  }

  private def commit(current: Turn, number: Long, answer: Answer): Unit = {
    def write(key: String, record: AnyRef) = child.write(number, key, Channel.encode(record).get)
    answer.records.foreach((write _).tupled)
    committing.synchronized {
      val changes = current.service.handover.take()
      for ((key, Some(record)) <- changes) write(key, record)
      val dropped = changes.collect { case (key, None) => key }
      child.commit(new Commit(number, current.tryId, answer.keepAs.orNull, dropped.asJava))
    }
  }

  private def inBackground(step: => Unit): Unit = orEnd(threads.execute(() => orEnd(step)))

  /** A program whose request has no answer would wait for ever. */
  private def orEnd(step: => Unit): Unit =
    try step
    catch { case NonFatal(e) => ending.tryFailure(e) }
}

private object ApplicationProcess {
  private val LogInterval = 3.seconds
  private val MaxEarlyChars = 8192

  private val TooLarge: String =
    s"one action's accumulators hold over ${Channel.MaxBytes >> 20} MB: collect that data instead"

  private final class OpenRequest {
    val cancellation: Promise[Unit] = Promise()
    val answered = new CompletableFuture[Unit]
  }

  /** @param finish gets the number of the program's `Finish`, or none if its process must end */
  private final case class Turn(
      service: ProgramService,
      tryId: String,
      finish: Promise[Option[Long]]
  ) {
    def finishRequest: Option[Long] = finish.future.value.flatMap(_.get)
  }
}
