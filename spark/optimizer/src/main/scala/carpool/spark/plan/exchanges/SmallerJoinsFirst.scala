package carpool.spark.plan.exchanges

import carpool.spark.expression.Total
import carpool.spark.plan.StoredTable
import org.apache.spark.sql.types.NumericType
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{ColumnPruning, JoinSelectionHelper}
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Turns `(log JOIN orders) JOIN customers` into `log JOIN (orders JOIN customers)`, where the first
 * would shuffle all of a far larger table's rows twice. It goes by the tables' sizes alone, so it
 * leaves a query alone if a filter or a hint suggests that its author knew better. See
 * journal/join-order.md.
 */
object SmallerJoinsFirst extends Rule[LogicalPlan] with PredicateHelper with JoinSelectionHelper {

  /** The smaller table is shuffled once more, and with the third table's columns. */
  private val MinRatioOfRows = 4

  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case join @ PlainJoin(left, right, keys) =>
      Seq(left -> right, right -> left).iterator
        .filter { case (_, third) => isShuffled(third) }
        .flatMap { case (joined, third) => sunk(joined, third, join, keys -- third.outputSet) }
        .nextOption()
        .fold[LogicalPlan](join)(rows => ColumnPruning(Project(join.output, rows)))
  }

  /** `joined`, with `third` joined to the one of its tables that has the `keys`. */
  private def sunk(
      joined: LogicalPlan,
      third: LogicalPlan,
      join: Join,
      keys: AttributeSet
  ): Option[LogicalPlan] = joined match {
    case Project(columns, child) if keys.subsetOf(child.outputSet) && joined.deterministic =>
      sunk(child, third, join, keys).map(Project(columns ++ third.output, _))
    case earlier @ PlainJoin(_, _, earlierKeys) =>
      for {
        own <- earlier.children.find(side => keys.subsetOf(side.outputSet))
        other <- earlier.children.find(side => (side ne own) && isWhole(side))
        pays = isShuffled(own) && !keys.subsetOf(earlierKeys) &&
          rowsOf(other) >= MinRatioOfRows * rowsOf(own) && rowsOf(own) >= rowsOf(third)
        rows <-
          if (pays) Some(join.copy(left = own, right = third)) else sunk(own, third, join, keys)
      } yield earlier.mapChildren(side => if (side eq own) rows else side)
    case _ => None
  }

  /** Its condition may be tested on rows that the query would have dropped. */
  private object PlainJoin {
    def unapply(join: Join): Option[(LogicalPlan, LogicalPlan, AttributeSet)] = join match {
      case Join(left, right, Inner, Some(condition), JoinHint.NONE) =>
        val isOnColumns = splitConjunctivePredicates(condition).forall {
          case EqualTo(Column(one), Column(other)) =>
            left.outputSet.contains(one) != left.outputSet.contains(other)
          case _ => false
        }
        Option.when(isOnColumns && Total(condition))((left, right, condition.references))
      case _ => None
    }
  }

  private object Column {
    def unapply(value: Expression): Option[Attribute] = value match {
      case column: Attribute => Some(column)
      case Cast(column: Attribute, wider: NumericType, _, _) =>
        Option.when(Cast.canUpCast(column.dataType, wider))(column)
      case _ => None
    }
  }

  private def isShuffled(plan: LogicalPlan): Boolean =
    rowsOf(plan).isFinite && !canBroadcastBySize(plan, conf)

  /** Whether no filter drops a row of its tables, except for having a null. */
  private def isWhole(plan: LogicalPlan): Boolean = rowsOf(plan).isFinite && !plan.exists {
    case Filter(test, _) => !splitConjunctivePredicates(test).forall(_.isInstanceOf[IsNotNull])
    case _ => false
  }

  /** Those of its largest table, or infinity if it is more than tables that are filtered and joined. */
  private def rowsOf(plan: LogicalPlan): Double = plan match {
    case table: StoredTable => table.snapshot.plannedRows.toDouble
    case _: Project | _: Filter | PlainJoin(_, _, _) if plan.deterministic =>
      plan.children.map(rowsOf).max
    case _ => Double.PositiveInfinity
  }
}
