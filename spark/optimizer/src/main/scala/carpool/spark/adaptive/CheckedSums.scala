package carpool.spark.adaptive

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateFunction, Sum}
import org.apache.spark.sql.types.LongType

/**
 * Splits a sum of BIGINTs that must fail if it overflows. One range's own sum may overflow although no
 * running sum of its key does. So the ranges add with wrapping, and also add the values without their
 * lowest bits. That coarse sum has room to spare, and shows whether the result has wrapped.
 */
private object CheckedSums {
  private val DroppedBits = 8
  private val CoarseBits = java.lang.Long.SIZE - DroppedBits
  private val Wrapping = NumericEvalContext(EvalMode.LEGACY)
  private val Checked = NumericEvalContext(EvalMode.ANSI)

  /** Narrower integers would need over four billion rows in one range to overflow. */
  def isOne(sum: Sum): Boolean =
    sum.child.dataType == LongType && sum.evalContext.evalMode == EvalMode.ANSI

  /** @param overFrame gives another sum's value over the same rows */
  def fromParts(sum: Sum, overFrame: Sum => Expression): Expression = {
    val wrapped = overFrame(Sum(sum.child, Wrapping))
    val coarse = overFrame(Sum(ShiftRight(sum.child, Literal(DroppedBits)), Checked))
    // The dropped bits make less than 1 of this for each row, and a wrap makes 2^CoarseBits.
    val gap = Abs(Subtract(ShiftRight(wrapped, Literal(DroppedBits)), coarse, Checked), true)
    val overflow = Add(Literal(Long.MaxValue), gap, Checked)
    If(LessThan(gap, Literal(1L << CoarseBits - 1)), wrapped, overflow)
  }

  /** A range's total. A coarse sum goes by halves, which overflow in no order of the rows. */
  def inAnyOrder(total: AggregateFunction): Expression = total match {
    case coarse: Sum if isOne(coarse) =>
      val unit = 1L << CoarseBits / 2
      def sumOf(half: Expression) = Sum(half, Checked).toAggregateExpression()
      val high = sumOf(ShiftRight(coarse.child, Literal(CoarseBits / 2)))
      val low = sumOf(BitwiseAnd(coarse.child, Literal(unit - 1)))
      Add(Multiply(high, Literal(unit), Checked), low, Checked)
    case _ => total.toAggregateExpression()
  }
}
