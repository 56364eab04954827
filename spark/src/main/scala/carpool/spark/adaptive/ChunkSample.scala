package carpool.spark.adaptive

import scala.collection.immutable.BitSet

import carpool.spark.plan.{ChunkScan, StageScan}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count, Partial}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec

/**
 * Tries a map on a few whole chunks, to see what a partial aggregate makes of them. The answer
 * depends on where the chunks were cut, so a rule that uses it must not change a job's output.
 */
private object ChunkSample {
  private val MaxChunks = 4

  /** A sample is at most this part of the table, which bounds what a useless one costs. */
  private val ChunksPerSample = 8

  def ofTable(scan: ChunkScan): Option[ChunkScan] = {
    val places = scan.snapshot.places.toIndexedSeq
    val count = (places.size / ChunksPerSample).min(MaxChunks)
    val chosen = (0 until count).map(i => places((2 * i + 1) * places.size / (2 * count)))
    Option.when(count > 0)(scan.copy(snapshot = scan.snapshot.only(BitSet.fromSpecific(chosen))))
  }

  /** The plan on a few chunks of its table, if it only maps a table of at least so many rows. */
  def of(rows: SparkPlan, minRows: Long): Option[SparkPlan] = rows match {
    case scan: ChunkScan =>
      ofTable(scan).filter(_ => scan.snapshot.chunks.map(_.rows).sum >= minRows)
    case _: ProjectExec | _: FilterExec =>
      of(rows.children.head, minRows).map(child => rows.withNewChildren(Seq(child)))
    case join: BroadcastHashJoinExec =>
      val streamed = join.children.indexWhere(!_.isInstanceOf[BroadcastExchangeExec])
      of(join.children(streamed), minRows)
        .map(child => join.withNewChildren(join.children.updated(streamed, child)))
    case _ => None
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
