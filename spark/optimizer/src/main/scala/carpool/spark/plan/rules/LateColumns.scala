package carpool.spark.plan.rules

import carpool.spark.expression.Total
import carpool.spark.operators.StableSortExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioningLike
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.window.WindowExec

/**
 * Sends fewer values to windows, and changes no row. Spark computes all that a query selects before
 * its windows, and carries it through their shuffle. See journal/fewer-exchanges.md.
 *
 * @param isReadTwice tells the exchanges that two parts of the query share, and must go on sharing
 */
final class LateColumns(isReadTwice: SparkPlan => Boolean) extends PredicateHelper {

  /** The plan must be [[Repeatable]]. */
  def apply(plan: SparkPlan): SparkPlan = plan match {
    case FilterExec(test, Windows(steps @ Seq(_, _*), exchange)) if mayChange(steps, exchange) =>
      plan.withNewChildren(Seq(narrowed(steps, exchange, Some(test))))
    case Windows(steps @ Seq(_: WindowExec, _*), exchange) if mayChange(steps, exchange) =>
      narrowed(steps, exchange, None)
    case _ => plan.mapChildren(apply)
  }

  /** A subquery is planned apart, and must not run users' code or `observe()` a second time. */
  private def mayChange(steps: Seq[SparkPlan], exchange: ShuffleExchangeExec): Boolean =
    steps.exists(_.isInstanceOf[WindowExec]) && !UserFunctions.areIn(exchange) &&
      !exchange.exists(_.isInstanceOf[CollectMetricsExec]) && !isReadTwice(exchange)

  /** Windows with their sorts, from the top down, and the exchange beneath them. */
  private object Windows {
    def unapply(plan: SparkPlan): Option[(Seq[SparkPlan], ShuffleExchangeExec)] = plan match {
      case exchange @ ShuffleExchangeExec(_: HashPartitioningLike, _, _, _) => Some(Nil -> exchange)
      case _: WindowExec | _: StableSortExec | _: ProjectExec if isCheapOrWindow(plan) =>
        unapply(plan.children.head).map { case (steps, exchange) => (plan +: steps, exchange) }
      case _ => None
    }

    private def isCheapOrWindow(plan: SparkPlan) = plan match {
      case ProjectExec(columns, _) => columns.forall(_.isInstanceOf[Attribute])
      case _ => true
    }
  }

  private def over(steps: Seq[SparkPlan], input: SparkPlan): SparkPlan =
    steps.foldRight(input)((step, child) => step.withNewChildren(Seq(child)))

  /** A constant, or a second name for a column that is sent anyway, is added after the windows. */
  private def narrowed(
      steps: Seq[SparkPlan],
      exchange: ShuffleExchangeExec,
      laterTest: Option[Expression]
  ): SparkPlan = {
    val read = readBy(steps, exchange) ++ AttributeSet(laterTest.toSeq.flatMap(_.references))
    val (sent, late) = apply(exchange.child) match {
      case rows @ ProjectExec(columns, child) if !steps.exists(_.isInstanceOf[ProjectExec]) =>
        val copies = copiesAmong(columns, read)
        val kept = columns.filterNot(column => copies.contains(column.exprId))
        if (copies.isEmpty || kept.isEmpty) (rows, Map.empty[ExprId, NamedExpression])
        else (ProjectExec(kept, child), copies)
      case rows => (rows, Map.empty[ExprId, NamedExpression])
    }
    val input = laterTest.fold(sent)(blanked(_, read, sent))
    val windows = over(steps, exchange.withNewChildren(Seq(input)))
    if (late.isEmpty) windows
    else ProjectExec(steps.head.output.map(it => late.getOrElse(it.exprId, it)), windows)
  }

  private def copiesAmong(
      columns: Seq[NamedExpression],
      read: AttributeSet
  ): Map[ExprId, NamedExpression] = {
    def source(column: NamedExpression) = column match {
      case Alias(value, _) => value
      case other => other
    }
    val (needed, carried) = columns.partition(column => read.contains(column.toAttribute))
    val sent = (needed ++ carried).distinctBy(source(_).canonicalized)
    carried.collect {
      case copy @ Alias(_: Literal, _) => copy.exprId -> copy
      case copy if !sent.exists(_.exprId == copy.exprId) && copy.deterministic =>
        val original = sent.find(source(_).semanticEquals(source(copy))).get.toAttribute
        copy.exprId -> Alias(original, copy.name)(copy.exprId, copy.qualifier, Some(copy.metadata))
    }.toMap
  }

  private def readBy(steps: Seq[SparkPlan], exchange: ShuffleExchangeExec): AttributeSet =
    AttributeSet(steps.filterNot(_.isInstanceOf[ProjectExec]).flatMap(_.references)) ++
      exchange.outputPartitioning.asInstanceOf[HashPartitioningLike].references

  /**
   * A window must see the rows that a later filter drops, but only the columns that it reads. The
   * others are sent as nulls in those rows. That is left to filters that look for a few values.
   */
  private def blanked(test: Expression, read: AttributeSet, rows: SparkPlan): SparkPlan = {
    val early = splitConjunctivePredicates(test).filter { part =>
      part.references.subsetOf(rows.outputSet) && Total(part) && looksForValues(part)
    }
    val columns = rows.output.map { column =>
      if (early.isEmpty || read.contains(column) || !column.nullable) column
      else {
        val value = If(early.reduce(And), column, Literal(null, column.dataType))
        Alias(value, column.name)(column.exprId, column.qualifier, Some(column.metadata))
      }
    }
    if (columns == rows.output) rows else ProjectExec(columns, rows)
  }

  private def looksForValues(test: Expression): Boolean = test match {
    case Equality(_: Attribute, _: Literal) | InSet(_: Attribute, _) => true
    case In(_: Attribute, values) => values.forall(_.isInstanceOf[Literal])
    case Or(left, right) => looksForValues(left) && looksForValues(right)
    case _ => false
  }
}
