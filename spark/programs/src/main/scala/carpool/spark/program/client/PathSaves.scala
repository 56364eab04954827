package carpool.spark.program.client

import java.util.UUID

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.common.Json
import carpool.metadata.jobs.{ApplicationSpec, Save}
import carpool.spark.commit.{CommitFiles, SaveTarget, StagingFolder, WriteRecorder}
import carpool.spark.program.client.reads.Locally
import carpool.spark.program.compat.{ListedFiles, ReferenceProtocol, StagedCommitProtocol}
import carpool.spark.program.protocol.Request
import carpool.spark.security.JobLogin
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, Path}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.expressions.AttributeMap
import org.apache.spark.sql.catalyst.plans.logical.{CommandResult, LogicalPlan, Project, Sort}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, V1WritesUtils}
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat
import org.apache.spark.sql.execution.datasources.orc.OrcFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.text.TextFileFormat

/**
 * Runs a program's saves to paths, with Spark's writers under [[StagedCommitProtocol]]. Thread-safe.
 *
 * If the target survives the loss of a node, the query's last tasks write to it, and the job's output
 * lists those files. Otherwise the rows are first published as parts of the output, and are delivered
 * from there: by tasks on the parts' holders, or by this process if only it can reach the target.
 * A principal's rows never stay in the output. See journal/direct-saves.md.
 */
private final class PathSaves(application: Application, outputs: Outputs) {
  import application.{host, job, launch}
  import PathSaves._

  /** By their names, with the settings by which each is reached. */
  private val listed = TrieMap.empty[String, (Save, Configuration)]

  def run(session: SparkSession, write: Write): Unit =
    Internals.withSpareIds(session.sparkContext) {
      val context = session.sparkContext
      val earlierTitle = context.getLocalProperty(TitleProperty)
      context.setLocalProperty(TitleProperty, s"save to ${write.outputPath.getName}")
      try
        if (isForTheOutputAlone(write)) published(session, write)(_ => ())
        else if (launch.isReference) replay(session, write)
        else save(session, write)
      finally context.setLocalProperty(TitleProperty, earlierTitle)
    }

  /** Call it when the program has ended. It may have used a path only for a later step, or moved its files. */
  def unlistRemoved(): Unit = for ((save, settings) <- listed.values if !launch.isReference) {
    def isWhole = {
      val folder = new Path(save.folder)
      val files = new CommitFiles(folder.getFileSystem(settings))
      val paths = save.files.asScala.map(file => CommitFiles.below(folder, file.path))
      paths.groupMap(_.getParent)(_.getName).forall { case (parent, names) =>
        names.toSet.subsetOf(files.list(parent).map(_.name).toSet)
      }
    }
    if (!Try(isWhole).getOrElse(true)) {
      host(Request.ListSave(Json.toBytes(save.removed)))
      host(
        Request.Note(
          s"its output lacks the save '${save.name}', whose files were gone when it ended"
        )
      )
    }
  }

  private def save(session: SparkSession, write: Write): Unit = {
    StagedCommitProtocol.putInForce(session.sessionState.conf)
    val settings = session.sessionState.newHadoopConfWithOptions(write.options)
    val fs = write.outputPath.getFileSystem(settings)
    val path = fs.makeQualified(write.outputPath)
    val recorder = WriteRecorder.current.get
    StagingFolder.settleEarlierWrites(recorder, fs, path)
    val target = new SaveTarget(fs, path)

    val replicas = target.replicasWith(settings)
    def isRepeatable = hasRepeatableBytes(session, write, settings)
    def survives =
      target.survivesANode(recorder.stagingPrefix, replicas, write.mode == SaveMode.Overwrite)
    def listing(replicas: Option[Short]) = outputs.named(path.getName) {
      list(session, write, _, path, settings, replicas.map(ListedFiles.withReplicas).toMap)
    }

    if (isTaken(write, fs)) giveWay(write, path)
    else if (!target.isReachedByTasks)
      published(session, write, isDelivered = true) { parts =>
        val options = parts.writerOptions.filterNot(it => write.options.contains(it._1))
        Locally(execute(session, write, parts.plan, options))
      }
    else if (ApplicationSpec.isServer(job)) fromQuery(session, write, Map.empty)
    else if (isConfidential) {
      if (isRepeatable) listing(replicas.filter(_ => survives))
      else {
        fromQuery(session, write, Map.empty)
        noteUnlisted(path)
      }
    } else if (!launch.isNeeded && isRepeatable && survives) listing(replicas)
    else
      published(session, write, isDelivered = true) { parts =>
        execute(session, write, parts.planOnHolders(launch.segmentPrefix), Map.empty)
      }
  }

  /** Every member can read a job's output, so the pool keeps no rows that a Kerberos principal saves. */
  private def isConfidential: Boolean = JobLogin.current.nonEmpty

  private def noteUnlisted(path: Path): Unit = host(
    Request.Note(
      s"its output lacks the save '${path.getName}', since the pool keeps no rows that a " +
        "principal saves: read them from their path"
    )
  )

