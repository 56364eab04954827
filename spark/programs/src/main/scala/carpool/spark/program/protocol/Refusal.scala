package carpool.spark.program.protocol

import scala.util.Try

import carpool.shuffle.health.StageFailure
import carpool.spark.common.Failures
import org.apache.spark.{SparkException, SparkThrowable}
import org.apache.spark.carpool.core.Internals

/**
 * Why a request failed.
 *
 * @param thrown what a task's code threw, serialised, or empty. Only the program has its class.
 * @param news of the stages that a failed action has finished
 * @param updates what the finished tasks of its other stages have added to accumulators, by stage
 */
final case class Refusal(
    why: String,
    thrown: Array[Byte] = Array.emptyByteArray,
    news: Seq[StageNews] = Nil,
    updates: Seq[(Long, Seq[Update])] = Nil
) {

  /** The program may catch it by its class, so it is the one that Spark's scheduler would throw. */
  def toException: Exception = Try(Internals.deserialise[Throwable](thrown)).toOption match {
    case Some(known: Exception with SparkThrowable) if Refusal.isForUsers(known) => known
    case cause => new SparkException(why, cause.orNull)
  }
}

object Refusal {
  def of(failure: Throwable): Refusal = Refusal(
    Failures.explain(failure),
    Failures
      .causes(failure)
      .collectFirst { case stage: StageFailure => stage.thrown }
      .getOrElse(Array.emptyByteArray)
  )

  private def isForUsers(error: SparkThrowable) =
    error.getCondition != null && !error.isInternalError
}
