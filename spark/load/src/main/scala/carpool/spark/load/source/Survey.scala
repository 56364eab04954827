package carpool.spark.load.source

import scala.util.{Random, Using}

import org.apache.spark.sql.execution.datasources.PartitionedFile

import carpool.metadata.catalog.{ColumnBytes, PartitionFolder}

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
    folders: Seq[PartitionFolder],
    columnBytes: Option[ColumnBytes] = None
) {
  def rows: Long = slices.lastOption.fold(0L)(_.endRow)
}

object Survey {
  private val SampledSlices = 8
  private val SampledRows = 8192
  private val RowsPerScatteredRow = 8

  /** @param counted the rows of some slices, by their places */
  def of(source: SlicedRows, workers: Workers, counted: Map[Int, Long] = Map.empty): Survey = {
    val files = source.slices
    val counts = workers.map(files.indices)(i => counted.getOrElse(i, source.count(files(i))))
    val bounds = counts.scanLeft(0L)(_ + _)
    val slices = files.indices.map(i => CountedSlice(files(i), bounds(i), bounds(i + 1)))
    val filled = slices.filter(_.rows > 0)
    val samples = sample(source, filled, workers)
    val bytes = (samples.map(_.bytesPerRow).sum / SampledSlices * filled.map(_.rows).sum).round
    Survey(filled, bytes, source.partitionFolders(filled), columnBytes(samples))
  }

  private final case class Sample(bytesPerRow: Double, columnWidths: Option[Seq[Double]])

  /** Encodes the start of the slices that hold a few evenly spaced rows. */
  private def sample(source: SlicedRows, slices: IndexedSeq[CountedSlice], workers: Workers) = {
    val rows = slices.map(_.rows).sum
    val picks = (0 until SampledSlices).flatMap { pick =>
      slices.find(_.endRow > rows * (pick + 0.5) / SampledSlices)
    }
    val distinct = picks.distinct
    picks.map(distinct.zip(workers.map(distinct)(sampleOf(source, _))).toMap)
  }

  /** A piece of a shuffle has scattered rows, in which a sorted column takes more than in its chunk. */
  private def sampleOf(source: SlicedRows, slice: CountedSlice): Sample =
    Using.resources(new ChunkBuffer(source.schema), new ChunkBuffer(source.schema)) {
      (chunk, piece) =>
        val isMeasured = source.schema.size <= ColumnBytes.MAX_COLUMNS
        val scatter = new Random(0)
        source.read(slice.file) {
          _.take(SampledRows).takeWhile(_ => chunk.encodedBytes == 0).foreach { row =>
            chunk.add(row)
            if (isMeasured && scatter.nextInt(RowsPerScatteredRow) == 0) piece.add(row)
          }
        }
        chunk.endBlock()
        Sample(chunk.encodedBytes.toDouble / chunk.rows.max(1), piece.columnWidths())
    }

  private def columnBytes(samples: Seq[Sample]): Option[ColumnBytes] =
    Some(samples.flatMap(_.columnWidths)).filter(_.nonEmpty).map { measured =>
      ColumnBytes.of(measured.transpose.map(_.sum / measured.size).toArray)
    }
}
