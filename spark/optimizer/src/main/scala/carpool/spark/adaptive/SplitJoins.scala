package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.task.{Choice, SpreadExec, SpreadPlan}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.ShufflePartitionIdPassThrough
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.joins.{ShuffledHashJoinExec, ShuffledJoin, SortMergeJoinExec}
import org.apache.spark.sql.types.IntegerType

/**
 * Spreads each key of a shuffled join that is more work than a mean partition over many partitions.
 * The result is partitioned by no key, and says so. See journal/skew.md.
 */
private[spark] object SplitJoins extends AdaptiveRule {

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    operator match {
      case join: ShuffledJoin if canBeSplit(join) =>
        lanesOf(join, context).map { lanes =>
          val (hot, whole) = lanes.toSeq.flatMap(_.keys).partition(_.isSplit)
          val place = PlanFacts.describe(join)
          if (whole.nonEmpty) {
            val why = s"$place, which keeps unmatched rows and tests more than equal keys"
            val rows = whole.map(_.rows).max.round
            context.record(Choice(Choice.Unsplit, why, whole.map(describe(_, 1)), rows))
          }
          if (hot.isEmpty) join
          else {
            context.record(Choice(Choice.SkewSplits, place, hot.map(it => describe(it, it.lanes))))
            split(join, lanes.get, context)
          }
        }
      case _ => Made(operator)
    }

  private def canBeSplit(join: ShuffledJoin): Boolean =
    !join.isSkewJoin && join.outputPartitioning.numPartitions > 1 &&
      (join.leftKeys ++ join.rightKeys).forall(_.deterministic)

  /** A side that is not shuffled for this join has been looked at where it was shuffled. */
  private def lanesOf(join: ShuffledJoin, context: AdaptiveContext): Decision[Option[JoinLanes]] = {
    val partitions = join.outputPartitioning.numPartitions
    val sides = join.children.lazyZip(Seq(join.leftKeys, join.rightKeys)).map { (child, keys) =>
      context.shuffledRows(child).map(new HotKeys(_, keys, partitions, context))
    }
    Decision.all(sides.flatten.map(_.bound)).flatMap { bounds =>
      val pairs = if (bounds.count(_.isOfWholeKey) == 2) bounds.map(_.rowsOfAKey).product else 0
      if (bounds.forall(_.rowsOfAKey < context.minRows / HotKeys.Slack) && pairs <= context.minRows)
        Made(None)
      else
        Decision.all(sides.flatten.lazyZip(bounds).map(_.counts(_))).map { found =>
          val left = if (sides.head.isEmpty) KeyCounts.Unknown else found.head
          val right = if (sides.last.isEmpty) KeyCounts.Unknown else found.last
          val hasCondition = join.condition.nonEmpty
          Some(new JoinLanes(join.joinType, hasCondition, left, right, partitions, context.minRows))
        }
    }
  }

  private def split(join: ShuffledJoin, lanes: JoinLanes, context: AdaptiveContext): SparkPlan = {
    val keepsTargets = lanes.dropsLeftCopies || lanes.dropsRightCopies
    def spread(side: Int, keys: Seq[Expression], plan: SpreadPlan) = {
      val child = join.children(side)
      val rows = context.shuffledRows(child).getOrElse(PlanFacts.unsorted(child))
      val target = AttributeReference("lane", IntegerType, nullable = false)()
      val shuffled = ShuffleExchangeExec(
        ShufflePartitionIdPassThrough(DirectShufflePartitionID(target), plan.partitions),
        SpreadExec(keys, plan, target, rows)
      )
      val read = if (keepsTargets) shuffled else ProjectExec(rows.output, shuffled)
      val order = join.requiredChildOrdering(side)
      if (order.isEmpty) read else SortExec(order, global = false, read)
    }
    val left = spread(0, join.leftKeys, lanes.ofLeft)
    val right = spread(1, join.rightKeys, lanes.ofRight)
    val joined = join match {
      case merge: SortMergeJoinExec => merge.copy(left = left, right = right, isSkewJoin = true)
      case hash: ShuffledHashJoinExec => hash.copy(left = left, right = right, isSkewJoin = true)
    }
    if (!keepsTargets) joined
    else {
      val Seq(leftTarget, rightTarget) = Seq(left, right).map { side =>
        joined.output.find(_.exprId == side.output.last.exprId).get
      }: @unchecked
      def isMatchedOrFirst(own: Attribute, other: Attribute) =
        Or(IsNotNull(other), LessThan(own, Literal(lanes.ofLeft.partitions)))
      val isKept =
        And(isMatchedOrFirst(leftTarget, rightTarget), isMatchedOrFirst(rightTarget, leftTarget))
      ProjectExec(join.output, FilterExec(isKept, joined))
    }
  }

  private def describe(key: JoinLanes.HotKey, tasks: Int): String =
    s"${key.shown}: about ${key.rows.round} rows in $tasks task(s)"
}
