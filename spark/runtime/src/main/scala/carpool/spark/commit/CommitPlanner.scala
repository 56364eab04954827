package carpool.spark.commit

import java.io.IOException

import scala.collection.mutable

import carpool.spark.commit.CommitFiles.below
import carpool.spark.commit.CommitPlan.{isMarker, LiftedMarker, Markers, Move, NewFiles}
import org.apache.hadoop.fs.Path

/**
 * Works out the renames that put one write's files into its target. Use it once, under the lock.
 *
 * @param folder the commit's own, which has the new files
 * @param awaitCommitsIn returns once no other commit has a lock in that folder. It is told the names
 *   in the folder that this write changes.
 */
private final class CommitPlanner(
    files: CommitFiles,
    folder: Path,
    target: Path,
    replacesPartitions: Boolean,
    awaitCommitsIn: (Path, Seq[String]) => Unit
) {
  private val base = folder.getParent.getParent
  private val isAtomic = files.hasAtomicRename(base)
  private val oldMarkers, moves, newMarkers = mutable.Buffer.empty[Move]
  private val removed = mutable.Set.empty[Path]

  def plan(replaced: Seq[Path]): CommitPlan = {
    for (path <- replaced.distinct) {
      val parents = Iterator.iterate(path)(_.getParent).takeWhile(_ != null).toSeq.reverse
      for (parent <- parents if parent.depth >= target.depth)
        awaitCommitsIn(parent, parents.lift(parent.depth + 1).map(_.getName).toSeq)
      if (!parents.exists(removed) && files.exists(path)) remove(path)
    }
    if (removed(target) || !files.exists(target)) addWholeTarget()
    else merge(NewFiles, target)
    val plan = new CommitPlan(files, folder, (oldMarkers ++ moves).toSeq, newMarkers.toSeq)
    for (link <- plan.linkOnTheWay) {
      throw new IOException(
        s"nothing was saved to $target, because $link is a symbolic link, and a save changes no " +
          "files outside its folder. Save to the folder that it leads to."
      )
    }
    plan
  }

  private def merge(from: String, to: Path): Unit = {
    if (!files.isFolder(to)) throw new IOException(s"$to is a file, and the write needs a folder")
    val entries = files.list(below(folder, from))
    awaitCommitsIn(to, entries.filterNot(_.isFile).map(_.name))
    val (markers, data) = entries.partition(entry => isMarker(entry.name))
    for (marker <- Markers.map(below(to, _)) if files.exists(marker)) {
      if (!files.isAnotherUsersInACommonFolder(marker))
        oldMarkers += removal(marker, if (markers.isEmpty) LiftedMarker else "old")
    }
    newMarkers ++= markers.map(it => Move(s"$from/${it.name}", relative(below(to, it.name))))
    for (entry <- data) {
      val (source, destination) = (s"$from/${entry.name}", below(to, entry.name))
      def isPartition = files.list(below(folder, source)).exists(_.isFile)
      if (removed(destination) || !files.exists(destination)) add(source, destination)
      else if (entry.isFile || replacesPartitions && isPartition) {
        remove(destination)
        add(source, destination)
      } else merge(source, destination)
    }
  }

  /** Unless the folder appears in one step, its marker must not be copied along with it. */
  private def addWholeTarget(): Unit = {
    for (name <- Markers if !isAtomic && files.exists(below(folder, s"$NewFiles/$name"))) {
      val move = Move(s"$NewFiles-$name", relative(below(target, name)))
      files.move(base, below(folder, s"$NewFiles/$name"), below(folder, move.held))
      newMarkers += move
    }
    add(NewFiles, target)
  }

  private def add(source: String, destination: Path): Unit =
    moves += Move(source, relative(destination), files.filesIn(below(folder, source)).toSeq)

  private def remove(path: Path): Unit = {
    val (markers, data) = (if (isAtomic) Nil else files.filesIn(path).toSeq).partition(isMarker)
    oldMarkers ++= markers.map(below(path, _)).filterNot(removed).map(removal(_, "old"))
    moves += removal(path, "old").copy(contents = data)
  }

  private def removal(path: Path, prefix: String): Move = {
    removed += path
    Move(s"$prefix-${oldMarkers.size + moves.size + 1}", relative(path))
  }

  private def relative(path: Path): String = {
    val (prefix, whole) = (base.toUri.getPath.stripSuffix("/") + "/", path.toUri.getPath)
    require(whole.startsWith(prefix), s"$path is not in $base")
    whole.stripPrefix(prefix)
  }
}
