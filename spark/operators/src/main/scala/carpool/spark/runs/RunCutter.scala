package carpool.spark.runs

import java.io.ByteArrayInputStream

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.columnar.BlockDecoder
import carpool.spark.sort.{ColumnOrder, PageBuffer, SortKey}
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Turns blocks of a share into runs. Immutable.
 *
 * @param slot the one whose rows are wanted, as a `BlockDecoder` is told; or `ALL_SLOTS`
 * @param outputs how many partitions that makes
 * @param partOfRows about how much of the share that is
 * @param stripeShift present if each sorted run is to have only one stripe of its first key
 */
private final class RunCutter(
    schema: StructType,
    sortedBy: Seq[Int],
    slot: Int,
    outputs: Int,
    val partOfRows: Double = 1,
    stripeShift: Option[Int] = None
) {
  private val edges =
    for (key <- sortedBy.headOption; shift <- stripeShift)
      yield new StripeEdges(key, schema(key).dataType, shift)

  /**
   * Makes a run for each output that has rows, and more than one if they outgrow the memory or
   * have several stripes.
   *
   * @param emit is given an output, and its runs in order
   */
  def cut(blocks: Array[Byte], memoryBytes: Long)(
      emit: (Int, EncodedRun) => Unit
  ): RunCutter.Decoded = {
    val buffers = IndexedSeq.fill(outputs)(new PageBuffer(schema))
    var totalBytes, totalRows = 0L
    def flush(): Unit = for ((buffer, output) <- buffers.zipWithIndex if buffer.size > 0) {
      val rowBytes = buffer.bytes / buffer.size
      totalBytes += buffer.bytes
      val pages =
        if (sortedBy.isEmpty) buffer.pages() else buffer.sorted(RunCutter.order(schema, sortedBy))
      EncodedRun.of(schema, pages, rowBytes, edges).foreach(emit(output, _))
    }
    Using.resource(new BlockDecoder(schema, schema.indices.toArray)) { decoder =>
      for (batch <- decoder.batches(new ByteArrayInputStream(blocks), slot)) {
        totalRows += batch.numRows
        if (slot == BlockDecoder.ALL_SLOTS) scatter(batch, decoder, buffers)
        else buffers.head.add(batch)
        if (buffers.exists(_.isFull) || buffers.map(_.bytes).sum > memoryBytes) flush()
      }
    }
    flush()
    RunCutter.Decoded(totalRows, totalBytes)
  }

  private def scatter(batch: ColumnarBatch, from: BlockDecoder, buffers: Seq[PageBuffer]): Unit = {
    val slots = Array.tabulate(batch.numRows)(from.slotOfRow)
    val rows = new Array[Int](slots.length)
    for ((buffer, slot) <- buffers.zipWithIndex) {
      var count = 0
      var row = 0
      while (row < slots.length) {
        rows(count) = row
        count += (if (slots(row) == slot) 1 else 0)
        row += 1
      }
      if (count > 0) buffer.add(batch, rows, count)
    }
  }
}

private object RunCutter {

  /** How many rows the blocks had for the outputs, and how much memory those took. */
  final case class Decoded(rows: Long, bytes: Long)

  def order(schema: StructType, columns: Seq[Int]): ColumnOrder =
    new ColumnOrder(schema, columns.map(new SortKey(_, true, true)).asJava)
}
