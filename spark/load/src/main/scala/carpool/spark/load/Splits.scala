package carpool.spark.load

import scala.collection.mutable.ArrayBuffer
import scala.util.Using

import carpool.coding.Cut
import carpool.metadata.spec.StoredFile
import carpool.spark.load.source.{ChunkBuffer, Workers}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType

/** Rows that come in runs which a program can tell apart. So no chunk has rows of two splits. */
trait Splits {
  def schema: StructType

  /** Of each split as it is now, which is about what it will take at most. */
  def bytes: IndexedSeq[Long]

  /** Called from several threads. The rows may be reused. */
  def foreachRow(split: Int)(visit: InternalRow => Unit): Unit

  /**
   * A split is one chunk, or none if it is empty, or if it is large several on the same holders.
   *
   * @param cuts one for each split
   */
  private[load] final def cut[T](cuts: IndexedSeq[Cut], workers: Workers)(
      store: Chunk => T
  ): IndexedSeq[T] = cutOnly(cuts.indices, cuts(_).holders, workers)(store)

  private[load] final def cutOnly[T](
      splits: IndexedSeq[Int],
      holdersOf: Int => java.util.List[Integer],
      workers: Workers
  )(store: Chunk => T): IndexedSeq[T] = workers
    .map(splits) { split =>
      Using.resource(new ChunkBuffer(schema)) { buffer =>
        val stored = ArrayBuffer.empty[T]
        var firstRow = 0L
        def endChunk(): Unit = {
          val rows = buffer.rows
          stored += store(
            new Chunk(firstRow, rows, buffer.take(), holdersOf(split), Splits.prefix(split))
          )
          firstRow += rows
        }
        foreachRow(split) { row =>
          buffer.add(row)
          if (buffer.encodedBytes >= Cutter.FullChunkBytes) endChunk()
        }
        if (buffer.rows > 0) endChunk()
        stored
      }
    }
    .flatten
}

object Splits {
  private def prefix(split: Int) = s"split-$split-"

  /** The chunks of a table that was loaded from splits, by split and in order. */
  def of(chunks: Seq[StoredFile]): Int => Seq[StoredFile] = {
    val byPrefix = chunks.groupBy(chunk => chunk.name.take(chunk.name.indexOf("row-")))
    split => byPrefix.getOrElse(prefix(split), Nil)
  }
}
