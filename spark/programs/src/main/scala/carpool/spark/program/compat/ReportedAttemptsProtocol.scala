package carpool.spark.program.compat

import java.util.UUID

import scala.util.Try

import carpool.spark.commit.{AttemptFolders, CommitFiles}
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl
import org.apache.hadoop.mapreduce.{JobContext, OutputCommitter, TaskAttemptContext, TaskAttemptID}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.internal.io.FileNameSpec
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol

/**
 * Spark's commit protocol, except that each attempt of a task writes to a folder of its own, and the job
 * commits the one attempt whose result it received. Tasks on the pool have no commit coordinator, so a
 * slow or paused attempt that committed itself could replace the files of another, or add its own to
 * them. A format's committer only begins and ends the job, as by writing `_SUCCESS`.
 *
 * @param path a folder within a staging folder. The attempts' folders lie beside it.
 */
private final class ReportedAttemptsProtocol(jobId: String, path: String)
    extends SQLHadoopMapReduceCommitProtocol(jobId, path) {
  import ReportedAttemptsProtocol.Attempt

  /** Each task has a copy of this object. The number of an attempt may recur under a new driver. */
  @transient private var attemptFolder: Path = _

  override protected def setupCommitter(task: TaskAttemptContext): OutputCommitter =
    super.setupCommitter(task) match {
      case ofFolders: FileOutputCommitter => ofFolders
      case _ => new FileOutputCommitter(new Path(path), task)
    }

  override def setupJob(job: JobContext): Unit = {
    AttemptFolders.overruleCommitterFactory(job.getConfiguration)
    super.setupJob(job)
  }

  override def setupTask(task: TaskAttemptContext): Unit =
    attemptFolder = new Path(path).suffix(s"-attempt-${UUID.randomUUID}")

  override def newTaskTempFile(
      task: TaskAttemptContext,
      folder: Option[String],
      name: FileNameSpec
  ): String =
    s"${new Path(folder.foldLeft(attemptFolder)(new Path(_, _)), getFilename(task, name))}"

  override def commitTask(task: TaskAttemptContext): TaskCommitMessage = {
    val files = new CommitFiles(attemptFolder.getFileSystem(task.getConfiguration))
    new TaskCommitMessage(
      Attempt(s"${task.getTaskAttemptID}", attemptFolder, files.lengthsIn(attemptFolder))
    )
  }

  override def abortTask(task: TaskAttemptContext): Unit =
    Try(attemptFolder.getFileSystem(task.getConfiguration).delete(attemptFolder, true))

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    for (attempt <- tasks.map(_.obj.asInstanceOf[Attempt]) if attempt.lengths.nonEmpty) {
      val task = new TaskAttemptContextImpl(job.getConfiguration, TaskAttemptID.forName(attempt.id))
      // This version moves the attempt's files straight into `path`.
      task.getConfiguration.setInt(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, 2)
      new FileOutputCommitter(new Path(path), task).commitTask(task, attempt.folder)
    }
    super.commitJob(job, Nil)
  }
}

private object ReportedAttemptsProtocol {
  private final case class Attempt(id: String, folder: Path, lengths: Map[String, Long])

  /** Those of a task's files, by their paths relative to the write's folder. */
  def lengthsIn(task: TaskCommitMessage): Map[String, Long] = task.obj.asInstanceOf[Attempt].lengths
}
