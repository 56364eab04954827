package carpool.spark.plan.rules

import carpool.spark.common.KnownLibraries
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.V2Aggregator
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.TypedAggregateExpression
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec
import org.apache.spark.sql.types.ObjectType

/**
 * Finds the functions that a Spark program has brought along. They may have side effects, so no sample
 * may call them. Unlike [[UserFunctions]], this leaves out random values and the known libraries.
 */
object OwnFunctions {

  /** In these operators. Of a plan that has been cut, that leaves out the stages that it reads. */
  def areIn(plan: SparkPlan): Boolean =
    plan.exists(operator => runsOne(operator) || operator.expressions.exists(_.exists(isOne)))

  private def runsOne(operator: SparkPlan): Boolean = operator match {
    case _: ObjectProducerExec | _: ObjectConsumerExec | _: AppendColumnsExec => true
    case _: RDDScanExec => true
    case source: BatchScanExec => isOwn(source.scan.getClass)
    case source: RowDataSourceScanExec => isOwn(source.relation.getClass)
    case _ => isOwn(operator.getClass)
  }

  private def isOne(expression: Expression): Boolean = expression match {
    case call: ScalaUDF => isOwn(call.function.getClass) || isWrapped(call.function.getClass)
    case call: ApplyFunctionExpression => isOwn(call.function.getClass)
    case call: V2Aggregator[_, _] => isOwn(call.aggrFunc.getClass)
    case call: StaticInvoke => isOwn(call.staticObject)
    case _: UserDefinedExpression | _: UserDefinedGenerator | _: TypedAggregateExpression => true
    case Literal(value, _: ObjectType) => value != null && isOwn(value.getClass)
    case _ => isOwn(expression.getClass)
  }

  /** Spark puts a function of its own around a Java UDF. */
  private def isWrapped(function: Class[_]): Boolean =
    function.getName.startsWith("org.apache.spark.sql.") &&
      !function.getName.startsWith("org.apache.spark.sql.delta.")

  private def isOwn(code: Class[_]): Boolean = code.getName.contains(".python.") ||
    !KnownLibraries.have(code.getName) && code.getClassLoader != null
}
