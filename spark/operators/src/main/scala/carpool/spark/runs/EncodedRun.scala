package carpool.spark.runs

import java.util.Arrays
import java.util.concurrent.ThreadLocalRandom

import scala.collection.mutable
import scala.util.Using

import carpool.link.Digest
import carpool.spark.columnar.{BlockSink, ColumnRouter, ColumnSplit, PartitionedEncoder}
import carpool.spark.scratch.CheckedRecords
import carpool.spark.sort.{Page, PageRow, PageSource}
import org.apache.spark.sql.types.StructType

/**
 * A run in memory, as it will be in its file: for each part of a [[ColumnSplit]], one checked record
 * for each block.
 *
 * @param seed makes its records' checksums differ from those of any other run
 */
private final class EncodedRun(
    val seed: Long,
    val rows: Long,
    val parts: Seq[Seq[Array[Byte]]],
    val stripe: Option[StripeRun]
)

private object EncodedRun {

  /** A merge holds a decoded block of each run, so a block has about this many bytes of rows. */
  private val BlockBytes = 512 << 10
  private val MaxBlockRows = 8192

  def place(seed: Long, part: Int, block: Int): Long = seed + (part.toLong << 32 | block)

  /**
   * One run, or one for each stripe.
   *
   * @param rowBytes what a row takes in memory, on average
   */
  def of(
      schema: StructType,
      pages: PageSource,
      rowBytes: Long,
      edges: Option[StripeEdges]
  ): Iterator[EncodedRun] = {
    val wanted = (BlockBytes / rowBytes.max(1)).min(MaxBlockRows).max(1).toInt
    // A stripe's blocks must not change with the average of the rows beside it.
    val blockRows = if (edges.isEmpty) wanted else Integer.highestOneBit(wanted)
    new Runs(schema, pages, blockRows, edges)
  }

  private final class Runs(
      schema: StructType,
      pages: PageSource,
      blockRows: Int,
      edges: Option[StripeEdges]
  ) extends Iterator[EncodedRun] {
    private val split = new ColumnSplit(schema.size)
    private val row = new PageRow(schema)
    private var page: Page = pages.next()
    private var from = 0

    override def hasNext: Boolean = page != null

    override def next(): EncodedRun = {
      val seed = ThreadLocalRandom.current.nextLong()
      val (parts, hasher) =
        (Seq.fill(split.parts)(mutable.ArrayBuffer.empty[Array[Byte]]), Digest.hasher)
      val stripe = edges.map(_.numberOf(row.at(page, from)))
      val sink: BlockSink = (_, block, offset, length) => {
        if (stripe.nonEmpty) hasher.putLong(length.toLong).put(block, offset, length)
        val columns = split.split(Arrays.copyOfRange(block, offset, offset + length))
        for ((bytes, part) <- columns.zipWithIndex)
          parts(part) +=
            CheckedRecords.frame(place(seed, part, parts(part).size), bytes, 0, bytes.length)
      }
      val rows = Using.resource(new PartitionedEncoder(schema, 1, sink))(encode(_, stripe))
      new EncodedRun(seed, rows, parts.map(_.toSeq), stripe.map(StripeRun(_, rows, hasher.finish)))
    }

    /** Takes the rows up to the stripe's end, and returns how many they were. */
    private def encode(encoder: PartitionedEncoder, stripe: Option[Long]): Long = {
      encoder.routeBy(ColumnRouter.SINGLE)
      var rows = 0L
      var isAtAnEdge = false
      while (page != null && !isAtAnEdge) {
        val end = edges.fold(page.size)(_.endOf(stripe.get, from until page.size, row.at(page, _)))
        while (from < end) {
          val count = (blockRows - rows % blockRows).toInt.min(end - from)
          encoder.addConsecutive(row.at(page, from), count)
          from += count
          rows += count
          if (rows % blockRows == 0) encoder.flush()
        }
        isAtAnEdge = end < page.size
        if (!isAtAnEdge) {
          page = pages.next()
          from = 0
        }
      }
      encoder.flush()
      rows
    }
  }
}
