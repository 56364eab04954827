package carpool.spark.plan

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils._
import org.apache.spark.sql.catalyst.expressions.{Attribute, Cast, Literal}
import org.apache.spark.sql.execution.datasources.PartitioningUtils.parsePathFragmentAsSeq
import org.apache.spark.sql.types.{DataType, StringType, StructType}

/** Writes and reads the path of a [[carpool.metadata.catalog.PartitionFolder]]. */
private[spark] object FolderPaths {
  def of(columns: StructType, values: InternalRow): String = columns
    .zip(values.toSeq(columns))
    .map { case (column, value) =>
      val text = Option(cast(Literal(value, column.dataType), StringType)).map(_.toString)
      // Spark would give an empty string the folder of nulls.
      if (text.contains("")) s"${escapePathName(column.name)}="
      else getPartitionPathString(column.name, text.orNull)
    }
    .mkString("/")

  def columns(path: String): Seq[String] =
    if (path.isEmpty) Nil else parsePathFragmentAsSeq(path).map(_._1)

  /** The path of the folder that has this one, `levels` deep. */
  def prefix(path: String, levels: Int): String = path.split('/').take(levels).mkString("/")

  /** The paths of the folders above this one, and its own. */
  def prefixes(path: String): Seq[String] = (1 to path.count(_ == '/') + 1).map(prefix(path, _))

  /** Those of some of its columns, in Spark's internal form. */
  def values(path: String, columns: Seq[Attribute]): Seq[Any] = {
    val texts = parsePathFragmentAsSeq(path).toMap
    columns.map { column =>
      val text = texts(column.name)
      if (text == DEFAULT_PARTITION_NAME) null else cast(Literal(text), column.dataType)
    }
  }

  private def cast(value: Literal, to: DataType): Any = Cast(value, to, Some("UTC")).eval()
}
