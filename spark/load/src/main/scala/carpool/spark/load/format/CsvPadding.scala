package carpool.spark.load.format

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types.StringType

import carpool.metadata.catalog.FileConventions
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Judges the spaces in a header such as `id, city`, which Spark keeps. They are no part of a name.
 * They are no part of the values either if every value has just those that its heading has. But an
 * append does as the table's earlier loads did, and a first load with `--schema` keeps them.
 *
 * @param firsts each file with its first record
 * @param chosen the options so far. A side for which they have one is left to Spark.
 */
private[load] final class CsvPadding(
    firsts: Seq[(Path, Seq[String])],
    hasHeader: Boolean,
    chosen: Map[String, String],
    wanted: Wanted
) {
  import CsvPadding._

  private val padded = Sides.filter(side => firsts.exists(_._2.exists(side.padsHeading)))
  private val hasPaddedNames = wanted.table.exists(_.names.exists(it => it != it.strip))

  private def earlier(side: Side) = wanted.earlierOptions.valuesOf(side.key, Unknown)

  /** Whether the table's values have lost the spaces on that side: its latest word on them. */
  private def precedent(side: Side): Option[Boolean] =
    earlier(side).flatMap(_.toBooleanOption).lastOption

  private val judged = padded.filter { side =>
    hasHeader && !hasPaddedNames && !chosen.contains(side.key) &&
    precedent(side).getOrElse(!wanted.isChosen)
  }

  def names(header: Seq[String]): Seq[String] = {
    val sides = if (wanted.table.isEmpty) judged else if (hasPaddedNames) Nil else padded
    header.map(heading => sides.foldLeft(heading)((name, side) => side.strip(name)))
  }

  def notedIn(conventions: FileConventions): FileConventions =
    Sides.foldLeft(conventions) { (all, side) =>
      val isRemoved = chosen.get(side.key).exists(_.toBoolean)
      val own = Option.when(isRemoved || padded.contains(side))(isRemoved.toString)
      wanted.earlierOptions.noting(side.key, earlier(side) ++ own, all)
    }

  def judge(values: CsvValues, separator: String): Verdict = {
    val byFile = firsts.toMap
    val seen = judged.map { side =>
      val slices = values.bySlice { (slice, records) =>
        val headings = byFile.getOrElse(slice.toPath, Nil).toArray
        var (followsHeadings, hasSpaces) = (true, false)
        for (fields <- records; i <- headings.indices if fields(i) != null && fields(i).nonEmpty) {
          hasSpaces ||= side.pads(fields(i))
          followsHeadings &&= side.isLaidOutLike(headings(i), fields(i), separator)
        }
        (followsHeadings, hasSpaces)
      }
      (side, slices.forall(_._1), slices.exists(_._2))
    }
    def mayHaveBeenKept(side: Side) = precedent(side).isEmpty && earlier(side).contains(Unknown) &&
      wanted.table.exists(_.exists(_.dataType == StringType))
    val doubts = for {
      (side, followsHeadings, true) <- seen if !followsHeadings || mayHaveBeenKept(side)
      (file, header) <- firsts
      heading <- header.find(side.padsHeading)
      values =
        if (followsHeadings) "its values, and the table's earlier rows may have kept such spaces"
        else "some values, but not the same around all"
    } yield side -> (s"${CsvSource.shown(file)} has spaces around its heading " +
      s"'${ReadErrors.brief(heading)}' and around $values; give --option ${side.option}=true to " +
      "remove them from all headings and values, or =false to keep them")
    val layout = seen.collect { case (side, true, _) => side }.diff(doubts.map(_._1))
    Verdict(layout.map(_.key -> "true").toMap, doubts.headOption.map(_._2))
  }
}

private[load] object CsvPadding {

  /** @param options those by which Spark removes the spaces that are only layout */
  final case class Verdict(options: Map[String, String], doubt: Option[String]) {
    def requireNoDoubt(): Unit = doubt.foreach(it => throw new UserError(it))
  }

  /** A load by a release that did not note whether its files had such spaces. */
  private val Unknown = "unknown"

  private val Number = """[-+]?[\d.,]+""".r

  /** @param fillsColumns whether text is filled up to its column's width on this side */
  private final case class Side(option: String, strip: String => String, fillsColumns: Boolean) {
    val key: String = Columns.lower(option)

    def pads(text: String): Boolean = strip(text).length < text.length

    def padsHeading(heading: String): Boolean = pads(heading) && !heading.isBlank

    /** Whether the value has no spaces of its own on this side, beside those of the layout. */
    def isLaidOutLike(heading: String, value: String, separator: String): Boolean =
      if (!padsHeading(heading)) !pads(value)
      // A value that had to be quoted may have its quote right after the separator.
      else if (!pads(value)) value.contains(separator)
      else
        widthOfPad(value) == widthOfPad(heading) || value.isBlank || Number.matches(value.strip) ||
        fillsColumns && value.length == heading.length

    private def widthOfPad(text: String) = text.length - strip(text).length
  }

  private val Sides = Seq(
    Side("ignoreLeadingWhiteSpace", _.stripLeading, fillsColumns = false),
    Side("ignoreTrailingWhiteSpace", _.stripTrailing, fillsColumns = true)
  )
}
