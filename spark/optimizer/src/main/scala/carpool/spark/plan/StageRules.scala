package carpool.spark.plan

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan

/**
 * The phases of `jobs.PlanRules` that run as a query is cut into stages, and as those are bound. Many
 * rules use stages, so this package is handed the list and does not name it.
 */
private[spark] trait StageRules {

  /** @param plan a query, a part of one or a subquery, with its exchanges */
  def beforeCutting(plan: SparkPlan): SparkPlan

  /** @param plan has been through [[beforeCutting]] */
  def withStripes(plan: SparkPlan, stripes: Option[KeyStripes]): SparkPlan

  /**
   * Applies the last phase, and generates the code.
   *
   * @param plan of one stage, with its scans bound
   */
  def compiled(plan: SparkPlan, output: StageOutput, sendsBytecode: Boolean): RDD[InternalRow]
}

/** What takes the rows of a stage's tasks. */
private[spark] sealed trait StageOutput

private[spark] object StageOutput {
  case object Shuffle extends StageOutput
  case object Files extends StageOutput

  /** Code that needs unsafe rows, such as a program's. */
  case object Rows extends StageOutput
}
