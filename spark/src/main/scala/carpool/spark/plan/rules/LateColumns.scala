package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.window.WindowExec

/**
 * Sends fewer values to windows, and changes no row. Spark computes all that a query selects before
 * its windows, and carries it through their shuffle. See journal/fewer-exchanges.md.
 */
object LateColumns extends PredicateHelper {

  /** The plan must be [[Repeatable]]. */
  def apply(plan: SparkPlan): SparkPlan = withoutCopies(plan).transformUp {
    case filter @ FilterExec(test, Windows(steps, exchange)) =>
      blanked(test, steps, exchange).fold(filter)(it => filter.copy(child = over(steps, it)))
  }

  /** Windows with their sorts, from the top down, and the exchange beneath them. */
  private object Windows {
    def unapply(plan: SparkPlan): Option[(Seq[SparkPlan], ShuffleExchangeExec)] = plan match {
      case exchange @ ShuffleExchangeExec(_: HashPartitioning, _, _, _) => Some(Nil -> exchange)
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
  private def withoutCopies(plan: SparkPlan): SparkPlan = plan match {
    case Windows(steps @ Seq(_: WindowExec, _*), exchange) =>
      val lower = exchange.withNewChildren(Seq(withoutCopies(exchange.child)))
      lower.children.head match {
        case ProjectExec(columns, rows) if !steps.exists(_.isInstanceOf[ProjectExec]) =>
          val late = copiesAmong(columns, readBy(steps, exchange))
          val sent = ProjectExec(columns.filterNot(column => late.contains(column.exprId)), rows)
          if (late.isEmpty || sent.output.isEmpty) over(steps, lower)
          else
            ProjectExec(
              plan.output.map(column => late.getOrElse(column.exprId, column)),
              over(steps, lower.withNewChildren(Seq(sent)))
            )
        case _ => over(steps, lower)
      }
    case _ => plan.mapChildren(withoutCopies)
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
      exchange.outputPartitioning.asInstanceOf[HashPartitioning].references

  /**
   * A window must see the rows that a later filter drops, but only the columns that it reads. The
   * others are sent as nulls in those rows. That is left to filters that look for a few values.
   */
  private def blanked(
      test: Expression,
      steps: Seq[SparkPlan],
      exchange: ShuffleExchangeExec
  ): Option[SparkPlan] = {
    val rows = exchange.child
    val read = readBy(steps, exchange) ++ test.references
    val early = splitConjunctivePredicates(test).filter { part =>
      part.references.subsetOf(rows.outputSet) && looksForValues(part)
    }
    val columns = rows.output.map { column =>
      if (early.isEmpty || read.contains(column) || !column.nullable) column
      else {
        val value = If(early.reduce(And), column, Literal(null, column.dataType))
        Alias(value, column.name)(column.exprId, column.qualifier, Some(column.metadata))
      }
    }
    Option.when(columns != rows.output && steps.exists(_.isInstanceOf[WindowExec])) {
      exchange.withNewChildren(Seq(ProjectExec(columns, rows)))
    }
  }

  private def looksForValues(test: Expression): Boolean = test match {
    case Equality(_: Attribute, _: Literal) | InSet(_: Attribute, _) => true
    case In(_: Attribute, values) => values.forall(_.isInstanceOf[Literal])
    case Or(left, right) => looksForValues(left) && looksForValues(right)
    case _ => false
  }
}
