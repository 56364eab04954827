package carpool.spark.load

import carpool.coding.Cut
import carpool.metadata.catalog.PartitionFolder
import carpool.spark.plan.FolderPaths

/**
 * Ends chunks where partitions end, so that a partition can be replaced or dropped without a change
 * to the chunks of any other.
 */
private[load] object PartitionCuts {

  /** Each end costs a chunk. A load may gain this many, or else as many as it has. */
  private val MinAllowedEnds = 64

  /** With more folders than that, it goes by the folders above them, or leaves the cuts as they are. */
  def align(cuts: Seq[Cut], folders: Seq[PartitionFolder]): Seq[Cut] = {
    val depth = folders.headOption.fold(0)(it => FolderPaths.columns(it.path).size)
    val ends = (depth to 1 by -1).iterator
      .map(endRows(folders.toIndexedSeq, _))
      .find(_.size <= cuts.size.max(MinAllowedEnds))
      .getOrElse(Vector.empty)
    endingAt(cuts, ends)
  }

  /**
   * Ends a chunk between any two groups. Within a group, small folders share chunks if there are many.
   *
   * @param groups of each of the folders
   */
  def alignGroups(cuts: Seq[Cut], folders: Seq[PartitionFolder], groups: Seq[String]): Seq[Cut] = {
    val starts = folders.toIndexedSeq.scanLeft(0L)(_ + _.rows)
    val allowed = cuts.size.max(MinAllowedEnds)
    val minRows = if (folders.size <= allowed) 1L else (starts.last / allowed).max(1)
    val ends = folders.indices.drop(1).foldLeft(Vector(0L)) { (ends, i) =>
      val rows = starts(i) - ends.last
      if (rows >= minRows || rows > 0 && groups(i) != groups(i - 1)) ends :+ starts(i) else ends
    }
    endingAt(cuts, ends)
  }

  private def endingAt(cuts: Seq[Cut], ends: IndexedSeq[Long]): Seq[Cut] =
    cuts.zip(cuts.scanLeft(0L)(_ + _.rows)).flatMap { case (cut, start) =>
      val end = start + cut.rows
      val inside =
        ends.slice(ends.search(start + 1).insertionPoint, ends.search(end).insertionPoint)
      (start +: inside).zip(inside :+ end).map { case (from, until) =>
        new Cut(until - from, cut.holders)
      }
    }

  private def endRows(folders: IndexedSeq[PartitionFolder], levels: Int): IndexedSeq[Long] = {
    val paths = folders.map(folder => FolderPaths.prefix(folder.path, levels))
    val starts = folders.scanLeft(0L)(_ + _.rows)
    paths.indices.drop(1).filter(i => paths(i) != paths(i - 1)).map(starts)
  }
}
