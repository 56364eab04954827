package carpool.spark.lake

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import carpool.spark.commit.{CommitFiles, StagingFolder, WriteRecorder}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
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

  /** For how long a write that is still alive may take to register the files that it has committed. */
  private val RegistrationTimeout = 20.seconds
  private val PollMillis = 250L

  /**
   * Spark puts a point before a file's counter if it chooses the partition's folder itself.
   * Otherwise it puts a dash, and then only an insert through a Hive SerDe names no format.
   */
  private val InsertedFile =
    """(\d+_0_)?part-\d+-[-0-9a-f]{36}(_\d+)?(\.c\d+.*|-c\d+(\.(gz|bz2|deflate|lz4|snappy|zst))?)""".r

  /** Whether Spark may give this name to a file that it inserts into a partitioned table. */
  def isNamedAsByAnInsert(name: String): Boolean = InsertedFile.matches(name)

  /**
   * Throws if an append would bring to light the files of a write that did not complete, of any job.
   * In a managed table any file counts as such. In an external table one without a known mark does
   * if it is named as an insert's are, for release 0.4.0, another pool or Spark may have left it.
   * What other tools have delivered, or Spark has saved to the partition's own path, joins the table.
   *
   * @param folders those that the append has files for, relative to the table's
   */
  def requireNoneIn(session: SparkSession, table: CatalogTable, folders: Seq[String]): Unit = {
    val (root, columns) = (new Path(table.location), table.partitionColumnNames)
    val fs = root.getFileSystem(session.sessionState.newHadoopConf())
    val catalog = session.sharedState.externalCatalog
    val recorder = WriteRecorder.current.get
    lazy val jobs = recorder.allJobs()
    lazy val failed = jobs.flatMap(_.failedTries.asScala).map(WriteRecorder.markOf)
    lazy val running = jobs
      .filterNot(_.state.finished)
      .flatMap(job => Option(job.program.tryId))
      .map(WriteRecorder.markOf)
    lazy val deadline = RegistrationTimeout.fromNow

    def isRegistered(partition: Map[String, String]) =
      catalog.getPartitionOption(table.database, table.identifier.table, partition).nonEmpty
    @tailrec def staysUnregistered(partition: Map[String, String]): Boolean =
      !isRegistered(partition) && (deadline.isOverdue() || {
        Thread.sleep(PollMillis)
        staysUnregistered(partition)
      })
    def mayBeLeftOver(file: Path) =
      table.tableType == CatalogTableType.MANAGED || isNamedAsByAnInsert(file.getName) ||
        running.exists(file.getName.contains)

    for {
      relative <- folders
      values = relative.split('/').toSeq.filter(_.nonEmpty).map(_.dropWhile(_ != '=').drop(1))
      folder = CommitFiles.below(root, relative)
      if values.size == columns.size && fs.exists(folder)
      partition = columns.zip(values.map(unescapePathName)).toMap
      if !isRegistered(partition)
      files = fs
        .listStatus(folder)
        .map(_.getPath)
        .filter(it => StagingFolder.isDataFile(it.getName))
      file <- files
        .find(it => failed.exists(it.getName.contains))
        .orElse(files.find(mayBeLeftOver).filter(_ => staysUnregistered(partition)))
    } throw new UserError(
      s"nothing was appended, because that could double rows. ${advice(table, partition, file)}"
    )
  }

  def advice(table: CatalogTable, partition: Map[String, String], file: Path): String = {
    val name = Seq(table.database, table.identifier.table).map(quoteIfNeeded).mkString(".")
    val values = table.partitionColumnNames
      .map(column => s"${quoteIfNeeded(column)} = ${Literal(partition(column)).sql}")
      .mkString(", ")
    s"An unfinished write or a dropped partition has left files that no query shows, such as $file. " +
      s"Delete them, or keep their rows with ALTER TABLE $name ADD PARTITION ($values)."
  }
}
