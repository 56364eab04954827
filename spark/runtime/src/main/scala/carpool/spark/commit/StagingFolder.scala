package carpool.spark.commit

import java.io.IOException
import java.nio.file.AccessDeniedException

import scala.annotation.tailrec
import scala.concurrent.duration.FiniteDuration
import scala.util.Try

import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.CommitFiles.below
import org.apache.hadoop.fs.{FileAlreadyExistsException, FileSystem, Path}

/**
 * One write of files to a folder. The files are prepared in a hidden folder that no other write
 * uses, and are then synced and moved into place. Making this object records the write as begun.
 *
 * The commit holds a [[CommitLock]] and follows a [[CommitPlan]], so the write happens wholly or not
 * at all. A try that is deposed cannot commit, wherever it was paused. It checks the journal once it
 * has the lock, and a later try takes the lock from it before it changes anything.
 *
 * @param replaced the target, or folders in it, whose contents the write replaces if they exist
 * @param replacesPartitions whether it also replaces each partition that it has files for
 * @param ifExists what to do if the target exists when the write commits
 * @param isLoggedAtCommit whether only the folder is recorded until then. A try that is lost in a long
 *   query then counts as one that has not written, and may be run again.
 */
final class StagingFolder(
    recorder: WriteRecorder,
    fileSystem: FileSystem,
    target: Path,
    replaced: Seq[Path] = Nil,
    replacesPartitions: Boolean = false,
    ifExists: StagingFolder.IfExists = StagingFolder.IfExists.Proceed,
    patience: FiniteDuration = CommitLock.Patience,
    isLoggedAtCommit: Boolean = false
) {
  import StagingFolder._

  private val files = new CommitFiles(fileSystem)
  settleEarlierWrites(recorder, fileSystem, target, patience)

  private val isNew = !files.exists(target)

  /**
   * Beside a target that is to be made or replaced whole, so that one rename makes it appear. A write
   * that skips a target must not stage in it, or its next try would skip the folder that was left.
   */
  private val isBeside = !target.isRoot && (replaced.contains(target) || isNew) &&
    (ifExists == IfExists.Skip || mayUseParent)

  private val base = if (isBeside) target.getParent else target

  /** The staging folder itself, which exists until the write ends. */
  val root: Path = below(base, recorder.stagingPrefix + CommitLock.randomId())

  /** Where the writer puts what belongs in the target. It does not exist yet. */
  val output: Path = below(root, "output")

  /** Tasks make the staging folder again if someone removes it, but nothing makes this again. */
  private val marker = below(root, Marker)

  private val lock = lockAt(if (isBeside) CommitLock.beside(target) else CommitLock.inside(target))
  private var mayHaveChangedTarget = false

  private val pending = {
    val operation =
      if (replaced.exists(files.exists)) "overwrite files in"
      else if (replacesPartitions) "overwrite partitions in"
      else "write files to"
    recorder.begin(new Write(operation, target.toString), Some(root), isLoggedAtCommit)
  }

  orAbort(HadoopWrites.unobserved(files.write(base, marker, Array.emptyByteArray)))

  /**
   * When this returns, the files are on disk.
   *
   * @param expectedFiles how many data files the tasks have made, if that is known
   * @param reported the lengths of the files in [[output]], as the tasks that wrote them gave them
   * @throws FileAlreadyExistsException if the target has appeared, and `ifExists` is `Fail`
   */
  def commit(expectedFiles: Int = 0, reported: Map[String, Long] = Map.empty): Unit = {
    HadoopWrites.unobserved {
      if (!files.exists(marker)) throw removedMeanwhile
      files.syncTree(output)
      val hold = acquire()
      hold.showingLife(commitUnder(hold, requireIntact(_, expectedFiles, reported)))
      Try(files.delete(base, root))
    }
    if (mayHaveChangedTarget) pending.confirm() else pending.withdraw()
  }

  /** Removes nothing but this write's own folder, which never has old files. It never throws. */
  def abort(): Unit = Try {
    HadoopWrites.unobserved(files.delete(base, root))
    if (!mayHaveChangedTarget) pending.withdraw()
  }

  def orAbort[T](body: => T): T =
    try body
    catch {
      case failure: Exception =>
        abort()
        throw failure
    }

  /** An object store's policy may allow only the target's own prefix, and Spark needs no more there. */
  private def mayUseParent: Boolean = HadoopWrites.unobserved {
    val parent = target.getParent
    val probe = below(parent, recorder.stagingPrefix + CommitLock.randomId())
    !SaveTarget.isObjectStore(target) || {
      try {
        files.write(parent, probe, Array.emptyByteArray)
        Try(files.delete(parent, probe))
        true
      } catch { case _: AccessDeniedException => false }
    }
  }

  /** Staging inside a new target makes its folder, which then counts only once it has more. */
  private def isTaken: Boolean =
    if (isNew && !isBeside) files.list(target).exists(!_.isHiddenFolder) else files.exists(target)

  /** A commit cannot move the folder that has its lock, so it replaces each entry of that. */
  private def movable(doomed: Path): Seq[Path] =
    if (doomed != base) Seq(doomed)
    else
      files
        .list(base)
        .filterNot(entry => entry.isHiddenFolder || CommitPlan.isMarker(entry.name))
        .map(entry => below(base, entry.name))

  /** Gives way to the commits above it, which in turn wait for those below them. */
  @tailrec private def acquire(): CommitLock#Hold = {
    def heldAbove = heldLocks(CommitLock.above(target, lock.path).map(lockAt))
    recorder.requireFresh()
    (heldAbove :+ lock).foreach(_.awaitFree())
    lock.tryAcquire() match {
      case Some(hold) if heldAbove.isEmpty => hold
      case other =>
        other.foreach(_.release())
        CommitLock.pause()
        acquire()
    }
  }

  private def commitUnder(hold: CommitLock#Hold, check: Path => Unit): Unit = {
    val plan =
      try {
        pending.beginCommit()
        Option.unless(isPreempted)(putInPlace(hold.folder, check))
      } catch {
        case failure: Exception =>
          val wasInterrupted = Thread.interrupted() // A sync would fail.
          val wasTaken = Try(!files.exists(hold.folder)).getOrElse(false)
          if (Try(hold.settle()).getOrElse(false)) mayHaveChangedTarget = false
          if (wasInterrupted) Thread.currentThread.interrupt()
          throw if (wasTaken && failure.isInstanceOf[IOException]) overtaken(failure) else failure
      }
    plan.foreach(_.finish())
    Try(hold.release()) // Otherwise the next write does it.
  }

  private def isPreempted: Boolean = ifExists match {
    case IfExists.Fail if isTaken =>
      throw new FileAlreadyExistsException(s"$target already exists: another write has made it")
    case IfExists.Skip => isTaken
    case _ => false
  }

  private def putInPlace(folder: Path, check: Path => Unit): CommitPlan = {
    val ready = below(folder, CommitPlan.NewFiles)
    files.move(base, output, ready)
    check(ready)
    val plan =
      new CommitPlanner(files, folder, target, replacesPartitions, awaitCommitsIn).plan(
        replaced.flatMap(movable)
      )
    plan.store(below(root, CommitPlan.PlanFile))
    mayHaveChangedTarget = true
    plan.carryOut()
    plan
  }

  private def requireIntact(prepared: Path, expectedFiles: Int, reported: Map[String, Long]) = {
    val found =
      if (expectedFiles == 0 && reported.isEmpty) Map.empty[String, Long]
      else files.lengthsIn(prepared)
    if (!files.exists(marker) || found.keys.count(isDataFile) < expectedFiles)
      throw removedMeanwhile
    for ((path, bytes) <- reported if isDataFile(path)) {
      val length = found.getOrElse(path, throw removedMeanwhile)
      if (length != bytes) {
        throw new IOException(
          s"nothing was saved to $target, because $path has $length bytes, and its task wrote " +
            s"$bytes. Run the write again."
        )
      }
    }
  }

  private def removedMeanwhile = new IOException(
    s"nothing was saved to $target, because files that had been prepared in $root were " +
      "removed meanwhile, perhaps by an overwrite. Run the write again."
  )

  private def overtaken(cause: Exception) =
    new IOException(s"nothing was saved to $target: another write has overtaken this one", cause)

  private def awaitCommitsIn(folder: Path, children: Seq[String]): Unit =
    heldLocks(CommitLock.in(files, folder, children).filter(_ != lock.path).map(lockAt))
      .foreach(_.awaitFree())

  private def lockAt(path: Path) = new CommitLock(files, path, root.getName, patience)
}

