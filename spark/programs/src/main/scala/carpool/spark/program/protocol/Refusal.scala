package carpool.spark.program.protocol

import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.Redactor
import carpool.shuffle.health.StageFailure
import carpool.spark.common.Failures
import org.apache.commons.lang3.SerializationUtils
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{SparkException, SparkThrowable}
import org.apache.spark.carpool.core.Internals

/**
 * Why a request failed.
 *
 * @param thrown what a task's code threw, serialised, or empty. Only the program has its class.
 */
final case class Refusal(why: String, thrown: Array[Byte] = Array.emptyByteArray) {

  /** The program may catch it by its class, so it is the one that Spark's scheduler would throw. */
  def toException: Exception = Try(Internals.deserialise[Throwable](thrown)).toOption match {
    case Some(known: Exception with SparkThrowable) if Refusal.isForUsers(known) => known
    case cause => new SparkException(why, cause.orNull)
  }
}

object Refusal {
  private val MaxBytes = 1 << 20

  def of(failure: Throwable): Refusal = Refusal(
    Failures.explain(failure),
    Failures
      .causes(failure)
      .collectFirst { case stage: StageFailure => stage.thrown }
      .getOrElse(Array.emptyByteArray)
  )

  /** Empty if it holds a password, cannot be serialised, or is the pool's own and needs no trace. */
  def pack(thrown: Throwable, redactor: Redactor): Array[Byte] = {
    def isHarmless =
      Some(ExceptionUtils.getStackTrace(thrown)).forall(it => redactor.redact(it) == it)
    Try(SerializationUtils.serialize(thrown))
      .filter(_.length <= MaxBytes && isHarmless)
      .filter(_ => !Failures.causes(thrown).exists(_.isInstanceOf[UserError]))
      .getOrElse(Array.emptyByteArray)
  }

  private def isForUsers(error: SparkThrowable) =
    error.getCondition != null && !error.isInternalError
}
