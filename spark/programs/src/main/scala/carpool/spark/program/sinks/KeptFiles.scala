package carpool.spark.program.sinks

import java.io.BufferedOutputStream
import java.nio.channels.FileChannel
import java.nio.file.{Files, Path}
import java.util.UUID
import java.util.zip.{Deflater, ZipEntry, ZipOutputStream}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import carpool.metadata.Pool
import carpool.metadata.common.{DurableFiles, UserError}
import carpool.metadata.jobs.ApplicationSpec
import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader
import carpool.node.program.SubstituteFolder
import carpool.spark.program.compat.ThreadScope
import carpool.spark.program.sinks.LeftFiles.{Found, Report}
import carpool.spark.security.JobLogin
import org.apache.spark.SparkContext

/**
 * The program's side of [[LeftFiles]]. The tasks' working folders do not outlast the job, so what a
 * sink has left in them is copied to the program's own, as if its tasks had run there.
 */
object KeptFiles {
  private val watching = new ThreadScope(Option.empty[LeftFiles])

  /** Adds a line to the job's report. */
  @volatile var note: String => Unit = _ => ()

  /** Given an executor, a path there and an offset, it gives the next bytes, or none at the end. */
  type Fetch = (String, String, Long) => Array[Byte]
  @volatile var fetch: Fetch = (_, _, _) => throw new IllegalStateException("no program is running")

  /** Makes that archive a part of the job's output. */
  @volatile var addToOutput: Path => Unit = _ => ()

  /** @param setAside other versions of those files, under new names */
  private[sinks] final case class Kept(files: Seq[Path], setAside: Seq[Path])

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
    keepAndTell(all, Path.of("").toAbsolutePath)
    result
  }

  /** For a sink that is known to leave no files. It may be a part of a command that is watched. */
  def unwatched[T](write: => T): T = watching.withValue(None)(write)

  /**
   * Returns the files that it has written. No version of a file is lost, not even an earlier run's.
   *
   * @param fetch see [[KeptFiles.fetch]]
   */
  private[sinks] def keep(reports: Seq[Report], folder: Path, fetch: Fetch): Kept = {
    val all = for {
      (executor, its) <- reports.groupBy(_.executor).toSeq
      file <- remaining(its)
    } yield executor -> file
    val (above, left) = all.sortBy(_._2.version.bytes).partition(_._2.name.startsWith("../"))
    val setAside = left.flatMap { case (executor, file) =>
      val target = folder.resolve(file.name)
      def hidden = target.resolveSibling(s"_${target.getFileName}.${UUID.randomUUID}")
      val draft = hidden
      DurableFiles.createFolder(target.getParent)
      try {
        Using.resource(Files.newOutputStream(draft)) { out =>
          file.content
            .fold(stretchesOf(file, fetch(executor, file.path, _)))(Iterator(_))
            .foreach(out.write)
        }
        DurableFiles.sync(draft)
        val differs = Files.exists(target) && Files.mismatch(target, draft) >= 0
        val earlier = Option.when(differs)(Files.move(target, hidden))
        if (!Files.exists(target)) Files.move(draft, target)
        DurableFiles.sync(target.getParent)
        earlier
      } finally Files.deleteIfExists(draft)
    }
    for ((_, lost) <- above.headOption)
      throw new UserError(
        s"the sink's tasks left ${lost.name} outside their working folder, where it does not " +
          "outlast the job. Give the full path of a folder that all nodes share."
      )
    Kept(left.map(it => folder.resolve(it._2.name)).distinct, setAside)
  }

  private def stretchesOf(file: Found, read: Long => Array[Byte]): Iterator[Array[Byte]] =
    Iterator.unfold(0L) { from =>
      val stretch =
        try read(from)
        catch {
          case NonFatal(e) =>
            throw new UserError(
              s"the sink has written its rows, but ./${file.name}, which its tasks left in their " +
                s"working folder, could not be fetched: ${e.getMessage}"
            )
        }
      Option.when(stretch.nonEmpty)(stretch -> (from + stretch.length))
    }

  /** A working folder that ends with the program cannot keep them, so the job's output does. */
  private def keepAndTell(reports: Seq[Report], folder: Path): Unit = {
    val Kept(files, setAside) = keep(reports, folder, fetch)
    for (first <- files.headOption) {
      val substitute = new SubstituteFolder(Path.of(sys.props("java.io.tmpdir")))
      // Any member can fetch an output. So a principal's files stay, and fail the program at its end.
      val whereabouts = if (substitute.contains(folder) && JobLogin.current.isEmpty) {
        archive(files ++ setAside, folder)
        substitute.allowToStay((files ++ setAside).asJava)
        s"are in the job's output, in ${ApplicationSpec.TASK_FILES}*.zip"
      } else "were copied to the program's"
      val clashes =
        s". ${setAside.size} other versions were set aside there, under names that begin with _"
      note(
        s"${files.size} files that a sink's tasks left in their working folders, such as " +
          s"${folder.relativize(first)}, $whereabouts${if (setAside.nonEmpty) clashes else ""}"
      )
    }
  }

  private def archive(files: Seq[Path], folder: Path): Unit = {
    val zip = Files.createTempFile("task-files", ".zip")
    try {
      Using.resource(new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(zip)))) {
        out =>
          out.setLevel(Deflater.BEST_SPEED)
          for (file <- files) {
            out.putNextEntry(new ZipEntry(s"${folder.relativize(file)}"))
            Files.copy(file, out)
          }
      }
      addToOutput(zip)
    } finally Files.delete(zip)
  }

  /** Puts an archive on two nodes, which keep it while the job is unfinished. */
  def store(zip: Path, pool: Pool): StoredFile =
    Using.resources(FileChannel.open(zip), new Uploader(pool)) { (file, uploader) =>
      uploader.uploadForJob("task files", file.map(FileChannel.MapMode.READ_ONLY, 0, file.size))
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
