package carpool.spark.load

import scala.collection.concurrent.TrieMap

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{
  BoundReference,
  InterpretedUnsafeProjection,
  XXH64
}
import org.apache.spark.sql.types.StructType

import carpool.metadata.catalog.SourceFiles
import carpool.spark.load.source.{Source, Survey}

/**
 * Hashes a few evenly spaced rows of each file outside partition folders, from its first to its
 * last, as the [[Cutter]] passes them. A file that later replaces it is taken to repeat its rows if
 * it has one of those. Thread-safe.
 */
private[load] final class RowSampler(source: Source, survey: Survey) {
  private val gaps = RowSampler.rowsOfEachFile(source.fileCount) - 1
  private val fileOfRow: Map[Long, Path] = for {
    (path, slices) <- survey.slices.groupBy(_.file.toPath)
    // Every daemon holds the catalog in memory.
    if source.fileCount <= SourceFiles.MAX_FILES
    if source.identities.get(path).exists(_.place.isPlain)
    (first, last) = (slices.head.firstRow, slices.last.endRow - 1)
    gap <- 0 to gaps
  } yield first + (last - first) * gap / gaps -> path

  private val wantedRows = fileOfRow.keys.toIndexedSeq.sorted
  private val hashes = TrieMap.empty[Long, Long]

  /** The number of the first row from this one on that is to be passed to [[record]], or -1. */
  def nextWanted(row: Long): Long =
    wantedRows.lift(wantedRows.search(row).insertionPoint).getOrElse(-1L)

  def record(number: Long, row: InternalRow): Unit =
    hashes(number) = RowSampler.newHasher(source.schema)(row)

  def hashesByFile: Map[Path, Seq[Long]] =
    hashes.toSeq.sorted.groupMap(it => fileOfRow(it._1))(_._2).view.mapValues(_.distinct).toMap
}

private[load] object RowSampler {

  /** The catalog keeps every hash, so a load of many files takes fewer from each. */
  private def rowsOfEachFile(files: Int): Int = if (files <= 256) 17 else 3

  /** The function that it returns is for one thread. */
  def newHasher(schema: StructType): InternalRow => Long = {
    val toBytes = InterpretedUnsafeProjection.createProjection(schema.zipWithIndex.map {
      case (column, index) => BoundReference(index, column.dataType, nullable = true)
    })
    row => {
      val bytes = toBytes(row)
      XXH64.hashUnsafeBytes(bytes.getBaseObject, bytes.getBaseOffset, bytes.getSizeInBytes, 0)
    }
  }
}
