package carpool.spark.program.compat

import java.io.IOException
import java.util.UUID

import scala.collection.concurrent.TrieMap
import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.Save
import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.{CommitFiles, LocalSaves, SaveTarget, StagingFolder, WriteRecorder}
import carpool.spark.commit.StagingFolder.IfExists
import org.apache.hadoop.fs.{FileAlreadyExistsException, FileSystem, Path}
import org.apache.hadoop.mapreduce.{JobContext, TaskAttemptContext}
import org.apache.hadoop.mapreduce.lib.output.{FileOutputCommitter, FileOutputFormat}
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.sql.{AnalysisException, SaveMode}
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils
import org.apache.spark.sql.execution.datasources.{
  InsertIntoHadoopFsRelationCommand,
  SQLHadoopMapReduceCommitProtocol
}
import org.apache.spark.sql.internal.SQLConf

/**
 * Commits a DataFrame's files through a [[StagingFolder]]. Spark's own protocol does the work, but
 * within that folder. An overwrite deletes nothing until the new files are complete.
 */
final class StagedCommitProtocol(jobId: String, path: String, replacesPartitions: Boolean)
    extends FileCommitProtocol
    with Serializable {
  import StagedCommitProtocol._

  @transient private var replaced = Vector.empty[Path]
  @transient private var elsewhere = Seq.empty[OldLocation]
  @transient private var staging: StagingFolder = _
  @transient private var target: Path = _
  private var stock: FileCommitProtocol = _

  private var stagingRoot: String = _

  /** Each task has a copy of this object. */
  @transient private var filesOfTask: Vector[Path] = _
  @transient private var listed: Option[ListedFiles] = _

  override def deleteWithJob(fs: FileSystem, doomed: Path, recursive: Boolean): Boolean = {
    replaced :+= fs.makeQualified(doomed)
    true
  }

  override def setupJob(job: JobContext): Unit = {
    val settings = job.getConfiguration
    val fs = new Path(path).getFileSystem(settings)
    target = fs.makeQualified(new Path(path))
    val mode = Option(settings.get(ModeKey)).fold(SaveMode.Append)(SaveMode.valueOf)
    // Spark names only what exists now, but another write may make the folder before the commit.
    if (mode == SaveMode.Overwrite && !replacesPartitions) {
      replaced +:= CommitFiles.below(target, settings.getRaw(PartitionKey))
    }
    val ifExists = mode match {
      case SaveMode.ErrorIfExists => IfExists.Fail
      case SaveMode.Ignore => IfExists.Skip
      case _ => IfExists.Proceed
    }
    val recorder = WriteRecorder.current.get
    val (within, outside) = replaced.partition(liesIn(target))
    elsewhere = outside.distinct.map(new OldLocation(fs, _, target))
    staging = new StagingFolder(
      recorder,
      fs,
      target,
      within,
      replacesPartitions,
      ifExists,
      isLoggedAtCommit = settings.get(LoggedAtCommit._1) != null
    )
    stagingRoot = s"${staging.root}"
    LocalSaves.check(fs, staging, target)
    settings.set(FileOutputFormat.OUTDIR, staging.output.toString)
    // Spark leaves no marker after it has overwritten some partitions.
    if (replacesPartitions) {
      settings.setBoolean(FileOutputCommitter.SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, false)
    }
    val markedId = recorder.fileMark + jobId.drop(recorder.fileMark.length)
    stock = new ReportedAttemptsProtocol(markedId, staging.output.toString)
    staging.orAbort(stock.setupJob(job)) // Spark does not call abortJob for this.
  }

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    val counted = tasks.map(_.obj.asInstanceOf[Counted])
    onSent(counted.map(_.sentBytes).sum)
    stock.commitJob(job, counted.map(_.message))
    Option(job.getConfiguration.get(CheckKey)).flatMap(checks.remove).foreach { check =>
      val files = new CommitFiles(target.getFileSystem(job.getConfiguration))
      check(files.filesIn(staging.output).map(it => it.take(it.lastIndexOf('/'))).distinct.toSeq)
    }
    val listedFiles = counted.flatMap(_.listed)
    // A listed file was counted as it was written, which tells more than its length afterwards.
    val lengths = counted.flatMap(it => ReportedAttemptsProtocol.lengthsIn(it.message)) ++
      listedFiles.map(file => file.path -> file.bytes)
    try staging.commit(counted.map(_.files).sum, lengths.toMap)
    catch { case _: FileAlreadyExistsException if isNew(job) => throw pathExists(target) }
    ListedFiles.committed(job, listedFiles)
    elsewhere.foreach(_.remove())
  }

  override def abortJob(job: JobContext): Unit = {
    Option(job.getConfiguration.get(CheckKey)).foreach(checks.remove)
    Try(stock.abortJob(job))
    staging.abort()
  }

  override def setupTask(task: TaskAttemptContext): Unit = {
    filesOfTask = Vector.empty
    listed = Option.when(ListedFiles.areWanted(task))(new ListedFiles)
    stock.setupTask(task)
  }

  override def commitTask(task: TaskAttemptContext): TaskCommitMessage = {
    val written = filesOfTask.map(it => new SaveTarget(it.getFileSystem(task.getConfiguration), it))
    if (ListedFiles.mustSurvive(task)) written.foreach(_.awaitSecondReplica())
    val sentBytes = written.map(file => Try(file.bytesOnTheLink).getOrElse(0L)).sum
    val files = listed.toSeq.flatMap(_.result)
    endTask(task)
    new TaskCommitMessage(Counted(stock.commitTask(task), written.size, files, sentBytes))
  }

  override def abortTask(task: TaskAttemptContext): Unit =
    try stock.abortTask(task)
    finally endTask(task)

  private def endTask(task: TaskAttemptContext): Unit = {
    Option(listed).flatten.foreach(_.close())
    val root = new Path(stagingRoot)
    Try(StagingFolder.removeIfEnded(root.getFileSystem(task.getConfiguration), root))
  }

  override def newTaskTempFile(
      task: TaskAttemptContext,
      folder: Option[String],
      name: FileNameSpec
  ): String = {
    val file = stock.newTaskTempFile(task, folder, name)
    filesOfTask :+= new Path(file)
    listed.fold(file)(_.add(task, filesOfTask.last, folder, name))
  }

  override def newTaskTempFileAbsPath(
      task: TaskAttemptContext,
      folder: String,
      name: FileNameSpec
  ): String =
    throw new UserError(
      s"a partition with a location of its own can't be written: write to $folder"
    )
}

