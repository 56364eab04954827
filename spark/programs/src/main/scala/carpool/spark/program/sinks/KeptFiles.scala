package carpool.spark.program.sinks

import java.nio.file.{Files, Path}
import java.util.UUID

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.metadata.common.{DurableFiles, UserError}
import carpool.spark.program.compat.ThreadScope
import carpool.spark.program.sinks.LeftFiles.{Found, Report}
import org.apache.spark.SparkContext

/**
 * The program's side of [[LeftFiles]]. The tasks' working folders do not outlast the job, so what a
 * sink has left in them is copied to the program's own, as if its tasks had run there.
 */
object KeptFiles {
  private val watching = new ThreadScope(Option.empty[LeftFiles])

  /** Adds a line to the job's report. */
  @volatile var note: String => Unit = _ => ()

  /** How many nodes the pool has. */
  @volatile var countNodes: () => Int = () => 1

  /** For the action that this thread is starting. */
  def request: Option[LeftFiles] = watching.value

  /**
   * @param outerPaths see [[LeftFiles]]
   * @param isShared whether all nodes see the same files at an absolute path
   */
  def around[T](context: SparkContext, outerPaths: Seq[String], isShared: Path => Boolean)(
      write: => T
  ): T = {
    val reports = context.collectionAccumulator[Report]
    val request = new LeftFiles(s"${UUID.randomUUID}", outerPaths, countNodes(), reports)
    val result = watching.withValue(Some(request))(write)
    val all = reports.value.asScala.toSeq
    for (
      (path, nodes) <- all.flatMap(it => it.touchedOutside.map(_ -> it.node)).groupMap(_._1)(_._2)
    )
      if (!isShared(Path.of(path))) {
        val names = nodes.distinct.sorted.mkString(", ")
        note(
          s"a sink's tasks left files in $path on $names, and the nodes do not share that folder"
        )
      }
    keep(all, Path.of("").toAbsolutePath).foreach(note)
    result
  }

  /** For a sink that is known to leave no files. It may be a part of a command that is watched. */
  def unwatched[T](write: => T): T = watching.withValue(None)(write)

  /** Returns what the report should say. No version of a file is lost, not even an earlier run's. */
  private[sinks] def keep(reports: Seq[Report], folder: Path): Option[String] = {
    val all = reports.groupBy(_.executor).values.flatMap(remaining).toSeq.sortBy(_.version.bytes)
    val (above, left) = all.partition(_.name.startsWith("../"))
    var setAside = 0
    for (file <- left; bytes <- file.content) {
      val target = folder.resolve(file.name)
      val exists = Files.exists(target)
      if (
        !exists || Files
          .size(target) != bytes.length || !Files.readAllBytes(target).sameElements(bytes)
      ) {
        if (exists) {
          Files.move(target, target.resolveSibling(s"_${target.getFileName}.${UUID.randomUUID}"))
          setAside += 1
        }
        DurableFiles.createFolder(target.getParent)
        DurableFiles.sync(Files.write(target, bytes))
        DurableFiles.sync(target.getParent)
      }
    }
    for (lost <- above.headOption)
      throw new UserError(
        s"the sink's tasks left ${lost.name} outside their working folder, where it does not " +
          "outlast the job. Give the full path of a folder that all nodes share."
      )
    for (lost <- left.find(_.content.isEmpty))
      throw new UserError(
        s"the sink's tasks left ./${lost.name} in their working folder, which does not outlast the " +
          s"job, and a write can bring back only ${LeftFiles.MaxBytes >> 20} MiB, shared among the nodes. Give " +
          "the full path of a folder that all nodes share, or have the sink delete its scratch files."
      )
    left.headOption.map { first =>
      val clashes =
        s". $setAside other versions were set aside there, under names that begin with _"
      s"${left.size} files that a sink's tasks left in their working folders, such as " +
        s"${first.name}, were copied to the program's${if (setAside > 0) clashes else ""}"
    }
  }

  /** The files as they were after the last of one executor's tasks. */
  private def remaining(reports: Seq[Report]): Iterable[Found] = {
    val files = mutable.Map.empty[String, Found]
    for (report <- reports.sortBy(_.atNanos)) {
      files --= report.gone
      for (file <- report.found)
        if (!files.get(file.name).exists(it => it.version == file.version && it.content.nonEmpty))
          files(file.name) = file
    }
    files.values
  }
}
