package carpool.spark.load

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types.StructType

/**
 * Where a file in `key=value` folders lies. It is the same whichever folder or glob named the file.
 *
 * @param root the folder that has the outermost of them
 * @param folders those folders, such as `day=2026-03-01/region=north`
 * @param below the file's path from the root down, with any plain folders inside them
 */
private final case class FilePlace(root: Path, folders: String, below: String)

private object FilePlace {

  /** @param columns those that come from the folders. If there are none, all such folders count. */
  def of(file: Path, columns: StructType): Option[FilePlace] = {
    val above = Iterator.iterate(file.getParent)(_.getParent).takeWhile(_ != null).toSeq
    val (plain, rest) = above.span(!isKeyed(_))
    val run = rest.takeWhile(isKeyed)
    val keyed = if (columns.isEmpty) run else run.take(columns.size)
    def pathOf(innermostFirst: Seq[Path]) = innermostFirst.reverse.map(_.getName).mkString("/")
    keyed.lastOption.map(it =>
      FilePlace(it.getParent, pathOf(keyed), pathOf(Seq(file) ++ plain ++ keyed))
    )
  }

  def isKeyed(folder: Path): Boolean = folder.getName.contains("=")
}