object StagingFolder {
  val Patience: FiniteDuration = CommitLock.Patience

  private val Marker = "begun"

  sealed trait IfExists

  object IfExists {
    case object Proceed extends IfExists
    case object Fail extends IfExists
    case object Skip extends IfExists
  }

  /** Readers skip the files whose names begin with a dot or an underscore. */
  def isDataFile(path: String): Boolean = !path.matches("(.*/)?[._][^/]*")

  /** For a task. A late attempt may have made the folder again, after its write had ended. */
  def removeIfEnded(fileSystem: FileSystem, root: Path): Unit = {
    val files = new CommitFiles(fileSystem)
    if (!files.exists(below(root, Marker))) files.delete(root.getParent, root)
  }

  /** Call it before asking whether a target exists: an interrupted commit may have moved it away. */
  def settleEarlierWrites(
      recorder: WriteRecorder,
      fileSystem: FileSystem,
      target: Path,
      patience: FiniteDuration = CommitLock.Patience
  ): Unit = {
    recorder.revokeEarlierTries(fileSystem, target)
    val files = new CommitFiles(fileSystem)
    val locks = CommitLock.above(target, CommitLock.inside(target)) :+ CommitLock.inside(target)
    HadoopWrites.unobserved {
      // One by one, since settling a commit may bring back a folder with another lock in it.
      for (path <- locks) {
        heldLocks(Seq(new CommitLock(files, path, recorder.stagingPrefix, patience)))
          .foreach(_.awaitFree())
      }
    }
  }

