package carpool.spark.common

import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.Redactor
import org.apache.commons.lang3.SerializationUtils
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{SparkException, SparkThrowable}

/** Turns exceptions into words for the job's author. */
private[spark] object Failures {
  private val MaxCauses = 16
  private val MaxPackedBytes = 1 << 20
  private val UnreadFile = "FAILED_READ_FILE.NO_HINT"
  private val TooDeep = "the stack overflowed (java.lang.StackOverflowError). If a query or an " +
    "expression is nested very deeply, group its terms in brackets or compute it in steps. " +
    "Otherwise look for a function that calls itself without end"

  def causes(failure: Throwable): Seq[Throwable] =
    Iterator.iterate(failure)(_.getCause).takeWhile(_ != null).take(MaxCauses).toSeq

  def explain(failure: Throwable): String = causes(failure)
    .collectFirst {
      case mistake: UserError => mistake.getMessage
      case stage: carpool.shuffle.health.StageFailure => stage.getMessage
      case plan: org.apache.spark.sql.catalyst.ExtendedAnalysisException => plan.getSimpleMessage
      // Spark's message names the file, and only its cause says what is wrong with it.
      case unread: SparkException if unread.getCondition == UnreadFile && unread.getCause != null =>
        s"${unread.getMessage}\n${causes(unread).last}"
      case _: StackOverflowError => TooDeep
      case known: SparkThrowable if known.getCondition != null => known.getMessage
    }
    .getOrElse(causes(failure).last.toString)
    .trim

  /**
   * What a task threw, for a program to catch. It is empty if it holds a password, cannot be
   * serialised, or is the pool's own and needs no trace.
   */
  def pack(thrown: Throwable, redactor: Redactor): Array[Byte] = {
    def isHarmless =
      Some(ExceptionUtils.getStackTrace(thrown)).forall(it => redactor.redact(it) == it)
    Try(SerializationUtils.serialize(thrown))
      .filter(_.length <= MaxPackedBytes && isHarmless)
      .filter(_ => !causes(thrown).exists(_.isInstanceOf[UserError]))
      .getOrElse(Array.emptyByteArray)
  }
}
