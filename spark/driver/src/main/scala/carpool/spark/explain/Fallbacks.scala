package carpool.spark.explain

import carpool.spark.aggregate.BatchedAggregates
import carpool.spark.plan.Stage
import carpool.spark.window.{CompiledMergeJoins, CompiledWindows}
import org.apache.spark.sql.execution.SparkPlan

/** Says which of a job's operators are left to Spark's slower ones, and why. */
private object Fallbacks {
  private val Finders: Seq[SparkPlan => Seq[String]] =
    Seq(BatchedAggregates.fallbacksIn, CompiledWindows.fallbacksIn, CompiledMergeJoins.fallbacksIn)

  def of(last: Stage): Seq[String] = last.plan.session.withActive {
    last.lineage.flatMap(stage => Finders.flatMap(_(stage.plan))).distinct
  }
}
