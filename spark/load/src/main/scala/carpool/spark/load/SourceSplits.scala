package carpool.spark.load

import carpool.spark.load.source.Source
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType

/** Makes each slice of a source a split, so that no chunk has rows of two files. */
final class SourceSplits(source: Source) extends Splits {
  private val slices = source.slices

  override def schema: StructType = source.schema

  override val bytes: IndexedSeq[Long] = slices.map(_.length)

  override def foreachRow(split: Int)(visit: InternalRow => Unit): Unit =
    source.whileUnchanged(slices(split)) {
      // As in any load, counting is what refuses malformed records.
      source.reader.count(slices(split))
      source.reader.read(slices(split))(_.foreach(visit))
    }
}