object StagedCommitProtocol {
  val Key = "spark.sql.sources.commitProtocolClass"

  private val ModeKey = "carpool.save.mode"
  private val PartitionKey = "carpool.save.partition"
  private val CheckKey = "carpool.save.check"

  /** The option for a write whose tasks run the whole query: see [[StagingFolder]]. */
  val LoggedAtCommit: (String, String) = "carpool.save.logged" -> "at commit"

  /** Is told how many bytes each write's tasks have put on the link. */
  @volatile var onSent: Long => Unit = _ => ()

  private val checks = TrieMap.empty[String, Seq[String] => Unit]

  /**
   * The option with which a write calls `check` just before its commit.
   *
   * @param check gets the folders that have new files, relative to the target. It may throw.
   */
  def checkedBy(check: Seq[String] => Unit): (String, String) = {
    val id = UUID.randomUUID.toString
    checks(id) = check
    CheckKey -> id
  }

  private final case class Counted(
      message: TaskCommitMessage,
      files: Int,
      listed: Seq[Save.File],
      sentBytes: Long
  )

  private def liesIn(folder: Path)(path: Path): Boolean =
    Iterator.iterate(path)(_.getParent).takeWhile(_ != null).contains(folder)

  /**
   * The folder of a partition that an overwrite replaces, outside its table's folder. No rename of the
   * commit can reach it, so its files are deleted afterwards. Only those that it had at the start
   * are, since a link may lead from it to the new files.
   */
  private final class OldLocation(fs: FileSystem, folder: Path, target: Path) {
    if (liesIn(folder)(target)) {
      throw new UserError(
        s"nothing was written, because a partition's location $folder holds the whole table. " +
          "Drop that partition, or give it another location"
      )
    }

    private val files = new CommitFiles(fs)
    private val old = files.filesIn(folder).toSet

    def remove(): Unit = WriteRecorder.current.get.record(new Write("delete", s"$folder")) {
      val doomed =
        if (files.filesIn(folder).forall(old)) Seq(folder)
        else old.toSeq.map(CommitFiles.below(folder, _))
      for (path <- doomed if !fs.delete(path, true) && fs.exists(path))
        throw new IOException(s"could not delete $path")
    }
  }

  /** Spark tells a protocol nothing of the write's mode. It does pass on the write's options. */
  def withIntent(write: InsertIntoHadoopFsRelationCommand): InsertIntoHadoopFsRelationCommand = {
    val partition = write.partitionColumns.map(_.name).flatMap { name =>
      write.staticPartitions.get(name).map(ExternalCatalogUtils.getPartitionPathString(name, _))
    }
    val intent = Map(ModeKey -> write.mode.name, PartitionKey -> partition.mkString("/"))
    write.copy(options = write.options ++ intent)
  }

  def hasIntent(write: InsertIntoHadoopFsRelationCommand): Boolean = write.options.contains(ModeKey)

  /** Spark's own error for a save in the default mode. */
  def pathExists(target: Path): AnalysisException =
    new AnalysisException("PATH_ALREADY_EXISTS", Map("outputPath" -> s"$target"))

  private def isNew(job: JobContext) =
    job.getConfiguration.get(ModeKey) == SaveMode.ErrorIfExists.name

  /**
   * Puts this protocol in force. It stands in for Spark's default, which it wraps. Throws if the
   * program has chosen another, whose tries could harm each other.
   */
  def putInForce(settings: SQLConf): Unit = {
    val ours = classOf[StagedCommitProtocol].getName
    val chosen = settings.fileCommitProtocolClass
    if (chosen != ours && chosen != classOf[SQLHadoopMapReduceCommitProtocol].getName) {
      throw new UserError(s"Carpool commits a program's files itself: remove the setting $Key")
    }
    settings.setConfString(Key, ours)
  }
}
