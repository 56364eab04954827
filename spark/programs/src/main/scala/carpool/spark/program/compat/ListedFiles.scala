package carpool.spark.program.compat

import scala.collection.concurrent.TrieMap

import carpool.metadata.jobs.Save
import carpool.spark.commit.DigestingFileSystem
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.{JobContext, TaskAttemptContext}
import org.apache.spark.internal.io.FileNameSpec

/** The files that one task writes for a [[Save]]. */
private final class ListedFiles extends AutoCloseable {
  private var files = Vector.empty[(String, String, DigestingFileSystem.File)]

  /**
   * Gives the path that the writer should be given in place of `file`.
   *
   * @param folder that of its partition, relative to the save's
   */
  def add(
      task: TaskAttemptContext,
      file: Path,
      folder: Option[String],
      spec: FileNameSpec
  ): String = {
    val settings = task.getConfiguration
    val replicas = Option(settings.get(ListedFiles.ReplicasKey)).map(_.toShort)
    val digested = new DigestingFileSystem.File(file.getFileSystem(settings), file, replicas)
    // Spark's name for it, without the random id of the write.
    val name = f"${spec.prefix}part-${task.getTaskAttemptID.getTaskID.getId}%05d${spec.suffix}"
    files :+= (folder.fold("")(_ + "/"), name, digested)
    digested.alias
  }

  /** Call it once the writer has closed them all. */
  def result: Seq[Save.File] = files.map { case (folder, name, file) =>
    new Save.File(folder + name, folder + file.path.getName, file.digest, file.bytes)
  }

  override def close(): Unit = files.foreach(_._3.close())
}

object ListedFiles {
  private val Key = "carpool.save.list"
  private val ReplicasKey = "carpool.save.replicas"
  private val lists = TrieMap.empty[String, Seq[Save.File]]

  /** Gives the files that a write has committed. `write` must add the option to the write's own. */
  def of(write: ((String, String)) => Unit): Seq[Save.File] = {
    val id = s"${java.util.UUID.randomUUID}"
    lists(id) = Nil
    try {
      write(Key -> id)
      lists(id)
    } finally lists -= id
  }

  /**
   * The option of a write to HDFS that counts on so many replicas. Hadoop keeps each file system with
   * the settings of its first use, so an executor's own number may be another.
   */
  def withReplicas(replicas: Short): (String, String) = ReplicasKey -> s"$replicas"

  private[compat] def mustSurvive(job: JobContext): Boolean =
    job.getConfiguration.get(ReplicasKey) != null

  private[compat] def areWanted(job: JobContext): Boolean = job.getConfiguration.get(Key) != null

  private[compat] def committed(job: JobContext, files: Seq[Save.File]): Unit =
    Option(job.getConfiguration.get(Key)).foreach(lists.replace(_, files))
}
