package carpool.spark.programs

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.pool.jobs.{OutsideInputs, ProgramState, WriteLog}
import carpool.spark.hadoop.InputListing
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path

/**
 * Records what a program reads from outside the pool, before it does. A retry of its night keeps the
 * program only if all of that is unchanged. Thread-safe.
 *
 * @param journal applies a change to the job's state, and gives the new state
 */
final class InputRecorder(journal: (ProgramState => ProgramState) => ProgramState) {
  import InputRecorder._

  private val seen = mutable.Map.empty[Path, (InputListing, Configuration)]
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

  /** For a source that has no files. */
  def noteOther(kind: String): Unit = recording { incomparable = Some(s"its $kind") }

  /**
   * For the program's end. What it has written to its inputs, or taken away from them, is no reason to
   * refuse a retry. Any other change since it read them stays one.
   */
  def finish(): Unit = recording {
    lazy val writes = journal(identity).writes
    seen.toSeq.foreach { case (path, (before, conf)) =>
      val now = InputListing.of(path, conf)
      if (now.newSince(before).forall(isMadeBy(writes))) seen(path) = now -> conf
    }
  }

  private def recording(change: => Unit): Unit = synchronized {
    try if (incomparable.isEmpty) change
    catch {
      case NonFatal(_) =>
        incomparable = Some("files that could not be listed, or have only a size and a time")
    }
    val listings = seen.collect {
      case (path, (listing, _)) if incomparable.isEmpty => s"$path" -> listing.digest
    }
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

  /** Whether a write may have made that file or folder. The source of a rename only loses files. */
  private def isMadeBy(writes: WriteLog)(path: String): Boolean =
    writes.entries.asScala.map(_.write).filter(_.operation != "delete").exists { write =>
      val target =
        if (write.operation == "rename") write.target.split(" to ").last else write.target
      s"$target/".startsWith(s"$path/") || path.startsWith(s"$target/")
    }
}
