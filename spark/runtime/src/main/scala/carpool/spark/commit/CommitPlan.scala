package carpool.spark.commit

import java.io.IOException
import java.util.UUID

import scala.concurrent.duration.FiniteDuration

import carpool.metadata.common.Json
import carpool.spark.commit.CommitFiles.below
import carpool.spark.commit.CommitPlan._
import org.apache.hadoop.fs.Path

/**
 * The renames of one commit. They are stored before the first is made, so that anyone can settle a
 * commit that was interrupted. One end of each rename is in the commit's own folder, and that end
 * tells whether it was made.
 *
 * The write has happened once the last of `moves` is made. Until then it is undone. The first moves
 * take any `_SUCCESS` away, and it returns only when the target is whole again.
 *
 * @param folder the commit's own, in a [[CommitLock]]
 * @param markerMoves put `_SUCCESS` in place afterwards
 */
private[spark] final class CommitPlan(
    files: CommitFiles,
    folder: Path,
    moves: Seq[Move],
    markerMoves: Seq[Move]
) {
  private val base = folder.getParent.getParent
  private val (oldMarkers, dataMoves) =
    moves.partition(it => !it.isAddition && isMarker(it.visible))
  private lazy val isAtomic = files.hasAtomicRename(base)

  /** Without atomic renames, this file records that the commit is being undone and must not go on. */
  private val undoFlag = below(folder, "undoing")

  /** @param draft where to write it first. Writing it in place could make the folder again. */
  def store(draft: Path): Unit = {
    files.write(base, draft, json)
    files.syncTree(draft)
    rename(draft, below(folder, PlanFile))
    files.syncUpwards(folder)
  }

  /** A symbolic link through which one of the renames would have to go. */
  def linkOnTheWay: Option[Path] = (moves ++ markerMoves).iterator
    .flatMap(move => Seq(visible(move), held(move)))
    .distinctBy(_.getParent)
    .flatMap(files.linkBetween(base, _))
    .nextOption()

  /** If this returns, the write has happened. */
  def carryOut(): Unit =
    for (move <- moves) {
      try make(move)
      finally if (!isAtomic) requireNotTakenOver()
    }

  def hasHappened: Boolean =
    if (isAtomic) moves.lastOption.forall(isMade)
    else dataMoves.lastOption.forall(move => !files.exists(source(move))) && !files.exists(undoFlag)

  /** For a write that has happened. */
  def finish(): Unit = {
    sync()
    placeMarkers(markerMoves ++ oldMarkers.filter(_.held.startsWith(LiftedMarker)).reverse)
  }

  /**
   * Returns false if some old files could not go back, because another tool has written to their
   * place since. Nothing that such a tool wrote is removed.
   *
   * @param copyTime how long an object store may go on with a copy after its client has died
   */
  def undo(copyTime: FiniteDuration): Boolean = {
    val isRestored =
      if (isAtomic) undoRenames()
      else {
        files.write(base, undoFlag, Array.emptyByteArray)
        Thread.sleep(copyTime.toMillis)
        new FileByFileUndo(files, folder, dataMoves).run()
      }
    if (isRestored) placeMarkers(oldMarkers.reverse)
    isRestored
  }

  private def json: Array[Byte] = {
    def rows(some: Seq[Move]) = some.map(m => (Seq(m.held, m.visible) ++ m.contents).toArray)
    Json.MAPPER.writeValueAsBytes(Array(moves, markerMoves).map(rows(_).toArray))
  }

  /**
   * An object store cannot stop a commit that was taken for dead, so the commit stops itself. If it
   * has moved old files since its plan was settled, it stores the plan again, so that they go back.
   */
  private def requireNotTakenOver(): Unit =
    if (files.exists(undoFlag) || !files.exists(below(folder, PlanFile))) {
      if (moves.exists(move => !move.isAddition && isMade(move))) {
        files.write(base, undoFlag, Array.emptyByteArray)
        files.write(base, below(folder, PlanFile), json)
      }
      throw new IOException(s"another process has undone the commit in $folder")
    }

  /** A marker that someone else has put there stays. Whoever takes the commit over does the rest. */
  private def placeMarkers(markers: Seq[Move]): Unit = {
    def isPending(move: Move) = files.exists(held(move)) && !files.exists(visible(move)) &&
      files.exists(visible(move).getParent)
    for (move <- markers if isPending(move)) {
      try rename(held(move), visible(move))
      catch { case _: IOException if !isPending(move) => () }
    }
    markers.map(visible(_).getParent).distinct.foreach(files.syncFolder)
  }

  private def undoRenames(): Boolean = {
    for (move <- dataMoves.reverse if isMade(move)) {
      if (!move.isAddition) {
        if (isVacant(visible(move)) && files.exists(visible(move).getParent)) putInPlace(move)
      } else if (files.exists(visible(move))) takeBack(move)
    }
    sync()
    !dataMoves.exists(move => !move.isAddition && isMade(move))
  }

  private def takeBack(move: Move): Unit = {
    val (ours, others) = files.filesIn(visible(move)).toSeq.partition(move.contents.toSet)
    if (others.isEmpty) rename(visible(move), held(move))
    // Another tool has added to the folder. If that replaced an old one, it stays as it is.
    else if (moves.count(_.visible == move.visible) == 1) {
      ours.map(below(visible(move), _)).foreach(discard)
      ours.map(below(visible(move), _).getParent).distinct.foreach(files.syncFolder)
    }
  }

  private def discard(path: Path): Unit =
    rename(path, below(folder, s"discarded-${UUID.randomUUID}"))

  private def rename(from: Path, to: Path): Unit = files.move(base, from, to)

  private def held(move: Move) = below(folder, move.held)
  private def visible(move: Move) = below(base, move.visible)
  private def source(move: Move) = if (move.isAddition) held(move) else visible(move)
  private def isMade(move: Move) = files.exists(held(move)) != move.isAddition

  private def make(move: Move): Unit =
    if (move.isAddition) putInPlace(move) else rename(visible(move), held(move))

  /** Another write's tasks make their staging folder again, and with it the folders above it. */
  private def isVacant(path: Path) =
    !files.exists(path) || files.isFolder(path) && files.filesIn(path).isEmpty

  private def putInPlace(move: Move, tries: Int = 5): Unit =
    try rename(held(move), visible(move))
    catch {
      case _: IOException if tries > 1 && files.exists(visible(move)) && isVacant(visible(move)) =>
        discard(visible(move))
        putInPlace(move, tries - 1)
    }

  private def sync(): Unit = moves
    .flatMap(move => Seq(visible(move).getParent, held(move).getParent))
    .distinct
    .foreach(files.syncFolder)
}

