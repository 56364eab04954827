package carpool.spark.expression

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.types.DataType

/**
 * Has its child's value, and hides the child's parts from Spark's search for common subexpressions.
 * A projection computes those first and for every row, so a second `price / qty` defeats the guard in
 * `qty <> 0 AND price / qty > 1`. That must not happen because Carpool has put two expressions together.
 *
 * @param number tells it from others with the same child, which would be a common subexpression
 */
final case class Unshared(child: Expression, number: Int)
    extends UnaryExpression
    with ConditionalExpression {
  override def dataType: DataType = child.dataType
  override def sql: String = child.sql

  override def alwaysEvaluatedInputs: Seq[Expression] = Nil
  override def withNewAlwaysEvaluatedInputs(inputs: Seq[Expression]): Unshared = this
  override def branchGroups: Seq[Seq[Expression]] = Nil

  override def eval(input: InternalRow): Any = child.eval(input)

  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode = child.genCode(ctx)

  override protected def withNewChildInternal(newChild: Expression): Unshared =
    copy(child = newChild)
}

object Unshared {

  /** For values that Spark evaluates apart, and one projection is to evaluate. Most stay as they are. */
  def values(all: Seq[Expression]): Seq[Expression] =
    if (Evaluation.commonParts(all).forall(Total(_))) all
    else
      all.zipWithIndex.map {
        case (value, _) if Total(value) => value
        case (alias: Alias, number) => alias.withNewChildren(Seq(Unshared(alias.child, number)))
        case (value, number) => Unshared(value, number)
      }

  /** The same for a projection's columns. */
  def columns(all: Seq[NamedExpression]): Seq[NamedExpression] =
    values(all).map(_.asInstanceOf[NamedExpression])
}
