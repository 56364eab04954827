package carpool.spark.load.source

import carpool.metadata.catalog.PartitionFolder
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.types.StructType

/**
 * Rows whose segment records which files they came from. Each part becomes one of its folders, also
 * if it has no rows.
 *
 * @param parts in the order that their rows are to have. Together they have all the files of `rows`.
 */
final class LabelledRows(rows: SlicedRows, private[load] val parts: IndexedSeq[LabelledRows.Part])
    extends SlicedRows {
  override def schema: StructType = rows.schema

  override lazy val slices: IndexedSeq[PartitionedFile] = {
    val byPath = rows.slices.groupBy(_.toPath)
    val ordered = parts.flatMap(_.paths).flatMap(byPath)
    require(ordered.size == byPath.values.map(_.size).sum, "each file must be in one part")
    ordered
  }

  override def partitionFolders(slices: Seq[CountedSlice]): Seq[PartitionFolder] = {
    val counts = slices.groupMapReduce(_.file.toPath)(_.rows)(_ + _)
    parts.map { part =>
      new PartitionFolder(part.label, part.paths.flatMap(counts.get).sum, java.util.List.of())
    }
  }

  override def count(slice: PartitionedFile): Long = rows.count(slice)

  override def read[T](slice: PartitionedFile)(consume: Iterator[InternalRow] => T): T =
    rows.read(slice)(consume)

  override def requireUnchanged(): Unit = rows.requireUnchanged()

  override private[load] def isSlowToCount(slice: PartitionedFile): Boolean =
    rows.isSlowToCount(slice)

  override private[load] def forTasks: PartitionedFile => Iterator[InternalRow] = rows.forTasks

  override private[load] def session: SparkSession = rows.session
}

object LabelledRows {

  /**
   * @param label the path of its folder, as `column=value`
   * @param group no chunk has rows of two groups
   */
  final case class Part(label: String, group: String, paths: Seq[Path])
}
