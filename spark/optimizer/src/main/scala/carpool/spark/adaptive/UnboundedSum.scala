package carpool.spark.adaptive

import java.math.{BigDecimal => JavaDecimal, BigInteger}

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.DeclarativeAggregate
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.trees.UnaryLike
import org.apache.spark.sql.types._

/**
 * A sum of decimals that may have any number of digits. No row can hold such a decimal, so the result
 * is the bytes of its unscaled value. It is only for window operators, whose buffers hold objects.
 */
private final case class UnboundedSum(child: Expression)
    extends DeclarativeAggregate
    with UnaryLike[Expression] {
  private def decimal = child.dataType.asInstanceOf[DecimalType]
  private lazy val sum = AttributeReference("sum", decimal)()

  /** One of its results as a decimal, which may only be added to another or checked for overflow. */
  def decoded(result: Expression): Expression = DecimalOfBytes(result, decimal)

  override def dataType: DataType = BinaryType
  override def nullable: Boolean = true
  override lazy val aggBufferAttributes: Seq[AttributeReference] = Seq(sum)
  override lazy val initialValues: Seq[Expression] = Seq(Literal(null, decimal))
  override lazy val evaluateExpression: Expression = BytesOfDecimal(sum)

  override lazy val updateExpressions: Seq[Expression] = {
    val soFar = Coalesce(Seq(sum, Literal.default(decimal)))
    Seq(Coalesce(Seq(DecimalAddNoOverflowCheck(soFar, child, decimal), sum)))
  }

  override lazy val mergeExpressions: Seq[Expression] =
    throw new UnsupportedOperationException("a window merges no buffers")

  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}

private final case class BytesOfDecimal(child: Expression) extends UnaryExpression {
  override def dataType: DataType = BinaryType

  override protected def nullSafeEval(value: Any): Any =
    value.asInstanceOf[Decimal].toJavaBigDecimal.unscaledValue.toByteArray

  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode =
    defineCodeGen(ctx, ev, value => s"$value.toJavaBigDecimal().unscaledValue().toByteArray()")

  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}

private final case class DecimalOfBytes(child: Expression, dataType: DecimalType)
    extends UnaryExpression {
  override protected def nullSafeEval(bytes: Any): Any =
    Decimal(new JavaDecimal(new BigInteger(bytes.asInstanceOf[Array[Byte]]), dataType.scale))

  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode = {
    def number(bytes: String) =
      s"new java.math.BigDecimal(new java.math.BigInteger($bytes), ${dataType.scale})"
    defineCodeGen(ctx, ev, bytes => s"Decimal.apply(${number(bytes)})")
  }

  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}
