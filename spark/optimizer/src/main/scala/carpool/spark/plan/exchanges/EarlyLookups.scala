package carpool.spark.plan.exchanges

import carpool.spark.expression.Total
import carpool.spark.plan.StoredTable
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.plans.{Inner, LeftOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Turns `(facts JOIN dimension) JOIN other` into `facts JOIN (dimension JOIN other)`, where the second
 * join's keys all come from the dimension. The joined facts are then not shuffled a second time, and
 * the smaller table is instead. See journal/fewer-exchanges.md.
 */
object EarlyLookups extends Rule[LogicalPlan] with PredicateHelper with JoinSelectionHelper {

  /** The facts must have so many times the dimension's rows. */
  private val MinRowRatio = 4

  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case join @ Join(left, other, Inner | LeftOuter, Some(keys), JoinHint.NONE)
        if areEqualColumns(keys) && isShuffled(other) && !other.exists(!_.deterministic) =>
      pushed(join, left).fold[LogicalPlan](join)(Project(join.output, _))
  }

  /** `plan` with the columns of `lookup`'s right side, if that join can be moved to a dimension. */
  private def pushed(lookup: Join, plan: LogicalPlan): Option[LogicalPlan] = {
    val keys = lookup.condition.get.references -- lookup.right.outputSet
    def suits(dimension: LogicalPlan, facts: LogicalPlan) =
      keys.subsetOf(dimension.outputSet) && isShuffled(dimension) &&
        rowsOfWholeTable(dimension).zip(rowsOfWholeTable(facts)).exists { case (few, many) =>
          many >= MinRowRatio * few
        } && lookup.right.collectLeaves().forall {
          rowsOfWholeTable(_).exists(_ * MinRowRatio <= rowsOfWholeTable(facts).get)
        }
    plan match {
      case Project(columns, child)
          if columns.forall(_.isInstanceOf[Attribute]) && keys.subsetOf(child.outputSet) =>
        val added = lookup.output.filter(lookup.right.outputSet.contains)
        pushed(lookup, child).map(Project(columns ++ added, _))
      case join @ Join(left, right, Inner, Some(on), JoinHint.NONE)
          if areEqualColumns(on) && suits(right, left) =>
        Some(join.copy(right = lookup.copy(left = right)))
      case join @ Join(left, right, Inner, Some(on), JoinHint.NONE)
          if areEqualColumns(on) && suits(left, right) =>
        Some(join.copy(left = lookup.copy(left = left)))
      // An inner join in between might have dropped most rows before the lookup.
      case join @ Join(left, _, LeftOuter, on, JoinHint.NONE)
          if on.forall(_.deterministic) && keys.subsetOf(left.outputSet) =>
        pushed(lookup, left).map(rows => join.copy(left = rows))
      case _ => None
    }
  }

  /** The condition will be tested on rows that the query would have dropped. */
  private def areEqualColumns(condition: Expression): Boolean =
    Total(condition) && splitConjunctivePredicates(condition).forall {
      case EqualTo(_: Attribute, _: Attribute) => true
      case _ => false
    }

  private def isShuffled(side: LogicalPlan): Boolean = !canBroadcastBySize(side, conf)

  private def rowsOfWholeTable(plan: LogicalPlan): Option[Long] = plan match {
    case StoredTable(snapshot, _) => Some(snapshot.plannedRows)
    case Project(columns, child) if columns.forall(_.deterministic) => rowsOfWholeTable(child)
    case Filter(test, child)
        if splitConjunctivePredicates(test).forall(_.isInstanceOf[IsNotNull]) =>
      rowsOfWholeTable(child)
    case _ => None
  }
}