  /** Makes the same files as the job did, and changes nothing at the target. */
  private def replay(session: SparkSession, write: Write): Unit = {
    val inputs = launch.replay.get
    val path = write.outputPath
    if (ForNewPaths(write.mode) && application.tables.replay.exists(_.wasTaken(s"$path")))
      giveWay(write, path)
    else if (!isConfidential)
      outputs.named(path.getName) { name =>
        inputs.folder.filter(_ => inputs.saves(name)) match {
          case None =>
            outputs.publish(session, write.query, name, isDivided = divides(write), isCopy = true)(
              _ => ()
            )
          case Some(scratch) =>
            val folder = new Path(s"file:$scratch/saved-${UUID.randomUUID}")
            session.conf.set(StagedCommitProtocol.Key, classOf[ReferenceProtocol].getName)
            val elsewhere =
              write.copy(outputPath = folder, mode = SaveMode.Append, fileIndex = None)
            list(session, elsewhere, name, folder, null, Map.empty)
        }
      }
  }

  private def list(
      session: SparkSession,
      write: Write,
      name: String,
      folder: Path,
      settings: Configuration,
      options: Map[String, String]
  ): Unit = {
    var rows = 0L
    val files = ListedFiles.of(option => rows = fromQuery(session, write, options + option))
    val save = new Save(name, s"$folder", files.sortBy(_.name).asJava, rows, false)
    host.uninterruptibly(Request.ListSave(Json.toBytes(save)))
    listed(name) = save -> settings
  }

  /** The query is planned by itself, since Spark would drop its last sort in favour of the write's. */
  private def fromQuery(session: SparkSession, write: Write, options: Map[String, String]): Long =
    application.holdingFiles {
      Outputs.executing(session, write.query, divides(write)) { query =>
        val rows = LogicalRDD(write.query.output, query.execute())(session)
        execute(session, write, rows, options + StagedCommitProtocol.LoggedAtCommit)
      }
    }

  private def published(session: SparkSession, write: Write, isDelivered: Boolean = false)(
      deliver: Parts => Unit
  ): Unit = outputs.named(write.outputPath.getName) { name =>
    outputs.publish(
      session,
      write.query,
      name,
      countsRows = !isDelivered,
      divides(write),
      isCopy = isDelivered
    )(deliver)
    if (isDelivered && isConfidential) {
      outputs.withdraw(name)
      noteUnlisted(write.outputPath)
    }
  }

  private def isTaken(write: Write, fs: FileSystem): Boolean = ForNewPaths(write.mode) && {
    val exists = fs.exists(write.outputPath)
    application.reads.foreach(_.noteTaken(s"${write.outputPath}", exists))
    exists
  }

  /** A server has no output. */
  private def isForTheOutputAlone(write: Write): Boolean =
    write.options.get(DeliverOption).contains("false") && !ApplicationSpec.isServer(job)
}

private object PathSaves {
  private type Write = InsertIntoHadoopFsRelationCommand

  /** What the report and Spark's listeners call an action. */
  private val TitleProperty = "callSite.short"

  private val DeliverOption = "carpool.deliver"
  private val ForNewPaths = Set(SaveMode.ErrorIfExists, SaveMode.Ignore)

  private val RepeatableFormats: Set[Class[_]] = Set(
    classOf[ParquetFileFormat],
    classOf[OrcFileFormat],
    classOf[CSVFileFormat],
    classOf[JsonFileFormat],
    classOf[TextFileFormat]
  )

  private val EncryptionKeys = Seq("parquet.crypto.factory.class", "orc.encrypt")

  private def divides(write: Write): Boolean =
    write.partitionColumns.nonEmpty || write.bucketSpec.nonEmpty

  /**
   * Whether the same rows give the same files, by which the reference can check them. Avro and
   * encryption add random bytes, and writers that are open together cut their row groups by the heap.
   */
  private def hasRepeatableBytes(session: SparkSession, write: Write, settings: Configuration) =
    RepeatableFormats(write.fileFormat.getClass) &&
      EncryptionKeys.forall(settings.get(_) == null) &&
      session.sessionState.conf.maxConcurrentOutputFileWriters == 0

  /** For a write whose path exists already. */
  private def giveWay(write: Write, path: Path): Unit =
    if (write.mode == SaveMode.ErrorIfExists) throw StagedCommitProtocol.pathExists(path)

  /** A null and an empty string share a folder, so their rows must be sorted as one. */
  private def withEmptyFoldersAsNulls(write: Write): Write = {
    val columns = V1WritesUtils.convertEmptyToNull(write.query.output, write.partitionColumns)
    val converted = AttributeMap(write.query.output.zip(columns.map(_.toAttribute)))
    if (columns.isEmpty) write
    else
      write.copy(
        query = Project(columns, write.query),
        partitionColumns = write.partitionColumns.map(converted)
      )
  }

  /**
   * Gives the number of rows. Spark sorts each partition by its folder before it writes. Within a folder
   * the rows must keep their order, so this asks for that sort, which the planner then makes stable.
   */
  private def execute(
      session: SparkSession,
      write: Write,
      rows: LogicalPlan,
      options: Map[String, String]
  ): Long = {
    val staged = withEmptyFoldersAsNulls(StagedCommitProtocol.withIntent(write).copy(query = rows))
    val order = staged.requiredOrdering
    val command = staged.copy(
      query = if (order.isEmpty) staged.query else Sort(order, global = false, staged.query),
      options = staged.options ++ options
    )
    val execution = session.sessionState.executePlan(command)
    execution.assertCommandExecuted()
    execution.commandExecuted
      .collectFirst { case done: CommandResult =>
        done.commandPhysicalPlan.metrics.get("numOutputRows").fold(0L)(_.value)
      }
      .getOrElse(0L)
  }
}
