package carpool.spark.plan.rules

import carpool.spark.operators.Aggregates
import org.apache.spark.sql.catalyst.expressions.{Expression, InputFileName}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.window.WindowExecBase

/**
 * Finds the values that depend on the layout of rows, and that a query may compute twice. `rand(7)`
 * depends on each row's partition and its place there. Every reader of a view has its own copy of the
 * view's plan, often with other columns, and a rule might change one copy and not the other. So no
 * rule may change anything beneath such a value.
 *
 * Operators count as copies if they compute the same kind of value from the same tables.
 *
 * @param sourceOf names what a leaf reads, whichever of its columns and chunks
 */
private[plan] final class RepeatedReads(
    query: SparkPlan,
    sourceOf: SparkPlan => String
) {
  import RepeatedReads._

  private val (drawnTwice, orderedTwice) = {
    val subqueries = query.subqueriesAll
    val draws = (query +: subqueries).flatMap(readingsIn(_, drawnBy))
    // Spark does not promise that these agree. But a query that compares a value with its own
    // maximum counts on it, and a subquery is never planned again.
    val ordered = subqueries.flatMap(readingsIn(_, orderedBy)).toSet
    (
      draws.diff(draws.distinct).toSet,
      if (ordered.isEmpty) ordered else readingsIn(query, orderedBy).filter(ordered).toSet
    )
  }

  def areAny: Boolean = drawnTwice.nonEmpty || orderedTwice.nonEmpty

  /** Whether the operator computes such a value. */
  def isOne(operator: SparkPlan): Boolean =
    drawnTwice.nonEmpty && readingsOf(operator, drawnBy).exists(drawnTwice) ||
      orderedTwice.nonEmpty && readingsOf(operator, orderedBy).exists(orderedTwice)

  /** Operators above one another read the same copy of the rows, so they count once. */
  private def readingsIn(plan: SparkPlan, kindsOf: Kinds): Seq[Reading] = {
    val below = plan.children.flatMap(readingsIn(_, kindsOf))
    below ++ readingsOf(plan, kindsOf).filterNot(below.contains)
  }

  private def readingsOf(operator: SparkPlan, kindsOf: Kinds): Seq[Reading] = {
    lazy val tables = operator.collectLeaves().map(sourceOf)
    kindsOf(operator).distinct.map(Reading(_, tables.toSet))
  }
}

private object RepeatedReads {
  private final case class Reading(kind: Class[_], tables: Set[String])

  private type Kinds = SparkPlan => Seq[Class[_]]

  /** Samples, random values, row ids and users' functions that may be any of those. */
  private def drawnBy(operator: SparkPlan): Seq[Class[_]] = operator match {
    case _: SampleExec => Seq(operator.getClass)
    case _ => operator.expressions.flatMap(draws)
  }

  private def draws(value: Expression): Seq[Class[_]] = value match {
    case _: InputFileName | _: KnownDeterministic | _: ExecSubqueryExpression => Nil
    case _ if value.deterministic => Nil
    case _ if value.children.forall(_.deterministic) => Seq(value.getClass)
    case _ => value.children.flatMap(draws)
  }

  /** Which rows a limit keeps, how a window breaks ties, and how a sum of doubles is rounded. */
  private def orderedBy(operator: SparkPlan): Seq[Class[_]] = operator match {
    case _: LimitExec | _: TakeOrderedAndProjectExec => Seq(classOf[LimitExec])
    case _: WindowExecBase => Seq(classOf[WindowExecBase])
    case aggregate: BaseAggregateExec
        if !Aggregates.ignoresOrder(Aggregates.withFloatExtremes(aggregate)) =>
      aggregate.aggregateExpressions.map(_.aggregateFunction.getClass)
    case _ => Nil
  }
}
