package carpool.spark.adaptive

import carpool.spark.adaptive.PruningJoin._
import carpool.spark.plan.{ChunkScan, Draft, PruneFolders}
import org.apache.spark.sql.catalyst.expressions.{BindReferences, Expression}
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.catalyst.plans.LeftSemi
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec
import org.apache.spark.sql.execution.joins._

/**
 * [[PruneByRows]] does not know the folders of files that are read in place, and may not fetch a small
 * side that reads such files or runs users' code. There a semi-join right above the scan drops the rows
 * of the folders that Spark would prune.
 */
private object FolderSemiJoins {

  def apply(operator: SparkPlan, draft: Draft): SparkPlan = operator match {
    case join: BaseJoinExec =>
      smallSides(join).iterator.map(by(_, join, draft)).find(_ ne join).getOrElse(join)
    case _ => operator
  }

  private def by(side: Int, join: BaseJoinExec, draft: Draft): SparkPlan = {
    val rows = beforeExchange(join.children(side))
    def broadcastOf(own: Expression) =
      if (broadcastSide(join).contains(side) && join.leftKeys.size == 1) Some(join.children(side))
      else secondBroadcast(rows, own, draft)
    val large = keysOf(side, join).foldLeft(join.children(1 - side)) { case (plan, (own, key)) =>
      FolderScans.changed(plan, key, draft.fixed) { (scan, atScan) =>
        def isKnown = scan.isInstanceOf[ChunkScan] && !mayDiffer(rows, draft)
        if (!atScan.needsFilter || isKnown || !PruneFolders.canBeTestedNow(atScan.value)) scan
        else broadcastOf(own).fold(scan)(semiJoin(scan, atScan.value, _, own))
      }
    }
    withPruned(large, side, join)
  }

  private def semiJoin(scan: SparkPlan, key: Expression, small: SparkPlan, itsKey: Expression) = {
    val join = BroadcastHashJoinExec(Seq(key), Seq(itsKey), LeftSemi, BuildRight, None, scan, small)
    markedAsPrunedBy(1, join)
  }

  /** None unless the rows are the same when they are computed again. A scan lists its files only once. */
  private def secondBroadcast(rows: SparkPlan, key: Expression, draft: Draft) = {
    val withoutFiles = rows.transformDown {
      case scan @ (_: FileSourceScanExec | ColumnarToRowExec(_: FileSourceScanExec)) =>
        LocalTableScanExec(scan.output, Nil, None)
    }
    Option.when(UnsafeRowUtils.isBinaryStable(key.dataType) && !mayDiffer(withoutFiles, draft)) {
      val bound = BindReferences.bindReferences(HashJoin.rewriteKeyExpr(Seq(key)), rows.output)
      BroadcastExchangeExec(HashedRelationBroadcastMode(bound), rows)
    }
  }
}
