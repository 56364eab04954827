package org.apache.spark.carpool.core

import java.io.IOException

import carpool.spark.commit.CommitFiles
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapred.{FileOutputCommitter => OldFileOutputCommitter}
import org.apache.hadoop.mapreduce.{JobContext, OutputCommitter, TaskAttemptContext, TaskAttemptID}
import org.apache.hadoop.mapreduce.lib.output.{FileOutputCommitter, FileOutputFormat}
import org.apache.parquet.hadoop.ParquetOutputCommitter
import org.apache.spark.TaskContext
import org.apache.spark.internal.io._
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.util.{SerializableConfiguration, SerializableJobConf}

/**
 * Keeps two runs of one task of an RDD's save apart. The pool runs a task again if its node is slow
 * or paused, and Spark cannot tell that the two are the same task. So each run writes to a folder of
 * its own and commits nothing. The program's process commits the run whose result it was given.
 */
private trait IsolatedTasks extends HadoopMapReduceCommitProtocol {
  import IsolatedTasks.Attempt

  protected def save: HadoopWriteConfigUtil[Any, Any] with ReportedFiles

  override def commitTask(task: TaskAttemptContext): TaskCommitMessage = setupCommitter(
    task
  ) match {
    case files: FileOutputCommitter => reported(task, files, files.getWorkPath)
    case files: OldFileOutputCommitter =>
      val output = new Path(task.getConfiguration.get(FileOutputFormat.OUTDIR))
      reported(task, files, FileOutputCommitter.getTaskAttemptPath(task, output))
    // Another kind of committer may keep what it commits in the task's memory.
    case _ => super.commitTask(task)
  }

  private def reported(task: TaskAttemptContext, committer: OutputCommitter, folder: Path) =
    new TaskCommitMessage(Option.when(committer.needsTaskCommit(task)) {
      val files = new CommitFiles(folder.getFileSystem(task.getConfiguration))
      Attempt(s"${task.getTaskAttemptID}", files.lengthsIn(folder))
    })

  override def commitJob(job: JobContext, messages: Seq[TaskCommitMessage]): Unit = {
    val (uncommitted, committed) = messages.partition(_.obj.isInstanceOf[Option[_]])
    uncommitted.flatMap(_.obj.asInstanceOf[Option[Attempt]]).foreach { attempt =>
      val id = TaskAttemptID.forName(attempt.id)
      val (jobId, split) = (id.getJobID, id.getTaskID.getId)
      val task =
        save.createTaskAttemptContext(jobId.getJtIdentifier, jobId.getId, split, id.getId)
      val committer = setupCommitter(task)
      if (!committer.needsTaskCommit(task)) {
        throw new IOException(
          s"the files of partition $split are missing: save to a file system that all nodes share"
        )
      }
      committer.commitTask(task)
      // A format's own committer may move or change the files.
      if (IsolatedTasks.PlainCommitters(committer.getClass)) save.lengths ++= attempt.lengths
    }
    super.commitJob(job, committed)
  }
}

private trait ReportedFiles {

  /** After the save, those of the files that its tasks wrote, by their paths within its folder. */
  var lengths = Map.empty[String, Long]
}

private object IsolatedTasks {
  private final case class Attempt(id: String, lengths: Map[String, Long])

  private val PlainCommitters: Set[Class[_]] =
    Set(
      classOf[FileOutputCommitter],
      classOf[OldFileOutputCommitter],
      classOf[ParquetOutputCommitter]
    )

  /** In a task, a number that no other task has. Copies of a task have the same attempt number here. */
  def attemptNumber(stock: Int): Int =
    Option(TaskContext.get()).fold(stock)(task => (task.taskAttemptId() & Int.MaxValue).toInt)
}

/** A save with an output format of `org.apache.hadoop.mapred`. */
private final class OldApiSave(conf: SerializableJobConf)
    extends HadoopMapRedWriteConfigUtil[Any, Any](conf)
    with ReportedFiles {
  override def createTaskAttemptContext(tracker: String, job: Int, split: Int, attempt: Int) =
    super.createTaskAttemptContext(tracker, job, split, IsolatedTasks.attemptNumber(attempt))

  override def createCommitter(job: Int): HadoopMapReduceCommitProtocol = {
    super.createCommitter(job) // It completes the settings.
    new HadoopMapRedCommitProtocol(s"$job", conf.value.get(FileOutputFormat.OUTDIR))
      with IsolatedTasks {
      override protected def save = OldApiSave.this
    }
  }
}

/** A save with an output format of `org.apache.hadoop.mapreduce`. */
private final class NewApiSave(conf: SerializableConfiguration)
    extends HadoopMapReduceWriteConfigUtil[Any, Any](conf)
    with ReportedFiles {
  override def createTaskAttemptContext(tracker: String, job: Int, split: Int, attempt: Int) =
    super.createTaskAttemptContext(tracker, job, split, IsolatedTasks.attemptNumber(attempt))

  override def createCommitter(job: Int): HadoopMapReduceCommitProtocol =
    new HadoopMapReduceCommitProtocol(s"$job", conf.value.get(FileOutputFormat.OUTDIR))
      with IsolatedTasks {
      override protected def save = NewApiSave.this
    }
}
