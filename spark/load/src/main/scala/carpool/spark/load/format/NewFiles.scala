package carpool.spark.load.format

import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.source.{SliceReader, Source, Workers}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{
  HadoopFsRelation,
  PartitionDirectory,
  PartitionedFile
}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType

/**
 * The files that a load is to store, while they are examined. There is at least one.
 *
 * @param listed has their format and the columns of their folders
 */
private[load] final class NewFiles(
    listed: HadoopFsRelation,
    folders: Seq[PartitionDirectory],
    workers: Workers
) {
  private val spark = listed.sparkSession

  val conf: Configuration = spark.sessionState.newHadoopConfWithOptions(listed.options)

  val folderColumns: StructType = listed.partitionSchema

  /** By name. */
  val statuses: IndexedSeq[FileStatus] =
    folders.flatMap(_.files).map(_.fileStatus).sortBy(_.getPath.toString).toIndexedSeq

  val paths: IndexedSeq[Path] = statuses.map(_.getPath)

  def only(kept: Set[Path]): NewFiles = {
    val left = folders.map(all => all.copy(files = all.files.filter(file => kept(file.getPath))))
    new NewFiles(listed, left, workers)
  }

  /** The columns that Spark finds in these files. */
  def inferColumns(options: Map[String, String]): StructType =
    // Given the base, Spark would look at the folders again, and refuse one named `key=`.
    listed.fileFormat
      .inferSchema(spark, CaseInsensitiveMap(options - "basepath"), statuses)
      .getOrElse(new StructType)

  /** Works on several files at once, and gives the results in the order of [[paths]]. */
  def map[T](work: Path => T): IndexedSeq[T] = workers.map(paths)(file => on(file)(work(file)))

  /** The same for slices. Their reader gives the files' own values, and none of the folders'. */
  def mapSlices[T](reading: Reading, mode: String)(
      work: (PartitionedFile, SliceReader) => T
  ): IndexedSeq[T] = {
    val relation = listed.copy(
      partitionSchema = new StructType,
      dataSchema = reading.columns.toNullable,
      options = CaseInsensitiveMap(reading.options)
    )(spark)
    val plain = folders.map(_.copy(values = InternalRow.empty))
    val source = new Source(relation, plain, relation.schema, Some(mode))
    workers.map(source.slices)(slice => on(slice.toPath)(work(slice, source.reader)))
  }

  private def on[T](file: Path)(step: => T): T =
    SQLConf.withExistingConf(spark.sessionState.conf)(ReadErrors.blaming(file.toString)(step))
}
