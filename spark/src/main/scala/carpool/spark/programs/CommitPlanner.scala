package carpool.spark.programs

import java.io.IOException

import scala.collection.mutable

import carpool.spark.programs.CommitFiles.below
import carpool.spark.programs.CommitPlan.{Move, NewFiles}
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
  private val (moves, markerMoves) = (mutable.Buffer.empty[Move], mutable.Buffer.empty[Move])
  private val removed = mutable.Set.empty[Path]

  def plan(replaced: Seq[Path]): CommitPlan = {
    for (path <- replaced.distinct) {
      val parents = Iterator.iterate(path)(_.getParent).takeWhile(_ != null).toSeq.reverse
      for (parent <- parents if parent.depth >= target.depth)
        awaitCommitsIn(parent, parents.lift(parent.depth + 1).map(_.getName).toSeq)
      if (!parents.exists(removed) && files.exists(path)) remove(path, moves)
    }
    if (removed(target) || !files.exists(target)) add(NewFiles, target, moves)
    else merge(NewFiles, target)
    val plan = new CommitPlan(files, folder, moves.toSeq, markerMoves.toSeq)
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
    for (entry <- entries) {
      val (source, destination) = (s"$from/${entry.name}", below(to, entry.name))
      val list = if (to == target && CommitPlanner.Markers(entry.name)) markerMoves else moves
      def isPartition = files.list(below(folder, source)).exists(_.isFile)
      if (removed(destination) || !files.exists(destination)) add(source, destination, list)
      else if (entry.isFile || replacesPartitions && isPartition) {
        remove(destination, list)
        add(source, destination, list)
      } else merge(source, destination)
    }
  }

  private def add(source: String, destination: Path, list: mutable.Buffer[Move]): Unit =
    list += Move(source, relative(destination), files.filesIn(below(folder, source)).toSeq)

  private def remove(path: Path, list: mutable.Buffer[Move]): Unit = {
    removed += path
    list += Move(s"old-${removed.size}", relative(path))
  }

  private def relative(path: Path): String = {
    val (prefix, whole) = (base.toUri.getPath.stripSuffix("/") + "/", path.toUri.getPath)
    require(whole.startsWith(prefix), s"$path is not in $base")
    whole.stripPrefix(prefix)
  }
}

private object CommitPlanner {

  /** They say that an output is complete, so they come last. */
  private val Markers = Set("_SUCCESS", "._SUCCESS.crc")
}