  /** Removes an earlier try's staging folder, and stops and settles any commit of that write. */
  def revoke(fileSystem: FileSystem, folder: Path, onCall: () => Unit = () => ()): Unit =
    HadoopWrites.unobserved {
      val (files, revoked) = (new CommitFiles(fileSystem, onCall), folder.suffix("-revoked"))
      val base = folder.getParent
      def discard(): Unit =
        if (hasReplacedFiles(files, revoked)) CommitLock.keep(files, revoked, base)
        else files.delete(base, revoked)
      discard()
      try
        if (files.hasAtomicRename(base)) files.move(base, folder, revoked)
        else files.delete(base, folder)
      catch { case _: IOException if !files.exists(folder) => () }
      discard()
      for (path <- CommitLock.in(files, base, Nil)) {
        val lock = new CommitLock(files, path, folder.getName, CommitLock.Patience)
        heldLocks(Seq(lock)).flatMap(_.holders).filter(_.startsWith(folder.getName)).foreach {
          lock.takeOver
        }
      }
    }

  /** Earlier releases moved old files into the staging folder, and did not record from where. */
  private def hasReplacedFiles(files: CommitFiles, folder: Path) =
    files.list(below(folder, "sealed")).exists(_.name.startsWith("replaced-"))

  /** A lock that we may not even look at belongs to no write of ours. */
  private def heldLocks(locks: Seq[CommitLock]): Seq[CommitLock] = locks.filter { lock =>
    try lock.holders.nonEmpty && !lock.isAnotherUsers
    catch {
      case _: java.nio.file.AccessDeniedException => false
      case _: org.apache.hadoop.security.AccessControlException => false
    }
  }
}
