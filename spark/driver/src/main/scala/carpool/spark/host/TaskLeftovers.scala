package carpool.spark.host

import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration._
import scala.util.{Failure, Success, Try}

import org.apache.spark.SparkContext
import org.apache.spark.carpool.hooks.ProgramEnd
import org.apache.spark.scheduler.carpool.ExecutorCall

/** Has every executor end what a program's tasks have left there: see [[ProgramEnd]]. */
private object TaskLeftovers {
  private implicit val atOnce: ExecutionContext = ExecutionContext.parasitic

  /** For an executor that is not known to have any work. It may be paused, and does its part later. */
  private val TimeToAnswer = 5.seconds

  /**
   * Blocks for as long as an executor that has work lives. Returns lines for the job's log.
   *
   * @param known the executors whose finished tasks have reported work. Failed tasks report nothing.
   */
  def end(sc: SparkContext, run: Long, known: Set[String]): Seq[String] = {
    val asked = ExecutorCall.toEach(sc).map { executor =>
      val hasWork = executor.run(() => ProgramEnd.hasWorkFor(run))
      (executor.executorId, hasWork, hasWork.flatMap(_ => executor.run(() => ProgramEnd.end(run))))
    }
    val deadline = TimeToAnswer.fromNow
    def isLive(id: String) = ExecutorCall.toEach(sc).exists(_.executorId == id)
    val outcomes = asked.flatMap { case (id, hasWork, ended) =>
      waitFor(ended, deadline.timeLeft)
      Option.when(known(id) || hasWork.value.contains(Success(true))) {
        while (!ended.isCompleted && isLive(id)) waitFor(ended, 1.second)
        id -> ended.value
      }
    }
    (known.map(_ -> None).toMap ++ outcomes).toSeq.collect {
      case (id, None | Some(Failure(_))) =>
        s"the shutdown hooks of its tasks may not have run in executor $id, which was lost"
      case (id, Some(Success(stopped))) if stopped > 0 =>
        s"commands that its tasks had left running were stopped in executor $id: $stopped"
    }
  }

  private def waitFor(answer: Future[_], limit: FiniteDuration): Unit =
    Try(Await.ready(answer, limit))
}
