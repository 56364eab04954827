package carpool.spark.program.sinks

import java.io.File
import java.nio.file.{Files, Path}
import java.util.UUID

import scala.collection.mutable

import carpool.metadata.common.UserError
import carpool.spark.program.compat.LocalProperties.WatchedPaths
import org.apache.spark.{SparkContext, TaskContext}

/**
 * Fails a sink's write if it leaves files at its relative path, in the tasks' working folders, where
 * no reader would find them. A path such as `orders` may as well name a table or a topic, so the
 * write fails only if files have really appeared there.
 */
object StrandedFiles {
  private val Separator = "\u0000"

  private final class Watch(val before: Set[(File, Long, Long)]) {
    var runningTasks = 0
    var isRefused = false
  }

  /**
   * By the write's id and the path. A refused write keeps its entry, because a retried task may
   * pass over the files that exist, and must still fail.
   */
  private val watches = mutable.Map.empty[(String, Path), Watch]

  /** Has the tasks of `write` watch these paths. */
  def watching[T](context: SparkContext, paths: Seq[String])(write: => T): T = {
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
      words <- Option(task.getLocalProperty(WatchedPaths)).map(_.split(Separator, -1))
      path <- words.tail
    } {
      val folder = workingFolder.resolve(path)
      val key = (words.head, folder)
      def files = filesAt(folder.toFile).toSet
      watches.synchronized(watches.getOrElseUpdate(key, new Watch(files)).runningTasks += 1)
      task.addTaskCompletionListener[Unit] { _ =>
        watches.synchronized {
          val watch = watches(key)
          watch.runningTasks -= 1
          // A task that still runs may yet move its files away.
          if (watch.runningTasks == 0) {
            if (!files.subsetOf(watch.before)) watch.isRefused = true
            if (!watch.isRefused) watches -= key
          }
          if (watch.isRefused) throw refusal(path)
        }
      }
    }

  /** Each with its length and its time. */
  private[sinks] def filesAt(
      file: File,
      isSkipped: File => Boolean = _ => false
  ): Iterator[(File, Long, Long)] =
    if (isSkipped(file)) Iterator.empty
    else if (file.isFile) Iterator((file, file.length, file.lastModified))
    else
      Option(file.listFiles).iterator
        .flatMap(_.iterator)
        .filterNot(child => child.getName == "__pycache__" || Files.isSymbolicLink(child.toPath))
        .flatMap(filesAt(_, isSkipped))

  private def refusal(path: String): UserError = new UserError(
    s"cannot save to ./$path: a task's relative path lies in its working folder, which does not " +
      "outlast the job. Give the full path of a folder that all nodes share, or use saveAsTable."
  )
}
