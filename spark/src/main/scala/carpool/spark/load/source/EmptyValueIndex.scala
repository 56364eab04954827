package carpool.spark.load.source

import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.execution.datasources.{InMemoryFileIndex, PartitionDirectory}
import org.apache.spark.sql.types.StructType
import org.apache.spark.unsafe.types.UTF8String

/**
 * Lists files as Spark does, but takes a folder `key=` for the empty string, as DuckDB and pyarrow
 * write it. Spark refuses such a folder, so it is shown one with a placeholder for a value.
 *
 * @param base the folder below which folders give columns
 */
private[load] final class EmptyValueIndex(
    spark: SparkSession,
    roots: Seq[Path],
    base: Path,
    options: Map[String, String],
    types: StructType
) extends InMemoryFileIndex(spark, roots, options, Some(types)) {
  import EmptyValueIndex._

  override protected lazy val leafDirToChildrenFiles: Map[Path, Array[FileStatus]] =
    leafFiles.values.toArray.groupBy(file => filled(file.getPath.getParent))

  override def listFiles(
      ofFolders: Seq[Expression],
      ofRows: Seq[Expression]
  ): Seq[PartitionDirectory] =
    super.listFiles(ofFolders, ofRows).map { folder =>
      val values = folder.values.toSeq(partitionSchema).map {
        case text: UTF8String if text.toString == Placeholder => UTF8String.EMPTY_UTF8
        case bytes: Array[Byte] if bytes.sameElements(Placeholder.getBytes) => Array.emptyByteArray
        case other => other
      }
      folder.copy(values = InternalRow.fromSeq(values))
    }

  private def filled(folder: Path): Path =
    if (folder.depth <= base.depth) folder
    else {
      val name = folder.getName + (if (hasEmptyValue(folder)) Placeholder else "")
      // A name with a colon must not be taken for a URI.
      new Path(filled(folder.getParent), new Path(null, null, s"./$name"))
    }
}

private[load] object EmptyValueIndex {
  private val Placeholder = "__THE_EMPTY_STRING__"

  def hasEmptyValue(folder: Path): Boolean = folder.getName.matches("[^=]+=")
}
