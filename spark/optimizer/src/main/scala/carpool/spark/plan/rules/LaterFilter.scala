package carpool.spark.plan.rules

import scala.util.Try

import carpool.spark.expression.Total
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.window.WindowExec

/**
 * The tests that an operator's rows must pass further up, beyond windows that need all of them. A row
 * that fails a test needs no true value in any column but those that are `read`.
 *
 * @param tests each is [[Total]]
 * @param read by the operators up to the topmost of those filters, and by that filter
 */
final case class LaterFilter(tests: Seq[Expression], read: AttributeSet) {

  /** With only the tests that need no other columns than these. */
  def over(columns: AttributeSet): LaterFilter =
    copy(tests = tests.filter(_.references.subsetOf(columns)))

  def mayBlank(column: Attribute): Boolean =
    tests.nonEmpty && !read.contains(column) && blankOf(column).nonEmpty

  /** Spark has no default value for some types, such as geometry. */
  private def blankOf(column: Attribute): Option[Literal] =
    if (column.nullable) Some(Literal(null, column.dataType))
    else Try(Literal.default(column.dataType)).toOption

  /** The column under its own name, but if possible with a constant in the rows that will be dropped. */
  def blanked(column: Attribute): NamedExpression =
    if (!mayBlank(column)) column
    else {
      val value = If(tests.reduce(And), column, blankOf(column).get)
      Alias(value, column.name)(column.exprId, column.qualifier, Some(column.metadata))
    }
}

object LaterFilter extends PredicateHelper {
  val Absent: LaterFilter = LaterFilter(Nil, AttributeSet.empty)

  /** It is absent unless all copies of the operator in the query have the same. */
  def above(operator: SparkPlan, query: SparkPlan): LaterFilter = {
    def search(plan: SparkPlan, later: LaterFilter): Seq[LaterFilter] =
      if (plan == operator) Seq(later) else plan.children.flatMap(search(_, beneath(plan, later)))
    search(query, Absent).distinct match {
      case Seq(only) => only
      case _ => Absent
    }
  }

  /** For the rows that go into `plan`, given the filter for those that come out. */
  def beneath(plan: SparkPlan, later: LaterFilter): LaterFilter = {
    def reading(columns: AttributeSet) =
      if (later.tests.isEmpty) Absent else later.copy(read = later.read ++ columns)
    plan match {
      case FilterExec(condition, _) =>
        val own = splitConjunctivePredicates(condition).filter(Total(_))
        val tests = later.tests ++ own.filter(comparesAColumn)
        if (tests.isEmpty) Absent else LaterFilter(tests, later.read ++ condition.references)
      case ProjectExec(columns, _) =>
        reading(AttributeSet(columns.filterNot(_.isInstanceOf[Attribute]).flatMap(_.references)))
      case _: WindowExec | _: SortExec => reading(plan.references)
      case ShuffleExchangeExec(keys: HashPartitioning, _, _, _) => reading(keys.references)
      case _ => Absent
    }
  }

  /** Such a test is cheap, and is likely to drop many rows. */
  private def comparesAColumn(test: Expression): Boolean = test match {
    case BinaryComparison(_: Attribute, _: Literal) | InSet(_: Attribute, _) => true
    case In(_: Attribute, values) => values.forall(_.isInstanceOf[Literal])
    case Or(left, right) => comparesAColumn(left) && comparesAColumn(right)
    case _ => false
  }
}
