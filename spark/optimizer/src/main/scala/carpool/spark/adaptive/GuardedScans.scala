package carpool.spark.adaptive

import carpool.spark.plan.FixedParts
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.BaseJoinExec

/**
 * That Spark leaves a folder unread is part of a query's meaning, if the folder's rows could make it
 * fail. [[PruneByRows]] guards such a scan only if it can follow the join's key down to it, so no rule
 * that comes before it may cut that path.
 */
private[spark] object GuardedScans {

  /** A check of what a rule has made of `before`. It says which scans a join no longer reaches. */
  def hidden(before: SparkPlan, after: SparkPlan): Seq[String] =
    if ((after eq before) || !before.exists(FolderScans.folderColumns(_).nonEmpty)) Nil
    else {
      val guarded = reachedColumns(before)(_.needsFilter).distinct
      lazy val reached = reachedColumns(after)(_.sparkPrunes)
      for ((join, column) <- guarded if !reached.contains(join -> column))
        yield s"a join no longer reaches the folders of $column"
    }

  /** Each folder column that a join's key leads to, with the ids of the other side's key. */
  private def reachedColumns(plan: SparkPlan)(
      isWanted: FolderScans.Key => Boolean
  ): Seq[(Set[Long], Attribute)] = {
    val fixed = new FixedParts(plan)
    for {
      join <- plan.collect { case it: BaseJoinExec => it }
      side <- PruningJoin.smallSides(join)
      (own, key) <- PruningJoin.keysOf(side, join)
      (_, atScan) <- FolderScans.reachedIn(join.children(1 - side), key, fixed) if isWanted(atScan)
      column <- atScan.value.references.toSeq
    } yield own.references.map(_.exprId.id).toSet -> column.withNullability(true)
  }
}
