package carpool.spark.program.sinks

import java.io.File
import java.nio.file.{Files, Path}
import java.util.concurrent.TimeUnit

import scala.collection.mutable
import scala.util.Try

import com.google.common.cache.CacheBuilder
import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.util.CollectionAccumulator

/**
 * Has a sink's tasks report the files that they leave where the sink's options point. Nothing tells
 * results from scratch files there, so [[KeptFiles]] keeps them all.
 *
 * @param write is different for each write
 * @param paths the values of options that could be paths
 */
final class LeftFiles(
    write: String,
    paths: Seq[String],
    reports: CollectionAccumulator[LeftFiles.Report]
) extends Serializable {
  import LeftFiles._

  /** Call it before a task runs the program's code. The task's completion then reports. */
  def watchIn(task: TaskContext, workingFolder: Path): Unit = {
    val (absolute, relative) = paths.partition(_.startsWith("/"))
    def inside = relative.iterator
      .flatMap(path => StrandedFiles.filesAt(workingFolder.resolve(path).normalize.toFile))
      .map { case (file, bytes, millis) =>
        s"${workingFolder.relativize(file.toPath)}" -> Version(bytes, millis)
      }
      .toMap
    def outside(path: String) = {
      val top = new File(path)
      top.lastModified -> StrandedFiles.filesAt(top).take(MaxListedOutside).toSet
    }
    val (before, outsideBefore) = (inside, absolute.map(outside))

    task.addTaskCompletionListener[Unit] { _ =>
      val told = toldByWrite.get(write, () => mutable.Set.empty[String])
      told.synchronized {
        val now = inside
        var roomBytes = MaxBytes / task.numPartitions().max(1)
        val changed = now.toSeq.filterNot { case (name, it) => before.get(name).contains(it) }
        val found = changed.sortBy(_._2.bytes).map { case (name, version) =>
          roomBytes -= version.bytes
          def read = Try(Files.readAllBytes(workingFolder.resolve(name))).toOption
          Found(name, version, Option.when(roomBytes >= 0)(read).flatten)
        }
        val gone = told.filterNot(now.contains).toSeq
        told ++= found.map(_.name)
        val touched = absolute.zip(outsideBefore).collect {
          case (path, earlier)
              if Some(outside(path)).exists(it => it != earlier && it._2.nonEmpty) =>
            path
        }
        if (found.nonEmpty || gone.nonEmpty || touched.nonEmpty) {
          val node = sys.props.getOrElse("carpool.site", "a node")
          reports.add(
            Report(node, SparkEnv.get.executorId, System.nanoTime(), found, gone, touched)
          )
        }
      }
    }
  }
}

object LeftFiles {

  /** Of a whole write. They travel with the tasks' results, through the pod's driver. */
  private[sinks] val MaxBytes = 64L << 20

  private val MaxListedOutside = 1000

  final case class Version(bytes: Long, modifiedAtMillis: Long)

  /** @param content none if the task had no room for it */
  final case class Found(name: String, version: Version, content: Option[Array[Byte]])

  /**
   * @param found what changed in the working folder while the task ran, also through its neighbours
   * @param gone what an earlier report of this executor had, and has since been removed
   * @param touchedOutside the absolute paths under which files have changed
   */
  final case class Report(
      node: String,
      executor: String,
      atNanos: Long,
      found: Seq[Found],
      gone: Seq[String],
      touchedOutside: Seq[String]
  )

  private val toldByWrite = CacheBuilder.newBuilder
    .expireAfterAccess(1, TimeUnit.DAYS)
    .maximumSize(1000)
    .build[String, mutable.Set[String]]()
}
