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
 * Has a sink's tasks report the files that they leave in their working folders, or where the sink's
 * options point. Nothing tells results from scratch files there, so [[KeptFiles]] keeps them all.
 *
 * @param write is different for each write
 * @param outerPaths the options that could be paths, or their beginnings, outside a working folder
 * @param nodes how many the pool has
 */
final class LeftFiles(
    write: String,
    outerPaths: Seq[String],
    nodes: Int,
    reports: CollectionAccumulator[LeftFiles.Report]
) extends Serializable {
  import LeftFiles._

  /**
   * Call it before a task runs the program's code. The task's completion then reports.
   *
   * @param isOurs whether the pool has put that file or folder into a working folder
   */
  def watchIn(task: TaskContext, workingFolders: Set[Path], isOurs: File => Boolean): Unit = {
    val (absolute, above) = outerPaths.partition(_.startsWith("/"))
    def inside = (for {
      folder <- workingFolders.iterator
      (file, bytes, millis) <- StrandedFiles.filesAt(folder.toFile, isOurs) ++
        above.iterator.flatMap(path => filesThatBeginWith(folder.resolve(path).normalize.toFile))
    } yield s"${folder.relativize(file.toPath)}" -> (file, Version(bytes, millis))).toMap
    def outside(path: String) = {
      val top = new File(path)
      top.lastModified -> filesThatBeginWith(top).take(MaxListedOutside).toSet
    }
    val (before, outsideBefore) = (inside, absolute.map(outside))

    task.addTaskCompletionListener[Unit] { _ =>
      val told = toldByWrite.get(write, () => new Told(MaxBytes / nodes.max(1)))
      told.synchronized {
        val now = inside
        var shareBytes = MaxBytes / task.numPartitions().max(1)
        val changed = now.toSeq.filterNot { case (name, it) => before.get(name).contains(it) }
        val found = changed.sortBy(_._2._2.bytes).map { case (name, (file, version)) =>
          val hasRoom = version.bytes <= shareBytes + told.reserveBytes
          if (hasRoom) {
            told.reserveBytes -= (version.bytes - shareBytes).max(0)
            shareBytes = (shareBytes - version.bytes).max(0)
          }
          val content = if (hasRoom) Try(Files.readAllBytes(file.toPath)).toOption else None
          Found(name, version, content, file.getAbsolutePath)
        }
        val gone = told.names.filterNot(now.contains).toSeq
        told.names ++= found.map(_.name)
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

  /**
   * The files travel with the tasks' results, through the pod's driver. A write's tasks share this
   * much equally, and each node has its share of as much again, for tasks that leave more than others.
   */
  private[sinks] val MaxBytes = 64L << 20

  private val MaxListedOutside = 1000

  final case class Version(bytes: Long, modifiedAtMillis: Long)

  /** @param content none if the task had no room for it. It is then fetched from `path` after the write. */
  final case class Found(name: String, version: Version, content: Option[Array[Byte]], path: String)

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

  /** What one executor has reported of one write. */
  private final class Told(var reserveBytes: Long) {
    val names = mutable.Set.empty[String]
  }

  /** An option such as `prefix=out/part` names only the beginning of its files' names. */
  private def filesThatBeginWith(path: File) =
    if (path.exists) StrandedFiles.filesAt(path)
    else
      Option(path.getParentFile).iterator
        .flatMap(parent => Option(parent.listFiles((_, name) => name.startsWith(path.getName))))
        .flatMap(_.iterator.flatMap(StrandedFiles.filesAt(_)))

  private val toldByWrite = CacheBuilder.newBuilder
    .expireAfterAccess(1, TimeUnit.DAYS)
    .maximumSize(1000)
    .build[String, Told]()
}
