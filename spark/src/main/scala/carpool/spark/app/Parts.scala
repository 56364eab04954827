package carpool.spark.app

import java.nio.file.Files

import carpool.exchange.Folders
import carpool.node.StoreClient
import carpool.pool.StoredFile
import carpool.spark.load.{Origin, Source, SourceFinder}
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.StructType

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

  /** For our loader. The table's columns have the same names, perhaps in another order. */
  def source(table: StructType): Source =
    Locally(
      new SourceFinder(session, Origin(s"file:$filled", Some("parquet"))).find(None).as(table)
    )

  override def close(): Unit = Folders.delete(folder)
}
