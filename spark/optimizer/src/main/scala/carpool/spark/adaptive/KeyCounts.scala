package carpool.spark.adaptive

import carpool.spark.plan.{ChunkScan, Snapshot}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import carpool.spark.task.SpreadExec
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}

/** A key that a sample met often enough to tell about how many rows it has. */
final case class FrequentKey(hash: Int, rows: Double, shown: String)

/**
 * What a sample says of the keys of some rows.
 *
 * @param frequent by their [[SpreadExec.hashOf]]. All the keys that have a null count as one.
 * @param rowsPerKey at least how many rows of a table share the key of the average row that has no null in it
 */
final case class KeyCounts(rows: Double, frequent: Map[Int, FrequentKey], rowsPerKey: Double = 1) {
  def rowsOf(hash: Int): Double = frequent.get(hash).fold(0.0)(_.rows)

  def maxRowsOfAKey: Double = frequent.values.map(_.rows).maxOption.getOrElse(0)

  def withoutNulls: KeyCounts =
    copy(rows - rowsOf(SpreadExec.NullHash), frequent - SpreadExec.NullHash)
}

object KeyCounts {
  val Unknown: KeyCounts = KeyCounts(0, Map.empty)

  private val SamplesPerPartition = 32
  private val MinSamples = 8192
  private val MinHits = 8
  private val MaxShownChars = 40

  /** A key that is worth splitting has at least so many rows among those that are looked at. */
  private val RowsSeenOfAHotKey = 512
  private val MaxWeight = 1024

  /**
   * Runs a thinned copy of the plan, after the stages that it reads. None if it must not run twice.
   *
   * @param rows still has its exchanges
   */
  def sample(
      rows: SparkPlan,
      keys: Seq[Expression],
      partitions: Int,
      context: AdaptiveContext
  ): Decision[Option[KeyCounts]] = {
    val text = ConcatWs(Literal(", ") +: keys.map(ToPrettyString(_, Some("UTC"))))
    val described = Seq(
      Alias(SpreadExec.hashOf(keys), "hash")(),
      Alias(Substring(text, Literal(1), Literal(MaxShownChars)), "key")()
    )
    val maxWeight =
      if (context.scaleOf.nonEmpty) 1
      else (context.minRows / RowsSeenOfAHotKey).max(1).min(MaxWeight).toInt
    ThinnedPlan.of(ProjectExec(described, rows), maxWeight, partitions, context.draft) match {
      case None => Decision.Made(None)
      case Some(thinned) =>
        val size = (SamplesPerPartition * partitions).max(MinSamples)
        val sample = thinned.sample(size)
        val scale = context.scaleOf.fold(1.0)(_(context.draft.gather(sample)))
        context.rowsOf(sample).map(it => Some(count(it, thinned.weight * scale, thinned.partRead)))
    }
  }

  /** Of some of a table's columns. All the jobs that ask get the same stage. */
  def ofTable(
      table: Snapshot,
      columns: Seq[Int],
      partitions: Int,
      context: AdaptiveContext
  ): Decision[KeyCounts] = {
    val (all, read) = (DataTypeUtils.toAttributes(table.schema), columns.distinct.sorted)
    sample(ChunkScan(table, read, read.map(all)), columns.map(all), partitions, context).map(_.get)
  }

  /** @param partRead of the chunks. The others may have no rows of the keys that were seen. */
  private def count(samples: Array[InternalRow], weight: Double, partRead: Double): KeyCounts = {
    def rowsOf(some: Array[InternalRow]) = weight * some.iterator.map(_.getDouble(2)).sum
    val frequent = samples.groupBy(_.getInt(0)).collect {
      case (hash, hits) if hits.length >= MinHits || rowsOf(hits) == hits.length =>
        val shown = if (hash == SpreadExec.NullHash) "NULL" else hits.head.getUTF8String(1).toString
        hash -> FrequentKey(hash, rowsOf(hits), shown)
    }
    // By their text too, since a large sample has equal hashes by chance.
    val keyed = samples.filter(_.getInt(0) != SpreadExec.NullHash)
    val byKey = keyed.groupBy(it => it.getInt(0) -> it.getUTF8String(1)).values
    val pairs = byKey.iterator.map { hits =>
      math.pow(rowsOf(hits), 2) - hits.map(it => math.pow(weight * it.getDouble(2), 2)).sum
    }
    val others = if (keyed.length - byKey.size < MinHits) 0 else pairs.sum / rowsOf(keyed)
    KeyCounts(rowsOf(samples), frequent, 1 + others * partRead)
  }
}
