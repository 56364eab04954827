package carpool.spark.common

import org.apache.spark.{SparkException, SparkThrowable}

/** Turns exceptions into words for the job's author. */
private[spark] object Failures {
  private val MaxCauses = 16
  private val UnreadFile = "FAILED_READ_FILE.NO_HINT"
  private val TooDeep = "the stack overflowed (java.lang.StackOverflowError). If a query or an " +
    "expression is nested very deeply, group its terms in brackets or compute it in steps. " +
    "Otherwise look for a function that calls itself without end"

  def causes(failure: Throwable): Seq[Throwable] =
    Iterator.iterate(failure)(_.getCause).takeWhile(_ != null).take(MaxCauses).toSeq

  def explain(failure: Throwable): String = causes(failure)
    .collectFirst {
      case mistake: carpool.metadata.common.UserError => mistake.getMessage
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
}