private[spark] object CommitPlan {

  /** Where the new files are in a commit's folder. */
  val NewFiles = "new"

  val PlanFile = "plan.json"

  /** The files that say that a folder is complete, in the order in which they are taken away. */
  val Markers: Seq[String] = Seq("_SUCCESS", "._SUCCESS.crc")

  /** Begins the held name of an old marker that returns after the write, which has none of its own. */
  val LiftedMarker = "marker"

  def isMarker(path: String): Boolean = Markers.contains(path.substring(path.lastIndexOf('/') + 1))

  /**
   * A rename that adds new files to the target, or one that takes old files out of it. The second
   * stands for a delete, which could be neither undone nor fenced.
   *
   * @param held relative to the commit's folder
   * @param visible relative to the folder that holds the lock
   * @param contents the files in a folder that is added or, without atomic renames, removed
   */
  final case class Move(held: String, visible: String, contents: Seq[String] = Nil) {
    def isAddition: Boolean = held.startsWith(NewFiles)
  }

  /** None if the commit has made no rename, or has been settled. */
  def read(files: CommitFiles, folder: Path): Option[CommitPlan] =
    Option.when(files.exists(below(folder, PlanFile))) {
      val stored = files.read(below(folder, PlanFile))
      val lists = Json.MAPPER
        .readValue(stored, classOf[Array[Array[Array[String]]]])
        .map(_.toSeq.map(row => Move(row(0), row(1), row.toSeq.drop(2))))
      // Whoever may write in a folder could plant a plan there that names our other files.
      val names = lists.flatten.flatMap(move => Seq(move.held, move.visible) ++ move.contents)
      for (name <- names.find(name => name.startsWith("/") || name.split('/').contains(".."))) {
        throw new IOException(s"Carpool did not make $folder, since it names '$name'. Remove it.")
      }
      val plan = new CommitPlan(files, folder, lists(0), lists(1))
      for (link <- plan.linkOnTheWay) {
        throw new IOException(
          s"Carpool did not make $folder, or not while $link was a symbolic link. Remove either."
        )
      }
      plan
    }
}
