package carpool.spark.load.source

import carpool.metadata.catalog.PartitionFolder
import org.apache.hadoop.fs.Path
import org.apache.spark.carpool.task.InlineTask
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType

/**
 * The rows that a table format's own reader finds in some of its data files. Such a file never
 * changes, and each is one slice.
 *
 * @param reader gives the rows of the file at that place in `files`. It runs in tasks.
 */
final class ReaderRows(
    private[load] val session: SparkSession,
    val schema: StructType,
    files: IndexedSeq[ReaderRows.File],
    reader: Int => Iterator[InternalRow]
) extends SlicedRows {
  override val slices: IndexedSeq[PartitionedFile] = files.map { file =>
    PartitionedFile(InternalRow.empty, SparkPath.fromPath(file.path), 0, file.bytes)
  }

  private val places = slices.map(_.urlEncodedPath).zipWithIndex.toMap

  // A file that is said to be empty would never be read, so a wrong zero would go unnoticed.
  private def knownRows(slice: PartitionedFile) =
    files(places(slice.urlEncodedPath)).rows.filter(_ > 0)

  override def count(slice: PartitionedFile): Long =
    knownRows(slice).getOrElse(read(slice)(SlicedRows.countOf))

  override def read[T](slice: PartitionedFile)(consume: Iterator[InternalRow] => T): T =
    SQLConf.withExistingConf(session.sessionState.conf)(InlineTask.run(consume(forTasks(slice))))

  override def partitionFolders(slices: Seq[CountedSlice]): Seq[PartitionFolder] = Nil

  override def requireUnchanged(): Unit = ()

  override private[load] def isSlowToCount(slice: PartitionedFile): Boolean =
    knownRows(slice).isEmpty

  override private[load] def forTasks: PartitionedFile => Iterator[InternalRow] = {
    val (placeOf, open) = (places, reader)
    slice => open(placeOf(slice.urlEncodedPath))
  }
}

object ReaderRows {

  /** @param rows their number, if the format knows it without reading the file */
  final case class File(path: Path, bytes: Long, rows: Option[Long])
}
