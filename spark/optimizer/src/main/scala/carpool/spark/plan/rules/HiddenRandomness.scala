package carpool.spark.plan.rules

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions.{AesEncrypt, CallMethodViaReflection, Expression}
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateFunction, Mode}
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.types._

/** Finds the functions that draw random numbers as they run, and so have no seed in the plan. */
private[spark] object HiddenRandomness {
  def isIn[P <: QueryPlan[P]](plan: P): Boolean =
    plan.collectWithSubqueries { case step => step.expressions }.flatten.exists(_.exists(isRandom))

  private def isRandom(expression: Expression): Boolean = expression match {
    // Nothing says that a Java method gives the same twice.
    case _: CallMethodViaReflection => true
    case call: AesEncrypt => drawsItsVector(call.children)
    case call: StaticInvoke => call.functionName == "aesEncrypt" && drawsItsVector(call.arguments)
    // These keys are hashed by their addresses, which then decide a tie.
    case mode: Mode => holdsBinaryOrMap(mode.child.dataType)
    // A KLL sketch tosses a coin whenever it drops half of a level.
    case sketch: AggregateFunction => sketch.prettyName.startsWith("kll_")
    case other => other.prettyName.startsWith("kll_sketch_merge")
  }

  private def holdsBinaryOrMap(dataType: DataType): Boolean = dataType match {
    case BinaryType | _: MapType => true
    case array: ArrayType => holdsBinaryOrMap(array.elementType)
    case struct: StructType => struct.exists(field => holdsBinaryOrMap(field.dataType))
    case _ => false
  }

  /** Every mode but ECB draws an initialisation vector, unless it is given one. */
  private def drawsItsVector(arguments: Seq[Expression]): Boolean = {
    def constant(index: Int) =
      Some(arguments(index)).filter(_.foldable).flatMap(value => Try(value.eval()).toOption)
    val isEcb = constant(2).exists(mode => s"$mode".equalsIgnoreCase("ECB"))
    val hasVector = constant(4).exists {
      case bytes: Array[Byte] => bytes.nonEmpty
      case _ => true
    }
    !isEcb && !hasVector
  }
}
