package carpool.spark.runs

import java.util.Arrays
import java.util.concurrent.ThreadLocalRandom

import scala.collection.mutable
import scala.util.Using

import carpool.spark.columnar.{BlockSink, ColumnRouter, ColumnSplit, PartitionedEncoder}
import carpool.spark.scratch.CheckedRecords
import carpool.spark.sort.{PageRow, PageSource}
import org.apache.spark.sql.types.StructType

/**
 * A run in memory, as it will be in its file: for each part of a [[ColumnSplit]], one checked record
 * for each block.
 *
 * @param seed makes its records' checksums differ from those of any other run
 */
private final class EncodedRun(val seed: Long, val parts: Seq[Seq[Array[Byte]]])

private object EncodedRun {

  /** A merge holds a decoded block of each run, so a block has about this many bytes of rows. */
  private val BlockBytes = 512 << 10
  private val MaxBlockRows = 8192

  def place(seed: Long, part: Int, block: Int): Long = seed + (part.toLong << 32 | block)

  /** @param rowBytes what a row takes in memory, on average */
  def of(schema: StructType, pages: PageSource, rowBytes: Long): EncodedRun = {
    val split = new ColumnSplit(schema.size)
    val seed = ThreadLocalRandom.current.nextLong()
    val parts = Seq.fill(split.parts)(mutable.ArrayBuffer.empty[Array[Byte]])
    val sink: BlockSink = (_, block, offset, length) => {
      val columns = split.split(Arrays.copyOfRange(block, offset, offset + length))
      for ((bytes, part) <- columns.zipWithIndex)
        parts(part) +=
          CheckedRecords.frame(place(seed, part, parts(part).size), bytes, 0, bytes.length)
    }
    val blockRows = (BlockBytes / rowBytes.max(1)).min(MaxBlockRows).max(1).toInt
    Using.resource(new PartitionedEncoder(schema, 1, sink)) { encoder =>
      encoder.routeBy(ColumnRouter.SINGLE)
      val row = new PageRow(schema)
      var room = blockRows
      for (page <- Iterator.continually(pages.next()).takeWhile(_ != null)) {
        var from = 0
        while (from < page.size) {
          val count = room.min(page.size - from)
          encoder.addConsecutive(row.at(page, from), count)
          from += count
          room -= count
          if (room == 0) {
            encoder.flush()
            room = blockRows
          }
        }
      }
    }
    new EncodedRun(seed, parts.map(_.toSeq))
  }
}
