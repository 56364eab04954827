package carpool.spark.load.source

import scala.util.Using

import org.apache.spark.sql.execution.datasources.PartitionedFile

import carpool.metadata.catalog.PartitionFolder

/** A slice of the source that holds the table's rows from `firstRow` until `endRow`. */
final case class CountedSlice(file: PartitionedFile, firstRow: Long, endRow: Long) {
  def rows: Long = endRow - firstRow
}

/**
 * What must be known of a source before it can be cut.
 *
 * @param slices those that have rows, in order
 * @param estimatedBytes of one stored copy
 * @param folders those that have rows, in order
 */
final case class Survey(
    slices: IndexedSeq[CountedSlice],
    estimatedBytes: Long,
    folders: Seq[PartitionFolder]
) {
  def rows: Long = slices.lastOption.fold(0L)(_.endRow)
}

object Survey {
  private val SampledSlices = 8
  private val SampledRows = 8192

  def of(source: Source, workers: Workers): Survey = {
    val files = source.slices
    val counts = workers.map(files)(file => source.whileUnchanged(file)(source.reader.count(file)))
    val bounds = counts.scanLeft(0L)(_ + _)
    val slices = files.indices.map(i => CountedSlice(files(i), bounds(i), bounds(i + 1)))
    val filled = slices.filter(_.rows > 0)
    Survey(filled, estimateBytes(source, filled, workers), source.partitionFolders(filled))
  }

  /** Encodes the start of the slices that hold a few evenly spaced rows. */
  private def estimateBytes(
      source: Source,
      slices: IndexedSeq[CountedSlice],
      workers: Workers
  ): Long = {
    val rows = slices.map(_.rows).sum
    val picks = (0 until SampledSlices).flatMap { pick =>
      slices.find(_.endRow > rows * (pick + 0.5) / SampledSlices)
    }
    val distinct = picks.distinct
    val bytesPerRow = distinct.zip(workers.map(distinct)(sampleBytesPerRow(source, _))).toMap
    (picks.map(bytesPerRow).sum / SampledSlices * rows).round
  }

  private def sampleBytesPerRow(source: Source, slice: CountedSlice): Double =
    Using.resource(new ChunkBuffer(source.schema)) { sample =>
      source.reader.read(slice.file) {
        _.take(SampledRows).takeWhile(_ => sample.encodedBytes == 0).foreach(sample.add)
      }
      sample.endBlock()
      sample.encodedBytes.toDouble / sample.rows.max(1)
    }
}
