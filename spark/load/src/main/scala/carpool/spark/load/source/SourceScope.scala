package carpool.spark.load.source

import org.apache.hadoop.fs.{GlobPattern, Path}

/** The file, folder or glob that the user named. Unlike a listing, it also covers deleted files. */
private[load] final case class SourceScope(path: Path, isGlob: Boolean, isFile: Boolean) {
  private lazy val pattern = new GlobPattern(path.toString)

  /** Whether a load would take this file or folder, if it were there. */
  def covers(other: Path): Boolean = FilePlace.lineageOf(other).exists { it =>
    if (isGlob) pattern.matches(it.toString) else it == path
  }

  /** The names in the path that come after this root, such as `day=2026-03-01`. */
  def namesBelow(root: Path): Seq[String] =
    FilePlace.lineageOf(path).takeWhile(_.depth > root.depth).map(_.getName).reverse
}
