package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.plan.ChunkScan
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.physical.{
  HashPartitioning,
  Partitioning,
  PartitioningCollection
}
import org.apache.spark.sql.execution.{SortExec, SparkPlan}
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, Exchange, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins.SortMergeJoinExec

/**
 * Leaves one side of a join where it is, if it is partitioned by some of the join's keys already, and
 * shuffles the other side by those. Spark does not, because a few keys may spread the rows badly. Here
 * the side that stays must be the larger, so its partitions are no worse than they were. See
 * journal/fewer-exchanges.md.
 */
private[spark] object KeptPartitions extends AdaptiveRule {
  private final case class Side(sorted: SparkPlan, rows: SparkPlan, keys: Seq[Expression]) {
    def withInput(input: SparkPlan): SparkPlan = sorted match {
      case sort: SortExec => sort.withNewChildren(Seq(input))
      case _ => input
    }

    def largestTableRows: Long =
      rows.collect { case scan: ChunkScan => scan.snapshot.chunks.map(_.rows).sum }.:+(0L).max
  }

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    Made(operator match {
      case join: SortMergeJoinExec if !join.isSkewJoin =>
        val sides = for {
          left <- context.shuffledRows(join.left).map(Side(join.left, _, join.leftKeys))
          right <- context.shuffledRows(join.right).map(Side(join.right, _, join.rightKeys))
          children <- keeping(left, right).orElse(keeping(right, left).map(_.reverse))
        } yield children
        // So marked, a join asks for no distribution. Otherwise Spark would add the exchanges again.
        sides.fold(operator)(join.copy(isSkewJoin = true).withNewChildren)
      case _ => operator
    })

  /** The two inputs of the join, if the first needs no exchange. */
  private def keeping(kept: Side, moved: Side): Option[Seq[SparkPlan]] =
    hashes(kept.rows.outputPartitioning)
      .filter(_ => isUnreduced(kept.rows) && kept.largestTableRows >= moved.largestTableRows.max(1))
      .map(hash => hash -> hash.expressions.map(key => kept.keys.indexWhere(_.semanticEquals(key))))
      .collectFirst {
        case (hash, positions)
            if positions
              .forall(at => at >= 0 && kept.keys(at).dataType == moved.keys(at).dataType) &&
              hash.numPartitions == moved.sorted.outputPartitioning.numPartitions =>
          val alike = HashPartitioning(positions.map(moved.keys), hash.numPartitions)
          Seq(
            kept.withInput(kept.rows),
            moved.withInput(ShuffleExchangeExec(alike, moved.rows, ENSURE_REQUIREMENTS))
          )
      }

  private def hashes(partitioning: Partitioning): Seq[HashPartitioning] = partitioning match {
    case hash: HashPartitioning => Seq(hash)
    case PartitioningCollection(all) => all.flatMap(hashes)
    case _ => Nil
  }

  /** An aggregate's few keys say nothing of how they would spread a table's rows. */
  private def isUnreduced(rows: SparkPlan): Boolean = rows match {
    case _: BaseAggregateExec => false
    case _: Exchange => true
    case _ => rows.children.isEmpty || rows.children.exists(isUnreduced)
  }
}
