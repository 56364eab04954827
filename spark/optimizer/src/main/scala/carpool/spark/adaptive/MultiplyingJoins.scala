package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.plan.Draft
import carpool.spark.plan.exchanges.Replies
import carpool.spark.task.RowNumbersExec
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.LeftExistence
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.ShuffledJoin

/**
 * Replies are chosen on the guess that a join gives each row about one match. This plans the query
 * without them if a table's sample shows dozens, each of which would be sorted and sent back as a reply
 * of its own. See journal/plans-from-the-rows.md.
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
          case join if isRequest(join.left) => rowsPerKey(join.right, join.rightKeys, context)
          case join if isRequest(join.right) => rowsPerKey(join.left, join.leftKeys, context)
        }
        Decision.all(matches).map(all => if (all.exists(_ > MaxMatches)) plain else draft)
    }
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
