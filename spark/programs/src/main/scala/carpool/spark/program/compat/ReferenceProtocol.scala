package carpool.spark.program.compat

import java.util.UUID

import carpool.metadata.jobs.Save
import carpool.spark.commit.CommitFiles
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.{JobContext, TaskAttemptContext}
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage

/**
 * Has the reference write the files of a [[Save]] into a scratch folder. Each attempt's files have
 * names of their own, and only the list says which count, so there is nothing to commit.
 */
final class ReferenceProtocol(jobId: String, path: String, replacesPartitions: Boolean)
    extends FileCommitProtocol
    with Serializable {
  @transient private var files: ListedFiles = _

  override def setupJob(job: JobContext): Unit = ()
  override def abortJob(job: JobContext): Unit = ()

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit =
    ListedFiles.committed(job, tasks.flatMap(_.obj.asInstanceOf[Seq[Save.File]]))

  override def setupTask(task: TaskAttemptContext): Unit = files = new ListedFiles
  override def abortTask(task: TaskAttemptContext): Unit = files.close()

  override def commitTask(task: TaskAttemptContext): TaskCommitMessage =
    try new TaskCommitMessage(files.result)
    finally files.close()

  override def newTaskTempFile(
      task: TaskAttemptContext,
      folder: Option[String],
      name: FileNameSpec
  ): String = {
    val file = CommitFiles.below(new Path(path), (folder ++ Seq(UUID.randomUUID)).mkString("/"))
    files.add(task, file, folder, name)
  }

  override def newTaskTempFileAbsPath(
      task: TaskAttemptContext,
      folder: String,
      name: FileNameSpec
  ): String = throw new IllegalStateException("a path's partitions have no locations of their own")
}
