package carpool.spark

import org.apache.spark.SparkThrowable

/** Turns exceptions into words for the job's author. */
private[spark] object Failures {
  private val MostCauses = 16

  def causes(failure: Throwable): Seq[Throwable] =
    Iterator.iterate(failure)(_.getCause).takeWhile(_ != null).take(MostCauses).toSeq

  def explain(failure: Throwable): String = causes(failure)
    .collectFirst {
      case mistake: carpool.pool.UserError => mistake.getMessage
      case stage: carpool.exchange.driver.StageFailure => stage.getMessage
      case plan: org.apache.spark.sql.catalyst.ExtendedAnalysisException => plan.getSimpleMessage
      case known: SparkThrowable if known.getCondition != null => known.getMessage
    }
    .getOrElse(causes(failure).last.toString)
    .trim
}
