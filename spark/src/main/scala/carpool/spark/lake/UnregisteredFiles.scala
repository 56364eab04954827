package carpool.spark.lake

import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import carpool.spark.program.compat.{CommitFiles, StagingFolder, WriteRecorder}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.unescapePathName
import org.apache.spark.sql.catalyst.expressions.Literal
import org.apache.spark.sql.catalyst.util.quoteIfNeeded
import org.apache.spark.sql.classic.SparkSession

/**
 * Spark puts a write's files in place first, and registers their partitions afterwards. A try that
 * stops in between leaves files that no query shows, until the next append to that partition
 * registers them along with its own.
 */
private object UnregisteredFiles {

  /**
   * Throws if an append would bring to light the files of a try that did not complete, of any job.
   * Other files in such a folder join the table, as in Spark.
   *
   * @param folders those that the append has files for, relative to the table's
   */
  def requireNoneIn(session: SparkSession, table: CatalogTable, folders: Seq[String]): Unit = {
    val (root, columns) = (new Path(table.location), table.partitionColumnNames)
    val fs = root.getFileSystem(session.sessionState.newHadoopConf())
    val catalog = session.sharedState.externalCatalog
    val recorder = WriteRecorder.current.get
    lazy val marks = recorder.allJobs().flatMap(_.failedTries.asScala).map(WriteRecorder.markOf)
    for {
      relative <- folders
      values = relative.split('/').toSeq.filter(_.nonEmpty).map(_.dropWhile(_ != '=').drop(1))
      folder = CommitFiles.below(root, relative)
      if values.size == columns.size && fs.exists(folder)
      partition = columns.zip(values.map(unescapePathName)).toMap
      if catalog.getPartitionOption(table.database, table.identifier.table, partition).isEmpty
      file <- fs.listStatus(folder).map(_.getPath)
      if StagingFolder.isDataFile(file.getName) && marks.exists(file.getName.contains)
    } throw new UserError(
      s"nothing was appended, because that could double rows. ${advice(table, partition, file)}"
    )
  }

  def advice(table: CatalogTable, partition: Map[String, String], file: Path): String = {
    val name = Seq(table.database, table.identifier.table).map(quoteIfNeeded).mkString(".")
    val values = table.partitionColumnNames
      .map(column => s"${quoteIfNeeded(column)} = ${Literal(partition(column)).sql}")
      .mkString(", ")
    s"A job that did not complete has left files that no query shows, such as $file. " +
      s"Delete them, or keep their rows with ALTER TABLE $name ADD PARTITION ($values)."
  }
}
