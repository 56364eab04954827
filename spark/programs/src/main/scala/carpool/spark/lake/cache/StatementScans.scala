package carpool.spark.lake.cache

import carpool.spark.program.compat.ThreadScope
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Attribute, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern.PLAN_EXPRESSION
import org.apache.spark.sql.execution.command.DataWritingCommand
import org.apache.spark.sql.execution.dynamicpruning.RowLevelOperationRuntimeGroupFiltering

/**
 * Finds and replaces all the scans of a statement at once, with those of its subqueries.
 *
 * Spark optimises each subquery by itself, before the statement, and would plan its scans for good. So
 * there a scan is hidden. Once the statement has been seen whole, the scan is replaced or put back, and
 * its subquery is optimised again. See journal/one-way-to-read-a-table.md.
 */
private[cache] object StatementScans {

  /** @param isPlanned whether it lies in a subquery, in which it was not hidden */
  final case class Found(place: ScanPlace, isPlanned: Boolean)

  private final case class Hidden(scan: LogicalPlan) extends LeafNode {
    override def output: Seq[Attribute] = scan.output
    override def computeStats(): Statistics = scan.stats
  }

  private val isRepeating = new ThreadScope(false)

  def hide(subquery: Subquery)(isWanted: LogicalPlan => Boolean): LogicalPlan =
    subquery.transformUp { case leaf: LeafNode if isWanted(leaf) => Hidden(leaf) }

  /**
   * Whether the subquery that Spark is optimising belongs to a statement whose scans have been replaced.
   * Spark adds such a one itself, to choose the files that a `MERGE`, `UPDATE` or `DELETE` rewrites.
   */
  def areReplaced: Boolean = isRepeating.value || StackWalker.getInstance.walk(
    _.anyMatch(_.getClassName == classOf[RowLevelOperationRuntimeGroupFiltering].getName)
  )

  def in(statement: LogicalPlan): Seq[Found] = {
    def visit(operator: LogicalPlan, above: List[LogicalPlan], isInSubquery: Boolean): Seq[Found] =
      operator.subqueries.flatMap(visit(_, Nil, isInSubquery = true)) ++ (operator match {
        case Hidden(scan) => Seq(Found(new ScanPlace(scan, above), isPlanned = false))
        case _: LeafNode if above.exists(mayChangeItsRelation) => Nil
        case scan: LeafNode => Seq(Found(new ScanPlace(scan, above), isInSubquery))
        case _ => operator.children.flatMap(visit(_, operator :: above, isInSubquery))
      })
    visit(statement, Nil, isInSubquery = false)
  }

  /** @param plans each stands for a scan and the filter that is right above it */
  def replaced(
      session: SparkSession,
      statement: LogicalPlan,
      plans: Seq[(ScanPlace, LogicalPlan)]
  ): LogicalPlan = {
    def planOf(leaf: LogicalPlan, filter: List[Filter]) = {
      val here = new ScanPlace(revealed(leaf), filter)
      plans.collectFirst {
        case (place, plan) if (place.scan eq here.scan) && place.conditions == here.conditions =>
          plan
      }
    }
    def visit(operator: LogicalPlan, isOutermost: Boolean): LogicalPlan = {
      val withScans = operator match {
        case filter @ Filter(_, leaf: LeafNode) =>
          planOf(leaf, List(filter)).getOrElse(filter.mapChildren(revealed))
        case leaf: LeafNode => planOf(leaf, Nil).getOrElse(revealed(leaf))
        case other => other.mapChildren(visit(_, isOutermost))
      }
      withScans.transformExpressionsWithPruning(_.containsPattern(PLAN_EXPRESSION)) {
        case subquery: SubqueryExpression =>
          val changed = subquery.withNewPlan(visit(subquery.plan, isOutermost = false))
          if (isOutermost && hidesAScan(subquery.plan)) optimised(session, changed) else changed
      }
    }
    if (plans.isEmpty && !hidesAScan(statement)) statement
    else visit(statement, isOutermost = true)
  }

  private def optimised(session: SparkSession, subquery: SubqueryExpression) =
    isRepeating.withValue(true) {
      val holder = Filter(subquery, OneRowRelation())
      session.sessionState.optimizer.OptimizeSubqueries(holder).expressions.head
    }

  private def hidesAScan(plan: LogicalPlan): Boolean =
    plan.collectWithSubqueries { case hidden: Hidden => hidden }.nonEmpty

  private def revealed(leaf: LogicalPlan): LogicalPlan = leaf match {
    case Hidden(scan) => scan
    case other => other
  }

  /** The relation under a command that is no write, such as a DELETE, may be the one that it changes. */
  private def mayChangeItsRelation(operator: LogicalPlan): Boolean = operator match {
    case _: V2WriteCommand | _: DataWritingCommand => false
    case other => other.isInstanceOf[Command]
  }
}
