package carpool.spark.plan.rules

import carpool.spark.expression.{Total, Unshared}
import carpool.spark.operators.{Aggregates, StableSortExec}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate._
import org.apache.spark.sql.execution.joins.BaseJoinExec

/**
 * Rewrites a physical plan so that the rows that enter each exchange, and those that leave the
 * root, are as a sequence a function of the input sequences alone: memory and spills change
 * nothing. No operator of the result hides a shuffle. See journal/byte-identical-output.md.
 *
 * The plan must be free of whole-stage code generation and of columnar transitions. The result
 * needs no further `EnsureRequirements`. Subquery expressions are left to the caller, and so is
 * [[DistinctsInQueryOrder]], which has to run before there is a physical plan.
 */
object Repeatable {

  def apply(plan: SparkPlan): SparkPlan =
    rewrite(
      plan.transformUp(Limits.withExplicitExchange.orElse(NestedLoops.withExplicitExchange)),
      orderMatters = true
    )

  /** The result always gives the same rows; if `orderMatters`, in the same order too. */
  private def rewrite(plan: SparkPlan, orderMatters: Boolean): SparkPlan = plan match {
    case SortExec(order, _, child, _) => StableSortExec(order, rewrite(child, orderMatters))
    // Spark computes such a result only for the groups that a filter or a join above lets through. A
    // sort in between would compute it for all.
    case hash: HashAggregateExec
        if hash.groupingExpressions.nonEmpty && !hash.resultExpressions.forall(Total(_)) =>
      val values = hash.groupingExpressions.map(_.toAttribute) ++ hash.aggregateAttributes
      val results = Unshared.columns(hash.resultExpressions)
      rewrite(ProjectExec(results, hash.copy(resultExpressions = values)), orderMatters)
    case _: HashAggregateExec | _: ObjectHashAggregateExec | _: SortAggregateExec =>
      val aggregate = Aggregates.withFloatExtremes(plan.asInstanceOf[BaseAggregateExec])
      rewriteAggregate(aggregate, orderMatters)
    case _ => plan.mapChildren(rewrite(_, orderMatters || !rowsIgnoreOrder(plan)))
  }

  private def rewriteAggregate(aggregate: BaseAggregateExec, orderMatters: Boolean): SparkPlan = {
    val ignoresOrder = Aggregates.ignoresOrder(aggregate)
    val child = rewrite(aggregate.child, orderMatters = !ignoresOrder)
    aggregate match {
      // Neither has a hash table to spill.
      case _: SortAggregateExec => aggregate.withNewChildren(Seq(child))
      case _ if aggregate.groupingExpressions.isEmpty => aggregate.withNewChildren(Seq(child))
      case hash: HashAggregateExec if ignoresOrder =>
        val rewritten = hash.copy(child = child)
        if (orderMatters)
          Aggregates.sortedByKeys(rewritten)(results => rewritten.copy(resultExpressions = results))
        else rewritten
      case _ => Aggregates.bySorting(aggregate, child)
    }
  }

  /**
   * Whether reordering the operator's input only reorders its output. Exchanges are not listed,
   * because replicas of a map must agree byte for byte; nor is anything unknown.
   */
  private def rowsIgnoreOrder(plan: SparkPlan): Boolean = plan match {
    case _: ProjectExec | _: FilterExec | _: ExpandExec | _: GenerateExec | _: UnionExec |
        _: CoalesceExec | _: BaseJoinExec =>
      isDeterministic(plan)
    case _ => false
  }

  private def isDeterministic(plan: SparkPlan): Boolean = plan.expressions.forall(_.deterministic)
}
