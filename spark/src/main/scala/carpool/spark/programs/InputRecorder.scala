package carpool.spark.programs

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.pool.jobs.{OutsideInputs, ProgramState, WriteLog}
import carpool.spark.hadoop.{InputListing, LocalPaths}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.SparkContext
import org.apache.spark.util.CollectionAccumulator

/**
 * Records what a program reads from outside the pool. A retry of its night keeps the
 * program only if all of that is unchanged. Thread-safe.
 *
 * @param journal applies a change to the job's state, and gives the new state
 */
final class InputRecorder(journal: (ProgramState => ProgramState) => ProgramState) {
  import InputRecorder._

  private val seen = mutable.Map.empty[Path, (InputListing, Configuration)]
  private val local = mutable.Map.empty[String, String]
  private val saved = mutable.Set.empty[String]
  private val ofTasks = mutable.Map.empty[String, CollectionAccumulator[String]]
  private var incomparable = Option.empty[String]
  private var recorded = OutsideInputs.NONE

  /** For paths and globs that Spark is about to list. */
  def notePaths(paths: Seq[Path], conf: => Configuration): Unit = if (!isInferringSchema)
    recording {
      lazy val settings = conf
      val outside = paths
        .map(path => path.getFileSystem(settings).makeQualified(path))
        .filterNot(path => seen.contains(path) || HadoopWrites.isPrivate(path))
      // The job's record must stay small, so the folders that many paths are in stand for them.
      val fit = seen.size + outside.size <= MaxPaths / 2
      val fresh =
        if (fit) outside
        else outside.map(p => Option(p.getParent).getOrElse(p)).distinct.filterNot(seen.contains)
      if (seen.size + fresh.size > MaxPaths) incomparable = Some(s"over $MaxPaths paths")
      else fresh.foreach(path => seen(path) = InputListing.of(path, settings) -> settings)
    }

  /** For something that has no version, such as a database. */
  def noteOther(what: String): Unit = recording { incomparable = Some(what) }

  /** Each node may see another file at that path, and the client that retries sees none of them. */
  def noteReadByTask(what: String): Unit = noteOther(s"in a task, $what")

  /** For the tasks of that context, which add what they would give to [[noteReadByTask]]. */
  def readsOfTasks(context: SparkContext): CollectionAccumulator[String] = synchronized {
    ofTasks.getOrElseUpdate(context.applicationId, context.collectionAccumulator[String])
  }

  /** For the files that a save is about to commit. */
  def noteSaved(files: Seq[Path]): Unit = synchronized {
    for (file <- files)
      saved ++= Iterator.iterate(file)(_.getParent).takeWhile(_ != null).map(_.toString)
  }

  /**
   * For the program's end. What it has written to its inputs, or taken away from them, is no reason to
   * refuse a retry. Any other change since it read them stays one.
   */
  def finish(ofScript: => OwnReads): Unit = recording {
    val own = ofScript
    val changes = new Changes(journal(identity).writes, saved.toSet, own.changed.map("file:" + _))
    seen.toSeq.foreach { case (path, (before, conf)) =>
      val now = InputListing.of(path, conf)
      val gone = before.versions.keySet -- now.versions.keySet
      if (now.newSince(before).forall(changes.made) && gone.forall(changes.removed))
        seen(path) = now -> conf
    }
    for ((path, before) <- own.versions) {
      val now = LocalPaths.versionOf(path)
      val isOwn = if (now == "none") changes.removed(s"file:$path") else changes.made(s"file:$path")
      local(path) = LocalPaths.digest(Set(if (isOwn) now else before))
    }
    for ((path, before) <- own.names) {
      val (folder, now) = (path.stripSuffix("/") + "/", LocalPaths.namesIn(path))
      val isOwn = (now -- before).forall(name => changes.made(s"file:$folder$name")) &&
        (before -- now).forall(name => changes.removed(s"file:$folder$name"))
      local(folder) = LocalPaths.digest(if (isOwn) now else before)
    }
    own.other.foreach(noteOther)
    ofTasks.values.flatMap(_.value.asScala).foreach(noteReadByTask)
  }

  private def recording(change: => Unit): Unit = synchronized {
    try if (incomparable.isEmpty) change
    catch {
      case NonFatal(_) =>
        incomparable = Some("files that could not be listed, or have only a size and a time")
    }
    val listings =
      if (incomparable.nonEmpty) Map.empty[String, String]
      else seen.map { case (path, (listing, _)) => s"$path" -> listing.digest }.toMap ++ local
    val inputs = new OutsideInputs(listings.asJava, incomparable.orNull)
    if (inputs != recorded) journal(_.withInputs(inputs))
    recorded = inputs
  }
}

object InputRecorder {
  private val MaxPaths = 200

  /** That of the program that this process runs. A notebook's server and the reference have none. */
  @volatile var current: Option[InputRecorder] = None

  /** For that, Spark lists each file again that it has just found. */
  private def isInferringSchema: Boolean =
    StackWalker.getInstance.walk(_.anyMatch { frame =>
      frame.getMethodName == "inferSchema" && frame.getClassName.startsWith("org.apache.spark.")
    })

  /**
   * What the program itself may have done to files and folders.
   *
   * @param saved the files of its saves, and the folders above them
   * @param byScript the paths that its Python code has changed
   */
  private final class Changes(log: WriteLog, saved: Set[String], byScript: Set[String]) {
    private val writes = log.entries.asScala.map(_.write)

    /** The source of a rename only loses files. */
    def made(path: String): Boolean = saved(path) || byScript(path) || writes.exists { write =>
      val target =
        if (write.operation == "rename") write.target.split(" to ").last else write.target
      write.operation != "delete" && !Saves(write.operation) &&
      (isWithin(target, path) || isWithin(path, target))
    }

    def removed(path: String): Boolean = withParents(path).exists(byScript) || writes.exists {
      write =>
        val target =
          if (write.operation == "rename") write.target.split(" to ").head else write.target
        write.operation != "write files to" && isWithin(path, target)
    }

    private def withParents(path: String) =
      path +: path.indices.filter(path(_) == '/').map(path.take)

    private def isWithin(path: String, folder: String) = s"$path/".startsWith(s"$folder/")
  }

  /** The operations of a [[StagingFolder]], which names each file that it makes. */
  private val Saves = Set("write files to", "overwrite files in", "overwrite partitions in")
}
