package carpool.spark.program.sinks

import java.io.File
import java.nio.file.{Files, Path}
import java.util.UUID

import scala.collection.concurrent.TrieMap

import carpool.metadata.common.UserError
import carpool.spark.program.compat.LocalProperties.WatchedPaths
import org.apache.spark.{SparkContext, TaskContext}

/**
 * Fails a sink's task that leaves files where no reader would find them: in its working folder, or
 * on a disk that only its machine has. An option such as `orders` or `/srv/orders` need not name a
 * folder at all, so a task fails only if files have really appeared there.
 */
object StrandedFiles {
  private val Separator = "\u0000"

  /** By the write's id. A retried task may pass over the files that exist, and must still fail. */
  private val refusedPaths = TrieMap.empty[String, String]

  /** Has the tasks of `write` watch these paths. */
  def watching[T](context: SparkContext, paths: Seq[Path])(write: => T): T = {
    val before = context.getLocalProperty(WatchedPaths)
    if (paths.nonEmpty) {
      val outer = Option(before).getOrElse(s"${UUID.randomUUID}")
      context.setLocalProperty(WatchedPaths, paths.mkString(outer + Separator, Separator, ""))
    }
    try write
    finally context.setLocalProperty(WatchedPaths, before)
  }

  /** Call it before a task runs the program's code. The task's completion then checks the paths. */
  def watchIn(task: TaskContext, workingFolder: Path): Unit =
    for {
      words <- Option(task.getLocalProperty(WatchedPaths)).map(_.split(Separator))
      path <- words.tail
    } {
      def files = filesAt(workingFolder.resolve(path).toFile).toSet
      val (id, before) = (words.head, files)
      task.addTaskCompletionListener[Unit] { _ =>
        if (!files.subsetOf(before)) refusedPaths(id) = path
        if (refusedPaths.get(id).contains(path)) throw refusal(path)
      }
    }

  /** Each with its length and its time. */
  private def filesAt(file: File): Iterator[(File, Long, Long)] =
    if (file.isFile) Iterator((file, file.length, file.lastModified))
    else
      Option(file.listFiles).iterator
        .flatMap(_.iterator)
        .filterNot(child => child.getName == "__pycache__" || Files.isSymbolicLink(child.toPath))
        .flatMap(filesAt)

  private def refusal(path: String): UserError = {
    val reason =
      if (path.startsWith("/")) "that path is on one machine's disk, and tasks run on others too"
      else "a task's relative path lies in its working folder, which does not outlast the job"
    new UserError(
      s"cannot save to $path: $reason. Give the full path of a folder that all nodes share, " +
        "or use saveAsTable."
    )
  }
}
