package carpool.spark.plan

import carpool.spark.plan.rules.{HiddenRandomness, UserFunctions}
import carpool.spark.task.AttachExec
import org.apache.spark.sql.catalyst.expressions.AttributeSet
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec

/** Plans whose inputs are one table's chunks, so that each holder of a chunk can compute its rows. */
private[spark] object HeldRows {

  /** The scan of that table, if the plan is one of these. */
  def scanOf(plan: SparkPlan): Option[ChunkScan] = plan match {
    case scan: ChunkScan => Some(scan)
    case _ if !plan.expressions.forall(_.deterministic) => None
    case _: ProjectExec | _: FilterExec | _: AttachExec => scanOf(plan.children.head)
    case join: BroadcastHashJoinExec => scanOf(join.children(streamedSide(join)))
    case _ => None
  }

  /** Whether every node that runs the plan gets the same rows, and nobody can tell how many did. */
  def isSameOnAllHolders(plan: SparkPlan): Boolean =
    !UserFunctions.areIn(plan) && !HiddenRandomness.isIn(plan)

  def streamedSide(join: BroadcastHashJoinExec): Int = if (join.buildSide == BuildRight) 0 else 1

  /** The same rows in the same order, with the wanted columns and few others. */
  def pruned(plan: SparkPlan, wanted: AttributeSet): SparkPlan = plan match {
    case scan: ChunkScan => scan.only(wanted)
    case FilterExec(test, child) => FilterExec(test, pruned(child, wanted ++ test.references))
    case ProjectExec(columns, child) =>
      val kept = columns.filter(column => wanted.contains(column.toAttribute))
      ProjectExec(kept, pruned(child, AttributeSet(kept.flatMap(_.references))))
    case attach: AttachExec =>
      val kept = attach.output.filter(wanted.contains)
      if (attach.keepsRows && !kept.exists(attach.right.outputSet.contains))
        pruned(attach.left, wanted)
      else
        attach.copy(
          output = kept,
          left = pruned(attach.left, AttributeSet(kept ++ attach.requested))
        )
    case join: BroadcastHashJoinExec =>
      val side = streamedSide(join)
      val rows = pruned(join.children(side), wanted ++ join.references)
      join.withNewChildren(join.children.updated(side, rows))
    case _ => plan
  }
}
