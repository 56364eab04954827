package carpool.spark.programs

import scala.util.Try

import carpool.pool.UserError
import org.apache.hadoop.fs.{FileSystem, Path}
import org.apache.hadoop.mapreduce.{JobContext, TaskAttemptContext}
import org.apache.hadoop.mapreduce.lib.output.{FileOutputCommitter, FileOutputFormat}
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol
import org.apache.spark.sql.internal.SQLConf

/**
 * Commits a DataFrame's files through a [[StagingFolder]]. Spark's own protocol does the work, but
 * within that folder. An overwrite deletes nothing until the new files are complete.
 */
final class StagedCommitProtocol(jobId: String, path: String, replacesPartitions: Boolean)
    extends FileCommitProtocol
    with Serializable {
  @transient private var replaced = Vector.empty[Path]
  @transient private var staging: StagingFolder = _
  private var stock: FileCommitProtocol = _

  override def deleteWithJob(fs: FileSystem, doomed: Path, recursive: Boolean): Boolean = {
    replaced :+= fs.makeQualified(doomed)
    true
  }

  override def setupJob(job: JobContext): Unit = {
    val settings = job.getConfiguration
    val fs = new Path(path).getFileSystem(settings)
    val target = fs.makeQualified(new Path(path))
    staging = new StagingFolder(WriteRecorder.current.get, fs, target, replaced, replacesPartitions)
    settings.set(FileOutputFormat.OUTDIR, staging.output.toString)
    // Spark leaves no marker after it has overwritten some partitions.
    if (replacesPartitions) {
      settings.setBoolean(FileOutputCommitter.SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, false)
    }
    stock = new SQLHadoopMapReduceCommitProtocol(jobId, staging.output.toString)
    try stock.setupJob(job)
    catch {
      // Spark does not call abortJob for this.
      case failure: Exception =>
        staging.abort()
        throw failure
    }
  }

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    stock.commitJob(job, tasks)
    staging.commit()
  }

  override def abortJob(job: JobContext): Unit = {
    Try(stock.abortJob(job))
    staging.abort()
  }

  override def setupTask(task: TaskAttemptContext): Unit = stock.setupTask(task)
  override def commitTask(task: TaskAttemptContext): TaskCommitMessage = stock.commitTask(task)
  override def abortTask(task: TaskAttemptContext): Unit = stock.abortTask(task)

  override def newTaskTempFile(
      task: TaskAttemptContext,
      folder: Option[String],
      name: FileNameSpec
  ): String = stock.newTaskTempFile(task, folder, name)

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
