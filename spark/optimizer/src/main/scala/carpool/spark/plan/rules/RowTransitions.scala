package carpool.spark.plan.rules

import carpool.spark.task.{BlockScanExec, ColumnarMapExec}
import org.apache.spark.sql.execution.{ApplyColumnarRulesAndInsertTransitions, SparkPlan}

/** Turns batches into rows wherever an operator needs rows. */
object RowTransitions {
  def apply(plan: SparkPlan): SparkPlan = plan match {
    // A columnar map reads the batches of a scan itself.
    case ColumnarMapExec(_, _, _: BlockScanExec) => plan
    case map: ColumnarMapExec => map.mapChildren(apply)
    case _ => ApplyColumnarRulesAndInsertTransitions(Nil, outputsColumnar = false)(plan)
  }
}
