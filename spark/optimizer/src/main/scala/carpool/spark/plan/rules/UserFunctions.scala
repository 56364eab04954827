package carpool.spark.plan.rules

import carpool.spark.common.Identified
import carpool.spark.plan.Stage
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.V2Aggregator
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, ScriptTransformation}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.TypedAggregateExpression
import org.apache.spark.sql.types.ObjectType

/**
 * Finds what could give other rows when the same plan runs again on the same stored rows: a user's
 * code, which may read a file, a database or the clock, anything random, and sources outside the
 * pool. In doubt the answer is yes, which only costs reuse.
 */
object UserFunctions {

  /** In the stage itself, and not in those that it reads. */
  def areIn(stage: Stage): Boolean =
    areIn(stage.plan) || stage.partitioning.exists {
      case keys: Expression => keys.exists(isOne)
      case _ => false
    }

  /** In the plan or its subqueries. */
  def areIn(plan: SparkPlan): Boolean = plan
    .collectWithSubqueries { case operator => operator }
    .exists(operator => runsOne(operator) || operator.expressions.exists(_.exists(isOne)))

  /** Whether SQL runs a script or a Java method of its choice, with `TRANSFORM` or `reflect`. */
  def areCalledBy(plan: LogicalPlan): Boolean =
    plan.collectWithSubqueries { case operator => operator }.exists { operator =>
      operator.isInstanceOf[ScriptTransformation] ||
      operator.expressions.exists(_.exists {
        case _: CallMethodViaReflection | _: TryReflect => true
        case _ => false
      })
    }

  private def runsOne(operator: SparkPlan): Boolean = operator match {
    case _: Identified | _: RangeExec | _: LocalTableScanExec => false
    case _: OneRowRelationExec | _: EmptyRelationExec => false
    case _: ObjectProducerExec | _: ObjectConsumerExec | _: AppendColumnsExec => true
    case _: BaseScriptTransformationExec => true
    case _ =>
      operator.children.isEmpty || !isBuiltIn(operator.getClass) ||
      operator.getClass.getName.contains(".python.")
  }

  private def isOne(expression: Expression): Boolean = expression match {
    case _: UserDefinedExpression | _: UserDefinedGenerator | _: CallMethodViaReflection => true
    case _: TypedAggregateExpression | _: ApplyFunctionExpression | _: V2Aggregator[_, _] => true
    case call: StaticInvoke if !isBuiltIn(call.staticObject) => true
    case Literal(_, ObjectType(javaClass)) => !isBuiltIn(javaClass)
    case _ => !expression.deterministic || !isBuiltIn(expression.getClass)
  }

  private def isBuiltIn(javaClass: Class[_]): Boolean =
    Seq("org.apache.spark.", "carpool.").exists(javaClass.getName.startsWith)
}
