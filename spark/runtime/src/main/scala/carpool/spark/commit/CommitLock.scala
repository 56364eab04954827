package carpool.spark.commit

import java.io.{FileNotFoundException, IOException}
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.AccessDeniedException
import java.util.UUID
import java.util.concurrent.{CountDownLatch, TimeUnit}

import scala.collection.mutable
import scala.concurrent.duration._
import scala.util.{Random, Try}

import carpool.link.{Digest, Threads}
import carpool.spark.commit.CommitFiles.{below, HiddenPrefix}
import org.apache.hadoop.fs.Path
import org.apache.hadoop.security.AccessControlException

/**
 * Makes the commits to one path take turns. The lock is a hidden folder, and a commit holds it while
 * the only subfolder is its own. See journal/saving-to-paths.md.
 *
 * A commit changes its target only by renames into that subfolder or out of it. So whoever renames
 * the subfolder stops the commit for good, wherever it was paused, and can then settle it by its
 * [[CommitPlan]]. A wrong suspicion fails a write, but harms no file.
 *
 * An object store cannot rename the subfolder in one step, so there a commit is settled where it lies.
 *
 * @param owner begins the name of each subfolder that this object makes
 * @param patience for how long a holder may show no sign of life
 */
private[spark] final class CommitLock(
    files: CommitFiles,
    val path: Path,
    owner: String,
    patience: FiniteDuration
) {
  import CommitLock._

  private val base = path.getParent

  /** A symbolic link is neither a lock nor a holder: settling it would empty the folder behind it. */
  def holders: Seq[String] = {
    val folders = files.list(path).filterNot(_.isFile).map(_.name)
    folders.filterNot(name => files.isLink(path) || files.isLink(below(path, name)))
  }

  /** Of two that try at once, at least one sees the other and gives way. */
  def tryAcquire(): Option[Hold] = {
    if (files.isLink(path))
      throw new IOException(s"Carpool did not make the link $path. Remove it.")
    val hold = newHold()
    // The last holder may remove the lock's folder at this very moment.
    Try(files.makeFolder(hold.folder)).getOrElse(files.makeFolder(hold.folder))
    val isOurs = holders == Seq(hold.folder.getName)
    if (!isOurs) hold.release()
    Option.when(isOurs)(hold)
  }

  /** Waits for a holder that is alive, and settles the commit of one that is not. */
  def awaitFree(): Unit = {
    val limit = MaxWait.fromNow
    val suspectedAt = mutable.Map.empty[(String, Long), Deadline]
    Iterator.continually(holders).takeWhile(_.nonEmpty).foreach { all =>
      if (limit.isOverdue()) throw new IOException(s"another write has held $path for $MaxWait")
      def isSilent(holder: String) =
        !suspectedAt.getOrElseUpdate((holder, lastBeat(holder)), patience.fromNow).hasTimeLeft()
      all.find(isSilent).fold(pause())(takeOver)
    }
  }

  /** Stops that holder's commit and settles it, unless it has ended or someone else does so. */
  def takeOver(holder: String): Unit = {
    val (hold, theirs) = (newHold(), below(path, holder))
    // We would follow that user's plan with our rights.
    if (isAnotherUsers || files.isAnotherUsers(base, theirs)) {
      throw new IOException(s"$theirs belongs to another user, who must save again or remove it")
    }
    def take() =
      try { files.move(base, theirs, hold.folder); true }
      catch { case _: IOException if !files.exists(theirs) => false }
    if (!files.hasAtomicRename(base)) {
      val inPlace = new Hold(holder)
      inPlace.showingLife(inPlace.settle())
      files.delete(base, beatOf(holder))
      files.deleteIfEmpty(path)
    } else if (take()) {
      files.delete(base, beatOf(holder))
      hold.showingLife(hold.settle())
    }
  }

  /** In a folder such as /tmp, anyone could plant a plan that moves our files. */
  def isAnotherUsers: Boolean = files.isAnotherUsersInACommonFolder(path)

  private def newHold() = new Hold(s"$owner.${randomId()}")

  private def beatOf(holder: String) = below(path, s"$holder.alive")

  private def lastBeat(holder: String): Long =
    try files.fs.getFileStatus(beatOf(holder)).getModificationTime
    catch { case _: FileNotFoundException => 0 }

  final class Hold private[CommitLock] (name: String) {

    /** It is made once. Nothing may make it again after it has been taken. */
    val folder: Path = below(path, name)

    def showingLife[T](body: => T): T = {
      val (ended, beat) = (new CountDownLatch(1), beatOf(folder.getName))
      def keepBeating(): Unit = HadoopWrites.unobserved {
        var hasBeaten = false
        while (!ended.await(BeatMillis, TimeUnit.MILLISECONDS)) {
          hasBeaten = true
          Try(if (files.exists(folder)) files.write(base, beat, Array.emptyByteArray))
        }
        if (hasBeaten) Try { files.delete(base, beat); files.deleteIfEmpty(path) }
      }
      val beating = Threads.start("commit-heartbeat", () => keepBeating())
      try body
      finally {
        ended.countDown()
        Try(beating.join(BeatMillis))
      }
    }

    /**
     * Finishes or undoes the commit in this folder, and gives up the lock.
     *
     * @return whether it has undone a commit that had begun
     */
    def settle(): Boolean = {
      val (happened, unfinished) = CommitPlan.read(files, folder).partition(_.hasHappened)
      happened.foreach(_.finish())
      if (unfinished.forall(_.undo(copyTime = patience / 2))) release() else setAside()
      unfinished.nonEmpty
    }

    /** Deletes what is in the folder. The plan goes first, since it would misread the rest. */
    def release(): Unit = {
      files.delete(base, below(folder, CommitPlan.PlanFile))
      files.syncFolder(folder)
      try files.delete(base, folder)
      catch {
        // An old file may be another user's, or open on NFS. It must not keep the lock for ever.
        case e: IOException =>
          val left = below(base, s"${HiddenPrefix}replaced-${randomId()}")
          files.move(base, folder, left)
          System.err.println(s"Some files that a save has replaced are left in $left: $e")
      }
      files.deleteIfEmpty(path)
    }

    private def setAside(): Unit = {
      keep(files, folder, base)
      files.deleteIfEmpty(path)
    }
  }
}

