package carpool.spark.load.source

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types.StructType

/**
 * Where a file lies. It is the same whichever folder or glob named the file.
 *
 * @param root the folder that has its outermost `key=value` folder, or else the one that it is in
 * @param folders those folders, such as `day=2026-03-01/region=north`; empty if there are none
 * @param below the file's path from the root down, with any plain folders inside them
 */
private[load] final case class FilePlace(root: Path, folders: String, below: String) {
  def isPlain: Boolean = folders.isEmpty
}

private[load] object FilePlace {

  /** @param columns those that come from the folders. If there are none, all such folders count. */
  def of(file: Path, columns: StructType): FilePlace = {
    val (plain, rest) = lineageOf(file.getParent).span(!isKeyed(_))
    val run = rest.takeWhile(isKeyed)
    val keyed = if (columns.isEmpty) run else run.take(columns.size)
    def pathOf(innermostFirst: Seq[Path]) = innermostFirst.reverse.map(_.getName).mkString("/")
    keyed.lastOption.fold(FilePlace(file.getParent, "", file.getName))(it =>
      FilePlace(it.getParent, pathOf(keyed), pathOf(Seq(file) ++ plain ++ keyed))
    )
  }

  /** The path itself, and then each folder above it. */
  def lineageOf(path: Path): Seq[Path] =
    Iterator.iterate(path)(_.getParent).takeWhile(_ != null).toSeq

  def isKeyed(folder: Path): Boolean = folder.getName.contains("=")
}
