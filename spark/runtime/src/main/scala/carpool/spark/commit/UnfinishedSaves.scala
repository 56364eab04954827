package carpool.spark.commit

import java.io.IOException
import java.util.concurrent.FutureTask

import scala.collection.mutable
import scala.concurrent.duration.FiniteDuration
import scala.util.Try

import carpool.link.Threads
import carpool.spark.commit.CommitFiles.below
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, GlobPattern, Path}
import org.apache.hadoop.mapred.{FileInputFormat => OldFileInputFormat, JobConf}
import org.apache.hadoop.mapreduce.JobContext
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.command.RepairTableCommand

/**
 * Keeps readers from a folder in which a commit has made only some of its renames. A program that
 * read such a folder and saved the result over it would lose the files that had been moved aside.
 *
 * It finds the commits to a path or a glob's matches, and to any folder above or below those.
 */
object UnfinishedSaves {
  private val BatchPaths = 8
  private val LookingThreads = 16

  /** Makes a program's DataFrames and RDDs settle them before they list files. */
  def install(): Unit = {
    before(BytecodePatch.DataSourcePaths) { case Seq(names: Seq[_], conf: Configuration, _*) =>
      names.map(name => new Path(s"$name")) -> conf
    }
    before(BytecodePatch.FileIndexListing) { case Seq(paths: Seq[_], conf: Configuration, _*) =>
      paths.collect { case path: Path => path } -> conf
    }
    Interception.around(BytecodePatch.RepairTable) { call =>
      val state = call.arguments.head.asInstanceOf[SparkSession].sessionState
      val name = call.receiver.asInstanceOf[RepairTableCommand].tableName
      val location = state.catalog.getTableMetadata(name).storage.locationUri
      settleForReader(location.map(new Path(_)).toSeq, state.newHadoopConf())
      call.proceed()
    }
    before(BytecodePatch.OldInputListing) { case Seq(job: JobConf) =>
      OldFileInputFormat.getInputPaths(job).toSeq -> job
    }
    before(BytecodePatch.NewInputListing) { case Seq(job: JobContext) =>
      FileInputFormat.getInputPaths(job).toSeq -> job.getConfiguration
    }
  }

  /** The lock of one such commit, for a reader that must change nothing. */
  def lockAt(fs: FileSystem, path: Path): Option[Path] = {
    val files = new CommitFiles(fs)
    locksAround(files, Seq(fs.makeQualified(path)), looksBelow = true).find(isHalfDone(files, _))
  }

  /**
   * Waits for those that are under way, and undoes those that were killed.
   *
   * @param looksBelow false if the folders below are only moved or deleted, with their locks
   */
  private[spark] def settle(
      fs: FileSystem,
      paths: Seq[Path],
      owner: String,
      patience: FiniteDuration = CommitLock.Patience,
      looksBelow: Boolean = true
  ): Unit = HadoopWrites.unobserved {
    for (lock <- halfDone(fs, paths, looksBelow)) {
      try new CommitLock(new CommitFiles(fs), lock, owner, patience).awaitFree()
      catch {
        case e: IOException =>
          throw new IOException(s"a save that $lock records is half done, and cannot be undone", e)
      }
    }
  }

  private def before(patch: BytecodePatch)(
      inputs: PartialFunction[Seq[AnyRef], (Seq[Path], Configuration)]
  ): Unit = Interception.around(patch) { call =>
    val (paths, conf) = inputs(call.arguments)
    settleForReader(paths, conf)
    call.proceed()
  }

  private def settleForReader(paths: Seq[Path], conf: Configuration): Unit = for {
    recorder <- WriteRecorder.current
    all <- paths.groupBy(path => (path.toUri.getScheme, path.toUri.getAuthority)).values
    fs = all.head.getFileSystem(conf)
    some <- batchesToSettle(fs, all)
  } settle(fs, some, recorder.stagingPrefix)

  /** A table may have thousands of partitions, so several threads rule out the quiet ones first. */
  private def batchesToSettle(fs: FileSystem, paths: Seq[Path]): Seq[Seq[Path]] =
    if (paths.size <= BatchPaths) Seq(paths)
    else {
      val batches = paths.grouped(BatchPaths.max(paths.size / LookingThreads + 1)).toList
      val looks = batches.map { batch =>
        val look = new FutureTask[Boolean](() => halfDone(fs, batch, looksBelow = true).hasNext)
        Threads.start("unfinished-saves", look)
        batch -> look
      }
      looks.collect { case (batch, look) if look.get => batch }
    }

  private def halfDone(fs: FileSystem, paths: Seq[Path], looksBelow: Boolean): Iterator[Path] = {
    val files = new CommitFiles(fs)
    // If the file system is down, each look would wait as long as the caller's own call will.
    if (Try(files.exists(paths.head)).isFailure) Iterator.empty
    else locksAround(files, paths.map(fs.makeQualified), looksBelow).filter(isHalfDone(files, _))
  }

  /** Outermost first, and lazily, since an undo may bring back a folder with a lock in it. */
  private def locksAround(files: CommitFiles, paths: Seq[Path], looksBelow: Boolean) = {
    val visited = mutable.Set.empty[(AnyRef, List[String])]

    /** @param glob what the names on the next levels must match */
    def locksFrom(folder: Path, glob: List[String]): Iterator[Path] = {
      def entries = Try(files.list(folder)).getOrElse(Nil)
      val found = entries
      val locks = found.map(_.name).filter(_.startsWith(CommitLock.Name)).map(below(folder, _))
      def subfolders = (if (locks.isEmpty) found else entries)
        .filterNot(entry => entry.isFile || entry.name.startsWith(CommitFiles.HiddenPrefix))
        .filter(entry => glob.headOption.fold(!isHidden(entry.name))(matches(_, entry.name)))
        .map(entry => below(folder, entry.name))
        // Symbolic links may lead in a circle.
        .filter(it => Try(visited.add(files.identityOf(it) -> glob.drop(1))).getOrElse(false))
      locks.iterator ++ (if (looksBelow) subfolders else Nil).iterator
        .flatMap(locksFrom(_, glob.drop(1)))
    }

    paths.iterator.flatMap { path =>
      val lineage = Iterator.iterate(path)(_.getParent).takeWhile(_ != null).toList.reverse
      val (fixed, glob) = lineage.span(!_.getName.exists("*?[{".contains(_)))
      // One alternative in braces may have several levels, so from there on any name may match.
      val levels = glob.map(_.getName).takeWhile(name => Try(new GlobPattern(name)).isSuccess)
      CommitLock.above(fixed.last, CommitLock.inside(fixed.last)).iterator ++
        locksFrom(fixed.last, levels)
    }.distinct
  }

  private def matches(glob: String, name: String) =
    glob == name || new GlobPattern(glob).matches(name)

  /** Spark does not look in these. */
  private def isHidden(name: String) =
    name.startsWith(".") || name.startsWith("_") && !name.contains("=")

  /** A reader needs no right to look at the folders above its own, and some cannot be listed. */
  private def isHalfDone(files: CommitFiles, path: Path): Boolean = Try {
    val lock = new CommitLock(files, path, "", CommitLock.Patience)
    val plans = lock.holders.flatMap(holder => CommitPlan.read(files, below(path, holder)))
    plans.exists(!_.hasHappened) && !lock.isAnotherUsers
  }.getOrElse(false)
}
