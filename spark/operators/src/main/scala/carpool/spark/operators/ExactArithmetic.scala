package carpool.spark.operators

import org.apache.spark.QueryContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.util.MathUtils
import org.apache.spark.sql.types.{DataType, IntegerType, LongType}

/**
 * A sum, difference or product of integers that fails on an overflow, with Spark's error. Spark's own
 * allocates a closure for each row, which takes a call into the JVM until C2 has compiled the stage.
 *
 * @param operation Spark's own, without its operands
 */
final case class ExactArithmetic(left: Expression, right: Expression, operation: BinaryArithmetic)
    extends BinaryExpression {
  override def dataType: DataType = operation.dataType
  override def nullIntolerant: Boolean = true

  @transient private lazy val interpreted = operation.withNewChildren(children)

  override def eval(input: InternalRow): Any = interpreted.eval(input)

  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode = {
    val method = s"${getClass.getName}.${operation.exactMathMethod.get}"
    defineCodeGen(ctx, ev, (a, b) => s"$method($a, $b, ${operation.getContextOrNullCode(ctx)})")
  }

  override protected def withNewChildrenInternal(l: Expression, r: Expression): Expression =
    copy(left = l, right = r)
}

object ExactArithmetic {
  private[operators] val replacements: PartialFunction[Expression, Expression] = {
    case operation: BinaryArithmetic if suits(operation) =>
      val bare = operation.withNewChildren(Seq.fill(2)(Literal(null, operation.dataType)))
      ExactArithmetic(operation.left, operation.right, bare.asInstanceOf[BinaryArithmetic])
  }

  private def suits(operation: BinaryArithmetic) = PartialFunction.cond(operation) {
    case _: Add | _: Subtract | _: Multiply =>
      operation.evalMode == EvalMode.ANSI && Seq(IntegerType, LongType).contains(operation.dataType)
  }

  // Generated code calls these.

  def addExact(a: Int, b: Int, at: QueryContext): Int =
    try Math.addExact(a, b)
    catch { case _: ArithmeticException => MathUtils.addExact(a, b, at) }

  def addExact(a: Long, b: Long, at: QueryContext): Long =
    try Math.addExact(a, b)
    catch { case _: ArithmeticException => MathUtils.addExact(a, b, at) }

  def subtractExact(a: Int, b: Int, at: QueryContext): Int =
    try Math.subtractExact(a, b)
    catch { case _: ArithmeticException => MathUtils.subtractExact(a, b, at) }

  def subtractExact(a: Long, b: Long, at: QueryContext): Long =
    try Math.subtractExact(a, b)
    catch { case _: ArithmeticException => MathUtils.subtractExact(a, b, at) }

  def multiplyExact(a: Int, b: Int, at: QueryContext): Int =
    try Math.multiplyExact(a, b)
    catch { case _: ArithmeticException => MathUtils.multiplyExact(a, b, at) }

  def multiplyExact(a: Long, b: Long, at: QueryContext): Long =
    try Math.multiplyExact(a, b)
    catch { case _: ArithmeticException => MathUtils.multiplyExact(a, b, at) }
}
