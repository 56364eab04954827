package carpool.spark.load.source

import scala.collection.mutable

import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.execution.datasources.{InMemoryFileIndex, PartitionDirectory}
import org.apache.spark.sql.types.{Decimal, DecimalType, StructType}
import org.apache.spark.unsafe.types.UTF8String

/**
 * Has Spark work out the partitions of the files that a [[Listing]] found, and of no others. Spark is
 * shown each folder under the name that it would write itself. That takes a placeholder for `key=`,
 * which is the empty string to DuckDB and pyarrow, and which Spark refuses.
 */
private[load] final class ListedFileIndex(
    spark: SparkSession,
    listing: Listing,
    options: Map[String, String],
    types: StructType
) extends InMemoryFileIndex(spark, listing.roots, options, Some(types)) {
  import ListedFileIndex._

  /** The folder below which folders give columns. */
  private lazy val base: Option[Path] = options.get("basepath").map(new Path(_)).map { path =>
    path.getFileSystem(hadoopConf).makeQualified(path)
  }

  override protected def leafFiles: mutable.LinkedHashMap[Path, FileStatus] = listed

  private lazy val listed = super.leafFiles.filter { case (path, _) => listing.has(path) }

  override protected lazy val leafDirToChildrenFiles: Map[Path, Array[FileStatus]] = {
    val byFolder = listed.values.toArray.groupBy(_.getPath.getParent)
    if (recursiveFileLookup) byFolder
    else byFolder.toSeq.groupMapReduce(it => respelt(it._1))(_._2)(_ ++ _)
  }

  override def listFiles(
      ofFolders: Seq[Expression],
      ofRows: Seq[Expression]
  ): Seq[PartitionDirectory] =
    super.listFiles(ofFolders, ofRows).map(folder => folder.copy(values = typed(folder.values)))

  /** The values of each partition folder that has files, and those files, before any filter by time. */
  def filesByFolder: Seq[(InternalRow, Seq[FileStatus])] = partitionSpec().partitions.map {
    folder =>
      typed(folder.values) -> leafDirToChildrenFiles.get(folder.path).toSeq.flatten
  }

  /** Spark leaves a decimal with the digits of its text. One that does not fit becomes null. */
  private def typed(values: InternalRow): InternalRow = InternalRow.fromSeq(
    values.toSeq(partitionSchema).zip(partitionSchema.map(_.dataType)).map {
      case (text: UTF8String, _) if text.toString == Placeholder => UTF8String.EMPTY_UTF8
      case (bytes: Array[Byte], _) if bytes.sameElements(Placeholder.getBytes) =>
        Array.emptyByteArray
      case (number: Decimal, kind: DecimalType) =>
        Some(number.clone()).filter(_.changePrecision(kind.precision, kind.scale)).orNull
      case (other, _) => other
    }
  )

  private def respelt(folder: Path): Path =
    if (base.forall(folder.depth <= _.depth)) folder
    else {
      val own = folder.getName
      val name =
        if (own.matches("[^=]+=")) FolderNames.asSparkWritesIt(own) + Placeholder
        else if (FilePlace.isKeyed(folder)) FolderNames.asSparkWritesIt(own)
        else own
      // A name with a colon must not be taken for a URI.
      new Path(respelt(folder.getParent), new Path(null, null, s"./$name"))
    }
}

private object ListedFileIndex {
  private val Placeholder = "__THE_EMPTY_STRING__"
}
