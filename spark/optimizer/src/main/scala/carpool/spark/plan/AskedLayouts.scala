package carpool.spark.plan

import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, RepartitionByExpression, Sort}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{SortExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Spark drops a `DISTRIBUTE BY` or a sort if the operators beneath it happen to leave the rows
 * that way. Those operators must then keep their layout, but the physical plan no longer shows it.
 */
object AskedLayouts {
  private val Above = TreeNodeTag[Seq[LogicalPlan]]("the layouts that are asked for above it")

  /** Call it with each logical operator as that is planned. */
  private[plan] def note(operator: LogicalPlan): Unit = operator match {
    case _: RepartitionByExpression | _: Sort =>
      operator.children.foreach(_.foreach { below =>
        below.setTagValue(Above, below.getTagValue(Above).getOrElse(Nil) :+ operator)
      })
    case _ =>
  }

  /** Tells the operators of `query` on whose layout it may rely. */
  def reliedOnBy(query: SparkPlan): SparkPlan => Boolean = {
    val kept = query
      .collect { case step @ (_: ShuffleExchangeExec | _: SortExec) => step }
      .flatMap(_.getTagValue(SparkPlan.LOGICAL_PLAN_TAG))
    _.logicalLink.flatMap(_.getTagValue(Above)).exists(_.exists(asked => !kept.exists(_ eq asked)))
  }
}
