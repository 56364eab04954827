package carpool.spark.plan.rules

import org.apache.spark.sql.execution.{InputAdapter, SparkPlan, WholeStageCodegenExec}

/** Code is generated for each stage once it is bound, so Spark's own arrangements are undone. */
private[plan] object WithoutCodegen {
  def apply(executed: SparkPlan): SparkPlan = executed.transformUp {
    case codegen: WholeStageCodegenExec => codegen.child
    case adapter: InputAdapter => adapter.child
  }
}
