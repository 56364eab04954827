package carpool.spark.load.format

import org.apache.hadoop.fs.Path

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Judges the spaces in a header such as `id, city`, which Spark keeps. They are never part of a name.
 * They are no part of the values either if every value has them just where its heading has.
 *
 * @param headers each file with its headings
 * @param chosen the options so far. A side for which they have one is left to Spark.
 */
private[load] final class CsvPadding(
    headers: Seq[(Path, Seq[String])],
    chosen: Map[String, String]
) {
  import CsvPadding._

  private val sides = Sides.filter { side =>
    !chosen.contains(side.key) && headers.exists(_._2.exists(side.padsHeading))
  }

  def names(header: Seq[String]): Seq[String] =
    header.map(heading => sides.foldLeft(heading)((name, side) => side.strip(name)))

  def judge(values: CsvValues, separator: String): Verdict = {
    val byFile = headers.toMap
    val seen = sides.map { side =>
      val slices = values.bySlice { (slice, records) =>
        val isPadded = byFile.getOrElse(slice.toPath, Nil).map(side.padsHeading).toArray
        var (followsHeadings, hasSpaces) = (true, false)
        for (fields <- records; i <- isPadded.indices if fields(i) != null && fields(i).nonEmpty) {
          hasSpaces ||= side.pads(fields(i))
          // A value that had to be quoted may have its quote right after the separator.
          followsHeadings &&= side.pads(fields(i)) == isPadded(i) ||
            isPadded(i) && fields(i).contains(separator)
        }
        (followsHeadings, hasSpaces)
      }
      (side, slices.forall(_._1), slices.exists(_._2))
    }
    val doubts = for {
      (side, false, true) <- seen
      (file, header) <- headers
      heading <- header.find(side.padsHeading)
    } yield s"${CsvSource.shown(file)} has spaces around its heading '${ReadErrors.brief(heading)}' " +
      s"and around some values; give --option ${side.option}=true to remove them from all " +
      "headings and values, or =false to keep them"
    Verdict(seen.collect { case (side, true, _) => side.key -> "true" }.toMap, doubts.headOption)
  }
}

private[load] object CsvPadding {

  /** @param options those by which Spark removes the spaces that are only layout */
  final case class Verdict(options: Map[String, String], doubt: Option[String]) {
    def requireNoDoubt(): Unit = doubt.foreach(it => throw new UserError(it))
  }

  private final case class Side(option: String, strip: String => String) {
    val key: String = Columns.lower(option)

    def pads(text: String): Boolean = strip(text).length < text.length

    def padsHeading(heading: String): Boolean = pads(heading) && !heading.isBlank
  }

  private val Sides = Seq(
    Side("ignoreLeadingWhiteSpace", _.stripLeading),
    Side("ignoreTrailingWhiteSpace", _.stripTrailing)
  )
}
