package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, First, Max}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Expand, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * An optimiser rule without which the same query has several plans.
 *
 * For an aggregate with several DISTINCTs, Spark expands each row once for each of them, tags the
 * copies with a `gid`, and aggregates twice. It numbers the copies, and orders their columns, by
 * hash codes of expression ids, which depend on what else the JVM has planned. Rows would reach
 * other partitions in every attempt. This puts both in the order in which the query uses them.
 */
object DistinctsInQueryOrder extends Rule[LogicalPlan] {

  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case outer @ Aggregate(_, results, inner @ Aggregate(_, _, expand: Expand, _), _) =>
      expand.output.find(c => tagsCopies(c, expand) && isOnlyTested(c, outer, inner)).fold(outer) {
        gid =>
          val (newResults, newExpand) = renumber(results, expand, gid)
          val newInner = orderColumns(inner, newExpand, distinctColumns(outer, inner, gid))
          withoutFirsts(
            outer.copy(aggregateExpressions = newResults, child = newInner),
            newInner,
            gid
          )
      }
  }

  private def tagsCopies(column: Attribute, expand: Expand): Boolean = column.name == "gid" && {
    val values = expand.projections.map(_(expand.output.indexOf(column)))
    values.collect { case IntegerLiteral(n) => n }.distinct.size == values.size
  }

  /** Then its values can't reach the result, even if it is a user's column with the same name. */
  private def isOnlyTested(gid: Attribute, outer: Aggregate, inner: Aggregate): Boolean = {
    def readsValue(expression: Expression): Boolean = expression match {
      case EqualTo(_: Attribute, IntegerLiteral(_)) => false
      case column: Attribute => column.exprId == gid.exprId
      case other => other.children.exists(readsValue)
    }
    inner.expressions.forall(e => e == gid || !e.references.contains(gid)) &&
    !outer.groupingExpressions.exists(_.references.contains(gid)) &&
    !outer.aggregateExpressions.exists(readsValue)
  }

  /** Zero tags the copy for the aggregates without DISTINCT, and is left alone. */
  private def renumber(results: Seq[NamedExpression], expand: Expand, gid: Attribute) = {
    val tested: PartialFunction[Expression, Int] = {
      case EqualTo(tag: Attribute, IntegerLiteral(n)) if n > 0 && tag.exprId == gid.exprId => n
    }
    val used = results.flatMap(_.collect(tested)).distinct
    val newGid = used.zip(used.sorted).toMap.withDefault(identity)
    val newResults =
      results.map(_.transformUp(tested.andThen(n => EqualTo(gid, Literal(newGid(n))))))

    val column = expand.output.indexOf(gid)
    val copies = expand.projections
      .map(copy => newGid(IntegerLiteral.unapply(copy(column)).get) -> copy)
      .sortBy(_._1)
      .map { case (n, copy) => copy.updated(column, Literal(n)) }
    (newResults.map(_.asInstanceOf[NamedExpression]), expand.copy(projections = copies))
  }

  /**
   * Spark carries each aggregate without DISTINCT through the outer one with `first`, which would make
   * the order of the rows matter. Each group has only one such row, so `max` gives the same value.
   */
  private def withoutFirsts(outer: Aggregate, inner: Aggregate, gid: Attribute): Aggregate = {
    val expand = inner.child.asInstanceOf[Expand]
    val values = inner.groupingExpressions.diff(outer.groupingExpressions :+ gid)
    val hasOneRow = expand.projections.filter(_(expand.output.indexOf(gid)) == Literal(0)).forall {
      copy => values.forall(value => copy.lift(expand.output.indexOf(value)).exists(_.foldable))
    }
    if (!hasOneRow) outer
    else
      outer.transformExpressions {
        case call @ AggregateExpression(
              First(value, true),
              _,
              false,
              Some(EqualTo(`gid`, IntegerLiteral(0))),
              _
            ) if UnsafeRow.isMutable(value.dataType) && RowOrdering.isOrderable(value.dataType) =>
          call.copy(aggregateFunction = Max(value))
      }
  }

  /** The arguments of the DISTINCTs, in the order of their first use. */
  private def distinctColumns(outer: Aggregate, inner: Aggregate, gid: Attribute): Seq[ExprId] = {
    def ids(expressions: Seq[Expression]) =
      expressions.flatMap(_.collect { case column: Attribute => column.exprId }).distinct
    ids(outer.aggregateExpressions)
      .intersect(ids(inner.groupingExpressions))
      .diff(ids(outer.groupingExpressions :+ gid))
  }

  private def orderColumns(inner: Aggregate, expand: Expand, wanted: Seq[ExprId]): Aggregate = {
    // The wanted columns change places with each other, and the rest stay where they are.
    def positions(columns: Seq[Expression]): Seq[Int] = {
      val sources = wanted
        .map(id =>
          columns.indexWhere(PartialFunction.cond(_) { case c: Attribute => c.exprId == id })
        )
        .filter(_ >= 0)
      columns.indices.map(sources.sorted.zip(sources).toMap.withDefault(identity))
    }
    val moved = positions(expand.output)
    inner.copy(
      groupingExpressions = positions(inner.groupingExpressions).map(inner.groupingExpressions),
      aggregateExpressions = positions(inner.aggregateExpressions).map(inner.aggregateExpressions),
      child = Expand(expand.projections.map(moved.map(_)), moved.map(expand.output), expand.child)
    )
  }
}
