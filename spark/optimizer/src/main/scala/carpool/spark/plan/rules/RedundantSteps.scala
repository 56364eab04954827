package carpool.spark.plan.rules

import carpool.spark.operators.{Aggregates, StableSortExec}
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.catalyst.expressions.aggregate.{Complete, Final, Partial}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate.HashAggregateExec

/**
 * Takes out work that a stage would do twice. [[Repeatable]] may sort rows that Spark sorts anyway,
 * and where no exchange parts the two halves of an aggregate, each fills a hash table with the same
 * groups. The plan must be repeatable, so that nothing depends on the order of such a table.
 */
object RedundantSteps {

  def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case StableSortExec(order, child) if SortOrder.orderingSatisfies(child.outputOrdering, order) =>
      child
    case last: HashAggregateExec =>
      last.child match {
        case first: HashAggregateExec if areHalves(first, last) =>
          first.copy(
            aggregateExpressions = first.aggregateExpressions.map(_.copy(mode = Complete)),
            aggregateAttributes = last.aggregateAttributes,
            resultExpressions = last.resultExpressions
          )
        case _ => last
      }
  }

  private def areHalves(first: HashAggregateExec, last: HashAggregateExec): Boolean =
    first.groupingExpressions.nonEmpty &&
      first.groupingExpressions.map(_.exprId) == last.groupingExpressions.map(_.exprId) &&
      (first.resultExpressions ++ last.groupingExpressions).forall(_.isInstanceOf[Attribute]) &&
      first.aggregateExpressions.map(_.resultId) == last.aggregateExpressions.map(_.resultId) &&
      first.aggregateExpressions.forall(_.mode == Partial) &&
      last.aggregateExpressions.forall(_.mode == Final) &&
      Aggregates.ignoresOrder(first)
}
