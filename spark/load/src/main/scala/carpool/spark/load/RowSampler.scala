package carpool.spark.load

import scala.collection.concurrent.TrieMap

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{
  BoundReference,
  InterpretedUnsafeProjection,
  XXH64
}
import org.apache.spark.sql.types.{StructField, StructType}

import carpool.metadata.catalog.SourceFiles
import carpool.spark.load.source.{Source, Survey, Workers}

/**
 * Hashes a few evenly spaced rows of each file, from its first to its last, as the [[Cutter]] passes
 * them. They show whether a file that later replaces it repeats its rows. Thread-safe.
 */
private[load] final class RowSampler(source: Source, survey: Survey) {
  private val fileOfRow: Map[Long, Path] = for {
    (path, slices) <- survey.slices.groupBy(_.file.toPath)
    // Every daemon holds the catalog in memory.
    if source.fileCount <= SourceFiles.MAX_FILES
    file <- source.identities.get(path).toSeq
    gaps = RowSampler.rowsOfEachFile(source.fileCount, file.place.isPlain) - 1
    (first, last) = (slices.head.firstRow, slices.last.endRow - 1)
    gap <- 0 to gaps
  } yield first + (last - first) * gap / gaps -> path

  private val wantedRows = fileOfRow.keys.toIndexedSeq.sorted
  private val hashes = TrieMap.empty[Long, Long]

  /** The number of the first row from this one on that is to be passed to [[record]], or -1. */
  def nextWanted(row: Long): Long =
    wantedRows.lift(wantedRows.search(row).insertionPoint).getOrElse(-1L)

  def record(number: Long, row: InternalRow): Unit =
    hashes(number) = RowSampler.newHasher(source)(row)

  def hashesByFile: Map[Path, Seq[Long]] =
    hashes.toSeq.sorted.groupMap(it => fileOfRow(it._1))(_._2).view.mapValues(_.distinct).toMap
}

private[load] object RowSampler {

  /** The catalog keeps every hash, so it takes fewer from each file where there are many. */
  private def rowsOfEachFile(files: Int, isPlain: Boolean): Int =
    if (!isPlain) 2 else if (files <= 256) 17 else 3

  /** Those of the samples that are rows of the source, each with a file that has it. */
  def find(samples: Set[Long], source: Source, workers: Workers): Map[Long, Path] =
    workers
      .map(if (samples.isEmpty) IndexedSeq.empty else source.slices) { slice =>
        // Counting names the line of a malformed record, and reading does not.
        source.whileUnchanged(slice)(source.reader.count(slice))
        val found = source.reader.read(slice)(_.map(newHasher(source)).filter(samples).toSet)
        found.map(_ -> slice.toPath)
      }
      .flatten
      .toMap

  /** It leaves out the folders' columns, which change when a row moves. It is for one thread. */
  private def newHasher(source: Source): InternalRow => Long =
    hasherOf(source.schema, source.folderColumns)

  /** Hashes rows of this schema. It is for one thread. */
  def hasherOf(schema: StructType, leftOut: Seq[StructField] = Nil): InternalRow => Long = {
    val toBytes = InterpretedUnsafeProjection.createProjection(schema.zipWithIndex.collect {
      case (column, index) if !leftOut.contains(column) =>
        BoundReference(index, column.dataType, nullable = true)
    })
    row => {
      val bytes = toBytes(row)
      XXH64.hashUnsafeBytes(bytes.getBaseObject, bytes.getBaseOffset, bytes.getSizeInBytes, 0)
    }
  }
}
