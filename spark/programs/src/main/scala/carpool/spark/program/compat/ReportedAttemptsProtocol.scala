package carpool.spark.program.compat

import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl
import org.apache.hadoop.mapreduce.{JobContext, TaskAttemptContext, TaskAttemptID}
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol

/**
 * Spark's commit protocol, except that the job commits the one attempt of each task whose result it
 * received. Tasks on the pool have no commit coordinator, so a slow or paused attempt that committed
 * itself could replace the files of another, or add its own to them.
 */
private final class ReportedAttemptsProtocol(jobId: String, path: String)
    extends SQLHadoopMapReduceCommitProtocol(jobId, path) {

  override def commitTask(task: TaskAttemptContext): TaskCommitMessage =
    new TaskCommitMessage(task.getTaskAttemptID.toString)

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    for (task <- tasks) {
      val id = TaskAttemptID.forName(task.obj.asInstanceOf[String])
      val attempt = new TaskAttemptContextImpl(job.getConfiguration, id)
      // This version moves the attempt's files straight into `path`, which is itself a staging folder.
      attempt.getConfiguration.setInt(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, 2)
      val committer = setupCommitter(attempt)
      if (committer.needsTaskCommit(attempt)) committer.commitTask(attempt)
    }
    super.commitJob(job, Nil)
  }
}
