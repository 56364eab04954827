package carpool.spark.plan

import carpool.planner.Limits.ENOUGH_PARTITIONS
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange._

/**
 * Cuts a plan into stages at its exchanges.
 *
 * @param shortcut may give something else to read in place of an exchange
 */
private final class StageCutter(salt: String, shortcut: ShuffleExchangeExec => Option[SparkPlan]) {
  import StageCutter._

  def lastStage(plan: SparkPlan): Stage = new Stage(cut(plan), None, None, salt)

  private def cut(plan: SparkPlan): SparkPlan = plan
    .transformDown {
      case exchange: ShuffleExchangeExec =>
        shortcut(exchange).getOrElse(StageScan(shuffle(exchange)))
      case BroadcastExchangeExec(mode, child) =>
        StageBroadcast(gather(cut(child)), mode, child.output)
    }
    .transformAllExpressions { case subquery: ScalarSubquery =>
      val value = StageScan(gather(cut(JobPlan.prepare(subquery.plan.child))))
      subquery.withNewPlan(SubqueryExec("value", value))
    }

  private def gather(plan: SparkPlan): Stage = new Stage(plan, Some(SinglePartition), None, salt)

  private def shuffle(exchange: ShuffleExchangeExec): Stage = {
    val plan = cut(exchange.child)
    exchange.outputPartitioning match {
      case range: RangePartitioning =>
        val isCountOurs = exchange.shuffleOrigin == ENSURE_REQUIREMENTS &&
          JobSettings.chosenPartitions(exchange.session).isEmpty
        val ranges = if (isCountOurs) narrowed(range, plan) else range
        new Stage(plan, Some(ranges), Some(gather(RangeSample.plan(ranges, plan, gather))), salt)
      case other => new Stage(plan, Some(other), None, salt)
    }
  }
}

private object StageCutter {
  private val NarrowRangeBytes = 2L << 20
  private val MostRangesPerPartition = 16

  /** The first few ranges gain the most, and so are worth smaller files. */
  private val FewRangesPerPartition = 4
  private val NarrowestRangeBytes = 256L << 10

  /**
   * Where the key follows the table's order, a chunk's rows fall in a few ranges and units are too
   * unequal to code well. Many narrow ranges, dealt to the owners in turn, even them out.
   */
  def narrowed(range: RangePartitioning, plan: SparkPlan): RangePartitioning = {
    val bytes = plan.collect { case scan: ChunkScan => scan.snapshot.plannedBytes }.sum
    def ranges(rangeBytes: Long, most: Int) = (bytes / rangeBytes / range.numPartitions).min(most)
    val factor = ranges(NarrowRangeBytes, MostRangesPerPartition)
      .max(ranges(NarrowestRangeBytes, FewRangesPerPartition))
      .min(ENOUGH_PARTITIONS / range.numPartitions)
      .max(1)
    range.copy(numPartitions = range.numPartitions * factor.toInt)
  }
}