private[spark] object CommitLock {
  val Name = s"${HiddenPrefix}commit"
  val Patience: FiniteDuration = 20.seconds

  private val BeatMillis = 2000L
  private val MaxWait = 1.hour

  /** For a commit that stages its files in the target, whose parent it may not be able to write. */
  def inside(target: Path): Path = below(target, Name)

  /** For a commit that may make or replace the target itself. */
  def beside(target: Path): Path =
    below(target.getParent, s"$Name-${Digest.of(target.getName.getBytes(UTF_8)).hex.take(16)}")

  /** The locks to which a commit under `lock` gives way: those of all that could move its folder. */
  def above(target: Path, lock: Path): Seq[Path] = {
    val folders = Iterator.iterate(target)(_.getParent).takeWhile(_ != null).toSeq.reverse
    folders
      .flatMap(folder => Option.unless(folder.isRoot)(beside(folder)) ++ Seq(inside(folder)))
      .takeWhile(_ != lock)
  }

  /**
   * The locks that lie directly in a folder. If we may not list it, those that could be there for
   * the folder itself and for the `children` with these names.
   */
  def in(files: CommitFiles, folder: Path, children: Seq[String]): Seq[Path] =
    try files.list(folder).map(_.name).filter(_.startsWith(Name)).map(below(folder, _))
    catch {
      case _: AccessDeniedException | _: AccessControlException =>
        inside(folder) +: children.map(name => beside(below(folder, name)))
    }

  /** Puts a folder that may have the last copy of some files where Carpool leaves it alone. */
  def keep(files: CommitFiles, folder: Path, within: Path): Unit = {
    val kept = below(within, s"${HiddenPrefix}kept-${randomId()}")
    files.move(within, folder, kept)
    System.err.println(
      "An interrupted overwrite had moved some old files aside, and they cannot be put back. " +
        s"They are in $kept. Delete it once you have looked."
    )
  }

  def randomId(): String = UUID.randomUUID.toString.take(8)

  /** For a random time, so that two that wait do not keep meeting. */
  def pause(): Unit = Thread.sleep(10 + Random.nextInt(90))
}
