package carpool.spark.app

import java.nio.file.Files
import java.util.Locale

import carpool.node.StoreClient
import carpool.pool.StoredFile
import carpool.shuffle.worker.Folders
import carpool.spark.load.Source
import org.apache.hadoop.fs.Path
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.{DataType, StructType}

/** This process's copy of the part files of one write, from which it delivers. */
private final class Parts(
    session: SparkSession,
    columns: Seq[Attribute],
    files: Seq[StoredFile],
    store: StoreClient
) extends AutoCloseable {
  private val schema = DataTypeUtils.fromAttributes(columns)
  private val folder = Files.createTempDirectory("written")

  private lazy val filled = {
    files.foreach(file => store.download(file, folder.resolve(file.name)))
    folder
  }

  /** A partition for each part, in their order. Spark's own scan would pack them by size. */
  private lazy val rows = {
    val read = new ParquetFileFormat().buildReaderWithPartitionValues(
      session,
      schema,
      new StructType,
      schema,
      filters = Nil,
      Map(FileFormat.OPTION_RETURNING_BATCH -> "false"),
      session.sessionState.newHadoopConf()
    )
    val partitions = files.zipWithIndex.map { case (file, index) =>
      val path = SparkPath.fromUri(filled.resolve(file.name).toUri)
      FilePartition(
        index,
        Array(PartitionedFile(InternalRow.empty, path, 0, file.bytes, fileSize = file.bytes))
      )
    }
    new FileScanRDD(session, read, partitions, schema)
  }

  /** For Spark's own writers, under [[Locally]]. */
  def plan: LogicalPlan = LogicalRDD(columns, rows)(session)

  /** For our loader. The table has the same columns, perhaps in another order. */
  def source(table: StructType): Source = Locally {
    def byName(fields: StructType) = StructType(fields.sortBy(_.name.toLowerCase(Locale.ROOT)))
    require(
      DataType.equalsIgnoreCaseAndNullability(byName(schema), byName(table)),
      s"the rows have the columns ${schema.toDDL}, but the table has ${table.toDDL}"
    )
    val source = Source.ofParquet(session, Seq(new Path(s"file:$filled")), table)
    require(source.fileCount == files.size, s"found ${source.fileCount} of ${files.size} parts")
    source
  }

  override def close(): Unit = Folders.delete(folder)
}
