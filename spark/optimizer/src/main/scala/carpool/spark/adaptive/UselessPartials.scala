package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.operators.Aggregates
import carpool.spark.plan.rules.UserFunctions
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{Count, Partial}
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Moves a partial aggregate behind its exchange where a sample shows that nearly every row of a chunk
 * has a key of its own, and where its buffers would repeat a column, as `min(x), max(x)` do. Otherwise
 * it stays even if it shrinks nothing, because it also sorts the rows, and those encode better.
 *
 * The functions ignore order, so the job's bytes do not depend on the choice, and it is not recorded.
 * See journal/distinct-counts.md.
 */
private[spark] object UselessPartials extends AdaptiveRule {
  private val MinGroupsPerRow = 0.97

  /** Most partial aggregates do shrink, so only a table that hides the sample's time gets one. */
  private val TimesMinRows = 100

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] = {
    val decision = for {
      last <- Some(operator).collect { case last: HashAggregateExec => last }
      partial <- context.shuffledRows(last.child).collect {
        case partial: HashAggregateExec if mayMove(partial) && repeatsColumns(partial) => partial
      }
      exchange <- Some(last.child).collect { case exchange: ShuffleExchangeExec => exchange }
      rows <- ChunkSample.of(partial.child, TimesMinRows * context.minRows.min(Int.MaxValue))
      if !ChunkSample.mayBeShared(exchange, context)
    } yield context.rowsOf(context.draft.cut(groupSizes(partial, rows))).map { sizes =>
      val groups = sizes.map(_.getLong(1)).sum
      val rowCount = sizes.map(size => size.getLong(0) * size.getLong(1)).sum
      if (groups == 0 || groups < MinGroupsPerRow * rowCount) operator
      else last.copy(child = partial.copy(child = exchange.withNewChildren(Seq(partial.child))))
    }
    decision.getOrElse(Made(operator))
  }

  private def mayMove(partial: HashAggregateExec) =
    partial.groupingExpressions.nonEmpty &&
      partial.groupingExpressions.forall(_.isInstanceOf[Attribute]) &&
      partial.aggregateExpressions.forall(_.mode == Partial) &&
      Aggregates.ignoresOrder(Aggregates.withFloatExtremes(partial)) &&
      !UserFunctions.areIn(partial)

  /** A count of one row takes next to no bytes. */
  private def repeatsColumns(partial: HashAggregateExec) =
    partial.aggregateExpressions.count(!_.aggregateFunction.isInstanceOf[Count]) >
      partial.child.output.size - partial.groupingExpressions.size

  /** Rows of a number of rows, and of how many of a chunk's groups have so many. */
  private def groupSizes(partial: HashAggregateExec, rows: SparkPlan) = {
    val groups = ChunkSample.counted(ProjectExec(partial.groupingExpressions, rows))
    ChunkSample.counted(ProjectExec(Seq(groups.output.last), groups))
  }
}
