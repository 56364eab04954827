package carpool.spark.load.format

import java.util.Locale

import carpool.spark.hadoop.ReadErrors
import org.apache.hadoop.fs.Path

/** Quantities as people read them. */
private[load] object Units {
  def bytes(count: Long): String =
    Seq("TB" -> 1e12, "GB" -> 1e9, "MB" -> 1e6, "kB" -> 1e3)
      .collectFirst {
        case (unit, size) if count >= size => "%.1f %s".formatLocal(Locale.ROOT, count / size, unit)
      }
      .getOrElse(s"$count B")

  def counted(count: Long, noun: String): String =
    "%,d %s%s".formatLocal(Locale.ROOT, count, noun, if (count == 1) "" else "s")

  /** The first few, and how many more there are. */
  def listed(items: Seq[String]): String = {
    val (first, rest) = items.splitAt(MaxListed)
    first.mkString(", ") + (if (rest.isEmpty) "" else s" and ${rest.size} more")
  }

  def listedPaths(paths: Seq[Path]): String =
    listed(paths.map(path => ReadErrors.shown(path.toString)).distinct.sorted)

  private val MaxListed = 3
}
