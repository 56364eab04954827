package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.plan.Draft
import carpool.spark.plan.exchanges.Replies
import carpool.spark.task.{RowNumbersExec, SpreadExec}
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.LeftExistence
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.joins.ShuffledJoin

/**
 * Replies are chosen on the guess that a join gives each row about one match. This plans the query
 * without them if a table's sample shows dozens, each of which would be sorted and sent back as a reply
 * of its own, or if a key is hot. See journal/plans-from-the-rows.md.
 */
private[spark] object MultiplyingJoins {
  private val MaxMatches = 32

  def apply(context: AdaptiveContext): Decision[Draft] = {
    val draft = context.draft
    // Scaling up a few chunks would overstate the keys whose rows lie together.
    val withoutReplies = Replies.originalOf(draft.executed).map(draft.withQuery)
    withoutReplies.filter(_ => context.scaleOf.isEmpty).fold[Decision[Draft]](Made(draft)) {
      plain =>
        val numbers = draft.executed.collect { case request: RowNumbersExec => request.number }
        def isRequest(side: SparkPlan) = numbers.exists(side.outputSet.contains)
        val joins = draft.executed.collect {
          case join: ShuffledJoin if LeftExistence.unapply(join.joinType).isEmpty => join
        }
        val matches = joins.distinct.collect {
          case join if isRequest(join.left) => multiplies(join.right, join.rightKeys, context)
          case join if isRequest(join.right) => multiplies(join.left, join.leftKeys, context)
        }
        Decision.all(matches).map(all => if (all.contains(true)) plain else draft)
    }
  }

  private def multiplies(side: SparkPlan, keys: Seq[Expression], context: AdaptiveContext) =
    rowsPerKey(side, keys, context).flatMap { rows =>
      if (rows > MaxMatches) Made(true) else hasHotKey(side, keys, context)
    }

  /**
   * All the matches of one row return to one task, which holds them in memory together. `SplitJoins`
   * takes the same samples. The side's own rows are sampled only if no rule may yet change how they are
   * computed. Otherwise the table that the key comes from decides.
   */
  private def hasHotKey(
      side: SparkPlan,
      keys: Seq[Expression],
      context: AdaptiveContext
  ): Decision[Boolean] = context.shuffledRows(side).fold[Decision[Boolean]](Made(false)) { rows =>
    val partitions = side.outputPartitioning.numPartitions
    val hot = new HotKeys(rows, keys, partitions, context)
    val mayChange =
      rows.exists(it => it.isInstanceOf[Exchange] || FolderScans.folderColumns(it).nonEmpty)
    if (mayChange) hot.bound.map(it => it.isOfWholeKey && it.rowsOfAKey > context.minRows)
    else hot.find.map(_.exists(_.hash != SpreadExec.NullHash))
  }

  /** It is taken to be 1 unless the side is a whole table. The search for hot keys has the same sample. */
  private def rowsPerKey(
      side: SparkPlan,
      keys: Seq[Expression],
      context: AdaptiveContext
  ): Decision[Double] = {
    val table = context.shuffledRows(side).filter(rows => PlanFacts.isWholeTable(rows, rows.output))
    val origins = for {
      rows <- table.toSeq
      key <- keys.collect { case column: Attribute => column }
      origin <- PlanFacts.origin(rows, key)
    } yield origin
    if (origins.size < keys.size) Made(1)
    else {
      val partitions = side.outputPartitioning.numPartitions
      KeyCounts
        .ofTable(origins.head._1.snapshot, origins.map(_._2), partitions, context)
        .map(_.rowsPerKey)
    }
  }
}
