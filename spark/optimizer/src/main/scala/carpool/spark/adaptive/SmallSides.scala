package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.common.Settings
import carpool.spark.task.{Choice, SizeExec}
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, JoinSelectionHelper}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical.{Join, JoinHint}
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeExec, Exchange}
import org.apache.spark.sql.execution.joins.{BaseJoinExec, BroadcastHashJoinExec, ShuffledJoin}
import org.apache.spark.sql.catalyst.plans.physical.BroadcastDistribution
import org.apache.spark.sql.internal.SQLConf

/**
 * Shuffles first the side of a join that filters or aggregates may have made small, and measures it.
 * If it is small it is broadcast, and the large side is not shuffled. If it is empty, the large side
 * may not even be read. See journal/plans-from-the-rows.md.
 */
private[spark] object SmallSides extends AdaptiveRule with JoinSelectionHelper {

  /** Every node gets a copy of a broadcast. */
  private val MinRatioOfBytes = 16

  private val DefaultThreshold =
    JavaUtils.byteStringAsBytes(Settings.Sql(SQLConf.AUTO_BROADCASTJOIN_THRESHOLD.key))

  /** Stock Spark's threshold. Carpool's is lower only because a table's shuffle can be coded. */
  private val MaxBytesAfterAJoin = 10L << 20

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    operator match {
      case join: ShuffledJoin if mayBeBroadcast(join) && context.scaleOf.isEmpty =>
        smallerSide(join, context).fold[Decision[SparkPlan]](Made(join)) { case (side, large) =>
          val maxBytes = maxBytesBeside(large, join)
          val shuffled = PlanFacts.unsorted(join.children(side))
          context.rowsOf(SizeExec(maxBytes, context.draft.cut(shuffled))).flatMap { sizes =>
            val bytes = sizes.map(_.getLong(0)).sum
            if (bytes > maxBytes) Made(join)
            else if (bytes == 0 && needsRowsOf(join, side) && context.draft.mayBeSkipped(join)) {
              context.record(Choice(Choice.EmptySides, PlanFacts.describe(join), Seq(name(side))))
              Made(LocalTableScanExec(join.output, Nil, None))
            } else {
              val what = s"${name(side)}: $bytes bytes"
              context.record(Choice(Choice.Broadcasts, PlanFacts.describe(join), Seq(what)))
              // With its sort, which lets it read runs that earlier nights have sorted.
              val broadcast = withBroadcast(join, side, join.children(side), large)
              // The stages beneath may have run already.
              if (large.exists(_.isInstanceOf[Exchange])) Made(broadcast)
              else PruneByRows.ofNewBroadcast(broadcast, context)
            }
          }
        }
      case _ => Made(operator)
    }

  private def maxBytesBeside(large: SparkPlan, join: ShuffledJoin): Long = {
    val largeBytes = PlanFacts.maxRows(large) * (8 + large.schema.defaultSize)
    val threshold = join.conf.autoBroadcastJoinThreshold
    val usual = threshold.min((largeBytes / MinRatioOfBytes).toLong)
    // There are no more nodes than partitions.
    val copies = join.outputPartitioning.numPartitions.max(MinRatioOfBytes)
    if (threshold != DefaultThreshold || !isResultOfJoins(large)) usual
    else usual.max(MaxBytesAfterAJoin.min((largeBytes / copies).toLong))
  }

  /** Such rows can be neither coded nor shared. Other operators would make their number a wild guess. */
  private def isResultOfJoins(rows: SparkPlan): Boolean =
    rows.exists(_.isInstanceOf[ShuffledJoin]) && !rows.exists {
      case _: BaseJoinExec | _: ProjectExec | _: FilterExec | _: SortExec | _: Exchange => false
      case other => other.children.nonEmpty
    }

  private def mayBeBroadcast(join: ShuffledJoin): Boolean =
    !join.isSkewJoin && join.conf.autoBroadcastJoinThreshold > 0 &&
      join.leftKeys.forall(key => UnsafeRowUtils.isBinaryStable(key.dataType)) &&
      (join.leftKeys ++ join.rightKeys).forall(_.deterministic) &&
      join.logicalLink.collect { case logical: Join => logical.hint }.contains(JoinHint.NONE)

  /** The side to measure, and the other side's rows. Spark knew the size of a whole table. */
  private def smallerSide(
      join: ShuffledJoin,
      context: AdaptiveContext
  ): Option[(Int, SparkPlan)] = {
    val mayBeBuilt =
      Seq(canBuildBroadcastLeft(join.joinType), canBuildBroadcastRight(join.joinType))
    val candidates = for {
      side <- Seq(1, 0) if mayBeBuilt(side)
      own <- context.shuffledRows(join.children(side)) if !PlanFacts.isWholeTable(own, own.output)
      if !context.draft.mayMoveFunctionsOf(own)
      other <- context.shuffledRows(join.children(1 - side))
      if PlanFacts.maxRows(other) >= context.minRows
    } yield (PlanFacts.maxRows(own), side -> other)
    candidates.minByOption(_._1).map(_._2)
  }

  private def needsRowsOf(join: ShuffledJoin, side: Int) =
    join.joinType.isInstanceOf[InnerLike] || join.joinType == LeftSemi && side == 1

  private def withBroadcast(join: ShuffledJoin, side: Int, small: SparkPlan, large: SparkPlan) = {
    val (build, left, right) =
      if (side == 0) (BuildLeft, small, large) else (BuildRight, large, small)
    import join.{condition, joinType, leftKeys, rightKeys}
    val bare = BroadcastHashJoinExec(leftKeys, rightKeys, joinType, build, condition, left, right)
    bare.withNewChildren(bare.children.lazyZip(bare.requiredChildDistribution).map {
      case (rows, BroadcastDistribution(mode)) => BroadcastExchangeExec(mode, rows)
      case (rows, _) => rows
    })
  }

  private def name(side: Int) = if (side == 0) "the left side" else "the right side"
}
