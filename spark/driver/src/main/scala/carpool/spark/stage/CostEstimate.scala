package carpool.spark.stage

import carpool.spark.plan.{Stage, StageScan}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.FilterExec
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec

/** Guesses at a stage's size, from its plan alone. They are good only for comparing stages. */
private[spark] object CostEstimate {

  /** The bytes that it reads and writes. */
  def of(stage: Stage): Double = read(stage) + written(stage)

  /**
   * The part of a stage that is done. Its tasks can be far ahead of the link, which is what a night
   * mostly waits for, so they count for little.
   */
  def done(partOfTasks: Double, partOfBytes: Double): Double = (partOfTasks + 3 * partOfBytes) / 4

  /** The columns that it reads from tables. */
  def scanned(stage: Stage): Double = stage.scans.map { scan =>
    scan.snapshot.bytes.toDouble * scan.columns.size / math.max(1, scan.snapshot.schema.size)
  }.sum

  /** What is left of these bytes when they leave the stage: a tenth for each way it drops rows. */
  def passedOn(stage: Stage, bytes: Double): Double = {
    val aggregates = stage.plan.exists(_.isInstanceOf[BaseAggregateExec])
    val selects = stage.plan.collect { case FilterExec(test, _) => test }.exists(isNarrow)
    bytes / (if (aggregates) 10 else 1) / (if (selects) 10 else 1)
  }

  /** Whether it looks for one value or one piece of text. */
  private def isNarrow(test: Expression): Boolean = test match {
    case And(left, right) => isNarrow(left) || isNarrow(right)
    case EqualTo(_, _: Literal) | _: StringPredicate | _: Like => true
    case _ => false
  }

  private def written(stage: Stage): Double = passedOn(stage, read(stage))

  /** The columns that it reads from tables and from shuffles. */
  def read(stage: Stage): Double = scanned(stage) + stage.plan.collect {
    case StageScan(from, columns, _) => written(from) * columns.size / math.max(1, from.schema.size)
  }.sum
}
