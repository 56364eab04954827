package carpool.spark.operators

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.DeclarativeAggregate
import org.apache.spark.sql.catalyst.expressions.codegen.{CodeGenerator, CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.catalyst.trees.UnaryLike
import org.apache.spark.sql.types.{DataType, FloatType}

/**
 * `max` or `min` of floats or doubles, whatever their order. Spark's own keep whichever of -0.0 and
 * 0.0 they meet first. Here -0.0 is the smaller, so the answer is one that Spark could have given.
 */
case class FloatExtreme(child: Expression, greatest: Boolean)
    extends DeclarativeAggregate
    with UnaryLike[Expression] {

  override def dataType: DataType = child.dataType
  override def nullable: Boolean = true
  override def prettyName: String = if (greatest) "max" else "min"

  private lazy val best = AttributeReference(prettyName, dataType)()

  override lazy val aggBufferAttributes: Seq[AttributeReference] = Seq(best)
  override lazy val initialValues: Seq[Expression] = Seq(Literal(null, dataType))
  override lazy val updateExpressions: Seq[Expression] = Seq(BetterFloat(best, child, greatest))
  override lazy val mergeExpressions: Seq[Expression] =
    Seq(BetterFloat(best.left, best.right, greatest))
  override lazy val evaluateExpression: Expression = best

  override protected def withNewChildInternal(newChild: Expression): FloatExtreme =
    copy(child = newChild)
}

/** One step of [[FloatExtreme]]. It skips nulls, and takes any NaN on the right as the usual one. */
case class BetterFloat(left: Expression, right: Expression, greatest: Boolean)
    extends BinaryExpression {

  override def dataType: DataType = left.dataType
  override def nullable: Boolean = true

  private def sign = if (greatest) 1 else -1

  override def eval(input: InternalRow): Any = (left.eval(input), right.eval(input)) match {
    case (best, null) => best
    case (best: Number, next: Number) if sign * next.doubleValue.compare(best.doubleValue) <= 0 =>
      best
    case (_, next: Number) if next.doubleValue.isNaN =>
      if (dataType == FloatType) Float.box(Float.NaN) else Double.box(Double.NaN)
    case (_, next) => next
  }

  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode = {
    val (best, next) = (left.genCode(ctx), right.genCode(ctx))
    val boxed = CodeGenerator.boxedType(dataType)
    ev.copy(code = code"""
      ${best.code}
      ${next.code}
      boolean ${ev.isNull} = ${best.isNull} && ${next.isNull};
      ${CodeGenerator.javaType(dataType)} ${ev.value} = ${best.value};
      if (!${next.isNull} &&
          (${best.isNull} || $sign * $boxed.compare(${next.value}, ${best.value}) > 0)) {
        ${ev.value} = $boxed.isNaN(${next.value}) ? $boxed.NaN : ${next.value};
      }""")
  }

  override protected def withNewChildrenInternal(
      newLeft: Expression,
      newRight: Expression
  ): BetterFloat = copy(left = newLeft, right = newRight)
}
