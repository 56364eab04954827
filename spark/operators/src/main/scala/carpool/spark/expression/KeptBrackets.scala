package carpool.spark.expression

import org.apache.spark.sql.catalyst.expressions.{Add, Expression, Multiply, TaggingExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.{DoubleType, FloatType}

/**
 * Spark's canonical form takes `(a + b) + c` for `a + (b + c)`, although doubles round differently in
 * each. Whatever looks for equal expressions would compute only one of them. If a query has such a pair,
 * this makes its brackets part of that form.
 */
object KeptBrackets extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    val all = plan.flatMap(_.expressions).flatMap(_.collect { case it if rounds(it) => it })
    val hasAPair = all.groupBy(_.canonicalized).values.exists { alike =>
      alike.size > 1 && alike.distinctBy(_.transformUp(bracketing).canonicalized).size > 1
    }
    if (hasAPair) plan.transformUp { case operator => operator.transformExpressionsUp(bracketing) }
    else plan
  }

  private val bracketing: PartialFunction[Expression, Expression] = {
    case outer if rounds(outer) =>
      outer.mapChildren(inner => if (inner.getClass == outer.getClass) Brackets(inner) else inner)
  }

  private def rounds(node: Expression) = node match {
    case _: Add | _: Multiply => node.dataType == DoubleType || node.dataType == FloatType
    case _ => false
  }
}

/** Has its child's value. */
final case class Brackets(child: Expression) extends TaggingExpression {
  override def nullIntolerant: Boolean = true
  override def sql: String = child.sql

  override protected def withNewChildInternal(newChild: Expression): Brackets = copy(newChild)
}
