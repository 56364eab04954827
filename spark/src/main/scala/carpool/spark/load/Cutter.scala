package carpool.spark.load

import java.util.{List => JList}

import scala.collection.Searching.{Found, InsertionPoint}
import scala.collection.mutable.ArrayBuffer
import scala.util.Using

import org.apache.spark.sql.catalyst.InternalRow

import carpool.coding.Cut
import carpool.metadata.catalog.Segment
import carpool.metadata.common.UserError
import carpool.spark.load.source.{ChunkBuffer, Source, Survey, Workers}
import org.apache.spark.sql.execution.datasources.PartitionedFile

/** A chunk, encoded and ready to be stored. */
final class Chunk(
    val firstRow: Long,
    val rows: Long,
    val bytes: Array[Byte],
    val holders: JList[Integer],
    namePrefix: String = ""
) {
  def name: String = namePrefix + Segment.chunkName(firstRow)
}

/**
 * Reads a surveyed source and encodes it into chunks, in parallel. Each thread holds one chunk at a
 * time, whatever the size of the table.
 *
 * A task makes the chunks that start in one slice. It skips the slice's first rows, which belong to
 * an earlier chunk, and reads on into later slices to finish its last.
 *
 * @param fullChunkBytes where rows are larger than the survey expected, a cut becomes several
 *   chunks with the same holders, each ending with the block that takes it to this size
 */
final class Cutter(source: Source, survey: Survey, fullChunkBytes: Int = Cutter.FullChunkBytes) {
  private case class Span(firstRow: Long, endRow: Long, holders: JList[Integer])

  private val sliceStarts = survey.slices.map(_.firstRow)

  /** Has its samples once all rows are cut. */
  private[load] val sampler = new RowSampler(source, survey)

  /**
   * Passes each chunk to `store`, from several threads, and returns the results in table order.
   *
   * @param cuts together, all the survey's rows
   */
  def cut[T](cuts: Seq[Cut], workers: Workers)(store: Chunk => T): IndexedSeq[T] = {
    val bounds = cuts.toIndexedSeq.scanLeft(0L)(_ + _.rows)
    require(bounds.last == survey.rows, s"cuts of ${bounds.last} rows for ${survey.rows}")
    val spans = cuts.toIndexedSeq.zipWithIndex.map { case (cut, i) =>
      Span(bounds(i), bounds(i + 1), cut.holders)
    }
    encodeAll(spans, workers, store)
  }

  /** Makes only the chunks that have these rows, each given by its first and its end, in order. */
  def cutOnly[T](rows: Seq[(Long, Long)], workers: Workers)(store: Chunk => T): IndexedSeq[T] =
    encodeAll(rows.map { case (first, end) => Span(first, end, JList.of()) }, workers, store)

  private def encodeAll[T](spans: Seq[Span], workers: Workers, store: Chunk => T) = {
    val tasks = ArrayBuffer.empty[IndexedSeq[Span]]
    for (span <- spans) {
      val follows = tasks.lastOption.exists { task =>
        task.last.endRow == span.firstRow && sliceOf(task.head.firstRow) == sliceOf(span.firstRow)
      }
      if (follows) tasks(tasks.size - 1) :+= span else tasks += Vector(span)
    }
    workers.map(tasks.toIndexedSeq)(encode(_, store)).flatten
  }

  private def encode[T](spans: IndexedSeq[Span], store: Chunk => T): Seq[T] =
    Using.resource(new ChunkBuffer(source.schema)) { buffer =>
      val stored = ArrayBuffer.empty[T]
      val pending = spans.iterator.buffered
      var endRow = spans.head.firstRow
      var sampledRow = sampler.nextWanted(endRow)
      foreachRow(endRow, spans.last.endRow) { row =>
        if (endRow == sampledRow) {
          sampler.record(endRow, row)
          sampledRow = sampler.nextWanted(endRow + 1)
        }
        buffer.add(row)
        endRow += 1
        val span = pending.head
        if (endRow == span.endRow || buffer.encodedBytes >= fullChunkBytes) {
          val rows = buffer.rows
          stored += store(new Chunk(endRow - rows, rows, buffer.take(), span.holders))
          if (endRow == span.endRow) pending.next()
        }
      }
      stored.toSeq
    }

  private def foreachRow(firstRow: Long, endRow: Long)(visit: InternalRow => Unit): Unit =
    survey.slices.slice(sliceOf(firstRow), sliceOf(endRow - 1) + 1).foreach { slice =>
      source.whileUnchanged(slice.file)(source.reader.read(slice.file) { rows =>
        val stop = endRow.min(slice.endRow)
        var position = slice.firstRow
        while (position < stop && rows.hasNext) {
          val row = rows.next()
          if (position >= firstRow) visit(row)
          position += 1
        }
        if (position < stop || (position == slice.endRow && rows.hasNext))
          throw new Cutter.RowCountChanged(slice.file)
      })
    }

  private def sliceOf(row: Long): Int = sliceStarts.search(row) match {
    case Found(index) => index
    case InsertionPoint(index) => index - 1
  }
}

object Cutter {
  val FullChunkBytes: Int = 48 << 20

  /** A file has more or fewer rows than its survey found. */
  final class RowCountChanged(val file: PartitionedFile)
      extends UserError(s"${file.toPath} changed while it was read; load it again")
}
