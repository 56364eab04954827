package carpool.spark.lake.cache

import carpool.spark.expression.Total
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count, Max, Min}
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Where a scan stands in its query.
 *
 * @param above the operators that its rows pass through, the nearest first
 */
private[cache] final class ScanPlace(val scan: LogicalPlan, above: List[LogicalPlan])
    extends PredicateHelper {

  /** Those of the filter that is right above it. */
  val conditions: Seq[Expression] = above.headOption.toSeq.flatMap {
    case filter: Filter => splitConjunctivePredicates(filter.condition)
    case _ => Nil
  }

  /** Whether the query's rows may depend on the files or the splits that the scan's come from. */
  def isSeen: Boolean = {
    // The readers of a common table expression are not above it, but beside it.
    val readers =
      if (above.exists(_.isInstanceOf[CTERelationDef])) above.last.collect { case it => it }
      else above
    readers.exists(it => it.isInstanceOf[Sample] || !it.expressions.forall(_.deterministic))
  }

  private val (narrow, wide) = above.span {
    case _: Filter | _: Project | _: Generate | _: Expand | _: Union => true
    case _ => false
  }

  /** Whether its rows go to an operator that needs them by key. Only then is a copy of use. */
  def isShuffled: Boolean = wide.headOption.exists {
    case aggregate: Aggregate => aggregate.groupingExpressions.nonEmpty
    case _: Join | _: Window | _: WindowGroupLimit | _: RepartitionByExpression => true
    case _: FlatMapGroupsInPandas | _: FlatMapCoGroupsInPandas => true
    case _ => false
  }

  /** Whether a join or a subquery might let Spark skip most files while the query runs. */
  def mayBePrunedBy(columns: AttributeSet): Boolean = upToLastPruner(columns).nonEmpty

  /**
   * Whether the query might throw for a row of the files that Spark would skip in that way.
   *
   * @param tests those of its [[conditions]] that are evaluated for each row
   */
  def mayFailUnlessPrunedBy(columns: AttributeSet, tests: Seq[Expression]): Boolean = {
    val operators = upToLastPruner(columns)
    val others = if (conditions.isEmpty) operators else operators.drop(1)
    operators.nonEmpty && !(tests ++ others.flatMap(_.expressions)).forall(cannotThrow)
  }

  /** A subquery does not get the rows, but only the values that it is compared with. */
  private def cannotThrow(expression: Expression): Boolean = expression match {
    case _: InSubquery | _: SubqueryExpression => expression.children.forall(cannotThrow)
    case _: AggregateExpression | _: Count | _: Min | _: Max =>
      expression.children.forall(cannotThrow)
    case other => Total.isListed(other) && other.children.forall(cannotThrow)
  }

  /** The operators up to the last one that may prune by these columns, whatever they are called there. */
  private def upToLastPruner(columns: AttributeSet): List[LogicalPlan] = {
    val carried = above.zip(scan :: above).scanLeft(columns) {
      case (known, (union: Union, child)) =>
        known ++ AttributeSet(union.output.zip(child.output).collect {
          case (outer, inner) if known.contains(inner) => outer
        })
      case (known, (operator, _)) =>
        known ++ AttributeSet(operator.expressions.collect {
          case alias: Alias if alias.references.intersect(known).nonEmpty && isOfOneRow(alias) =>
            alias.toAttribute
        })
    }
    val last = above.zip(carried).lastIndexWhere { case (operator, known) =>
      val tests = operator match {
        case join: Join => join.condition.toSeq
        case filter: Filter =>
          splitConjunctivePredicates(filter.condition).filter(SubqueryExpression.hasSubquery)
        case _ => Nil
      }
      tests.exists(_.references.intersect(known).nonEmpty)
    }
    above.take(last + 1)
  }

  private def isOfOneRow(value: Expression): Boolean =
    !value.exists(it => it.isInstanceOf[AggregateExpression] || it.isInstanceOf[WindowExpression])

  /** The share of a row's bytes that the query uses, by its columns' types. */
  def share: Double = {
    val (filters, rest) = above.span(_.isInstanceOf[Filter])
    val used = rest.headOption match {
      case Some(top @ (_: Project | _: Aggregate)) =>
        (top :: filters).map(_.references).reduce(_ ++ _)
      case _ => scan.outputSet
    }
    val sizes = scan.output.map(it => used.contains(it) -> it.dataType.defaultSize.toDouble)
    sizes.filter(_._1).map(_._2).sum / sizes.map(_._2).sum.max(1)
  }

  /** The same each time that one query is planned, and for few other queries. */
  def outline: String = (narrow ++ wide.take(1))
    .map(it => s"${it.nodeName} ${it.expressions.map(_.toString.replaceAll("#\\d+", ""))}")
    .mkString("\n")
}
