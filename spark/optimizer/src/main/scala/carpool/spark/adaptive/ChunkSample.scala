package carpool.spark.adaptive

import scala.collection.immutable.BitSet

import carpool.spark.plan.{ChunkScan, StageScan}
import carpool.spark.task.RowNumbersExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count, Partial}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, HashAggregateExec}
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.execution.window.WindowGroupLimitExec

/**
 * Tries a map on a few whole chunks, to see what a partial aggregate makes of them. The answer
 * depends on where the chunks were cut, so a rule that uses it must not change a job's output.
 */
private[spark] object ChunkSample {
  private val MaxChunks = 4

  /** A sample is at most this part of the table, which bounds what a useless one costs. */
  private val ChunksPerSample = 8

  def ofTable(scan: ChunkScan): Option[ChunkScan] = only(scan) { (places, count) =>
    (0 until count).map(i => places((2 * i + 1) * places.size / (2 * count)))
  }

  /** The plan on a few chunks of its table, if it only maps a table of at least so many rows. */
  def of(rows: SparkPlan, minRows: Long): Option[SparkPlan] = replaced(rows, minRows, ofTable) {
    case _: ProjectExec | _: FilterExec => true
    case _ => false
  }

  /**
   * The same for all that a map may do before its shuffle. It takes the chunks with the least digests,
   * which an append seldom changes, so that a choice from it seldom spoils kept runs.
   */
  def ofMap(rows: SparkPlan, minRows: Long): Option[SparkPlan] = {
    def byDigest(scan: ChunkScan) = only(scan) { (places, count) =>
      places.zip(scan.snapshot.chunks).sortBy(_._2.digest.low).take(count).map(_._1)
    }
    replaced(rows, minRows, byDigest) {
      case step if !step.expressions.forall(_.deterministic) => false
      case _: ProjectExec | _: FilterExec | _: ExpandExec | _: RowNumbersExec => true
      case _: BaseAggregateExec | _: SortExec | _: WindowGroupLimitExec => true
      case _ => false
    }
  }

  private def only(scan: ChunkScan)(choose: (IndexedSeq[Int], Int) => Seq[Int]) = {
    val places = scan.snapshot.places.toIndexedSeq
    val count = (places.size / ChunksPerSample).min(MaxChunks)
    Option.when(count > 0) {
      scan.copy(snapshot = scan.snapshot.only(BitSet.fromSpecific(choose(places, count))))
    }
  }

  private def replaced(rows: SparkPlan, minRows: Long, sample: ChunkScan => Option[ChunkScan])(
      isAllowed: SparkPlan => Boolean
  ): Option[SparkPlan] = {
    def through(side: Int) = replaced(rows.children(side), minRows, sample)(isAllowed)
      .map(child => rows.withNewChildren(rows.children.updated(side, child)))
    rows match {
      case scan: ChunkScan =>
        if (scan.snapshot.chunks.map(_.rows).sum >= minRows) sample(scan) else None
      case join: BroadcastHashJoinExec =>
        through(join.children.indexWhere(!_.isInstanceOf[BroadcastExchangeExec]))
      case _ => if (isAllowed(rows)) through(0) else None
    }
  }

  /** Whether a scan that other jobs shuffle anyway may stand in for this exchange, at no cost. */
  def mayBeShared(exchange: SparkPlan, context: AdaptiveContext): Boolean = {
    val tables = exchange.collect { case scan: ChunkScan => scan.snapshot.table.name }
    context.draft.shortcuts.byFewerKeys.exists(keys => tables.contains(keys.table.table.name)) ||
    !context.draft.cut(exchange).isInstanceOf[StageScan]
  }

  /** In each input, one row for each distinct row. */
  def distinct(rows: SparkPlan): SparkPlan =
    HashAggregateExec(None, false, None, rows.output, Nil, Nil, 0, rows.output, rows)

  /** In each input, each distinct row followed by how often it occurs. */
  def counted(rows: SparkPlan): SparkPlan = {
    val count = Count(Literal(1))
    val call = AggregateExpression(count, Partial, isDistinct = false)
    val results = rows.output ++ count.inputAggBufferAttributes
    HashAggregateExec(
      None,
      false,
      None,
      rows.output,
      Seq(call),
      count.aggBufferAttributes,
      0,
      results,
      rows
    )
  }
}
