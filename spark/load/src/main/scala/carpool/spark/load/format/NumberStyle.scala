package carpool.spark.load.format

import java.text.DecimalFormatSymbols
import java.util.Locale
import java.util.regex.Pattern

/**
 * A way to write numbers. Every kind of load asks it whether a text with marks is a number, since Spark
 * deletes a mark between thousands wherever it stands.
 *
 * @param point marks the decimals
 * @param groupMarks any of them may stand between thousands
 */
private final case class NumberStyle(point: Char, groupMarks: String) {
  private val pattern = {
    val mark = groupMarks.map(it => Pattern.quote(s"$it")).mkString("(?:", "|", ")")
    // India writes 12,34,567.
    val byLakhs = if (groupMarks == ",") """|[1-9]\d?(?:,\d\d)+,\d{3}""" else ""
    raw"[-+]?(?:\d+|[1-9]\d{0,2}(?:$mark\d{3})+$byLakhs)(?:${Pattern.quote(s"$point")}\d*)?".r
  }

  /** Whether each of the text's marks stands where this style would print it. */
  def reads(text: String): Boolean = pattern.matches(text)

  def hasGroupMark(text: String): Boolean = text.exists(groupMarks.contains(_))

  /** Whether the text is also a number, and another one, if its point and its comma change roles. */
  def isAmbiguous(text: String): Boolean = NumberStyle.hasMark(text) &&
    (if (point == ',') NumberStyle.Point else NumberStyle.Comma).reads(text)
}

private object NumberStyle {
  val Point: NumberStyle = NumberStyle('.', ",")

  /** With a point or any kind of space between thousands. */
  val Comma: NumberStyle = NumberStyle(',', ". \u00a0\u2007\u2009\u202f")

  /** The one in which Spark reads a `DECIMAL` under these options. */
  def of(options: Map[String, String]): NumberStyle = options.get("locale").fold(Point) { tag =>
    val symbols = new DecimalFormatSymbols(Locale.forLanguageTag(tag))
    NumberStyle(symbols.getDecimalSeparator, s"${symbols.getGroupingSeparator}")
  }

  def hasMark(text: String): Boolean = text.indexOf('.') >= 0 || text.indexOf(',') >= 0
}
