package carpool.spark.app

import java.nio.file.{Files, Path}

import scala.collection.mutable

import carpool.exchange.Folders
import carpool.link.Digest
import carpool.pool.StoredFile
import carpool.spark.load.{Origin, SourceFinder}
import carpool.spark.output.ParquetPart
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.{classic, DataFrame, Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan}
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.command.LeafRunnableCommand
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.StructType

/** Stands in for `df.write.save(path)` and its like. */
private final case class WriteFiles(write: InsertIntoHadoopFsRelationCommand)
    extends LeafRunnableCommand {
  override def run(session: SparkSession): Seq[Row] = {
    Application.current.writes.toFiles(session.asInstanceOf[classic.SparkSession], write)
    Nil
  }
}

/**
 * All that a program writes becomes Parquet files of the job's output first, with every promise. This
 * process then delivers a copy to the table or the path that the program named. Thread-safe.
 */
private final class Writes(application: Application) {
  import application.launch

  private val names = mutable.Set.empty[String]

  def toTable(rows: DataFrame, table: String, append: Boolean): Unit = {
    val session = rows.sparkSession.asInstanceOf[classic.SparkSession]
    val parts = publish(session, rows.queryExecution.analyzed, freshName(table))
    withCopies(parts) { folder =>
      application.tables.save(
        table,
        Locally(new SourceFinder(session, Origin(s"$folder", Some("parquet"))).find(None)),
        append
      )
    }
  }

  def toFiles(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand): Unit = {
    val name = freshName(write.outputPath.getName)
    val delivers = !launch.isReference && !write.options.get(Writes.DeliverOption).contains("false")
    val tag = Digest.of(s"${launch.run} $name".getBytes).hex
    def deliver(rows: LogicalPlan) = Locally(TaggedCommit.tag.withValue(Some(tag)) {
      session.sessionState.executePlan(write.copy(query = rows)).assertCommandExecuted()
    })
    val target =
      new Target(write.outputPath, session.sessionState.newHadoopConfWithOptions(write.options))
    if (delivers) target.undo(tag)
    val isRefused =
      Set(SaveMode.ErrorIfExists, SaveMode.Ignore)(write.mode) && delivers && target.exists
    // Spark's own command then fails or does nothing, and no row is computed.
    if (isRefused) deliver(LocalRelation(write.query.output))
    else {
      val parts = publish(session, write.query, name)
      if (delivers) withCopies(parts)(folder => deliver(scan(session, write.query, parts, folder)))
    }
  }

  private def freshName(wish: String): String = synchronized {
    val plain = wish.replaceAll("[^A-Za-z0-9_=-]", "_")
    (Iterator(plain) ++ Iterator.from(2).map(n => s"$plain.$n")).find(names.add).get
  }

  private def publish(session: classic.SparkSession, query: LogicalPlan, name: String) = {
    ParquetPart.check(query.schema)
    val planned = session.sessionState.executePlan(query).executedPlan match {
      case whole: PoolExec => whole
      case rows => session.withActive(PoolExec(rows))
    }
    application.actions.publish(planned.lastStage, name)
  }

  private def withCopies(parts: Seq[StoredFile])(body: Path => Unit): Unit = {
    val folder = Files.createTempDirectory("written")
    try {
      if (!launch.isReference)
        parts.foreach(p => application.store.download(p, folder.resolve(p.name)))
      body(folder)
    } finally Folders.delete(folder)
  }

  /** A partition for each part, in their order. Spark's own scan would pack them by size. */
  private def scan(
      session: classic.SparkSession,
      query: LogicalPlan,
      parts: Seq[StoredFile],
      folder: Path
  ) = {
    val read = new ParquetFileFormat().buildReaderWithPartitionValues(
      session,
      query.schema,
      new StructType,
      query.schema,
      filters = Nil,
      Map(FileFormat.OPTION_RETURNING_BATCH -> "false"),
      session.sessionState.newHadoopConf()
    )
    val partitions = parts.zipWithIndex.map { case (part, index) =>
      val path = SparkPath.fromUri(folder.resolve(part.name).toUri)
      FilePartition(
        index,
        Array(PartitionedFile(InternalRow.empty, path, 0, part.bytes, fileSize = part.bytes))
      )
    }
    LogicalRDD(query.output, new FileScanRDD(session, read, partitions, query.schema))(session)
  }
}

private object Writes {
  private val DeliverOption = "carpool.deliver"
}
