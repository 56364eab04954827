package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import org.apache.spark.sql.catalyst.expressions.Alias
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}

/**
 * Shuffles an aggregate by all its keys again, where `AggregatesByJoinKeys` has chosen some that a
 * sample shows to be hot or few. The join above can then split those keys, or broadcast the groups.
 */
private[spark] object UnevenAggregates extends AdaptiveRule {

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] = {
    val decision = for {
      last <- Some(operator).collect { case last: HashAggregateExec => last }
      all <- last.requiredChildDistributionExpressions
      partial <- context.shuffledRows(last.child).collect { case it: HashAggregateExec => it }
      some <- Some(last.child.outputPartitioning).collect { case hash: HashPartitioning => hash }
      if some.expressions.size < all.size
    } yield {
      val keys =
        partial.groupingExpressions.filter(it => some.references.contains(it.toAttribute)).map {
          case Alias(value, _) => value
          case column => column
        }
      KeyCounts.sample(partial.child, keys, some.numPartitions, context).map { counts =>
        if (counts.exists(spreadWell(_, some.numPartitions, context.minRows.toDouble))) operator
        else {
          val byAll =
            ShuffleExchangeExec(some.copy(expressions = all), partial, ENSURE_REQUIREMENTS)
          last.withNewChildren(Seq(byAll))
        }
      }
    }
    decision.getOrElse(Made(operator))
  }

  private def spreadWell(counts: KeyCounts, partitions: Int, minRows: Double): Boolean =
    counts.maxRowsOfAKey <= minRows.max(counts.rows / partitions) &&
      counts.rows / counts.rowsPerKey >= minRows
}
