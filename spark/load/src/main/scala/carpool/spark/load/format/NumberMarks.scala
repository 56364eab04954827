package carpool.spark.load.format

import org.apache.hadoop.fs.Path

/**
 * What the points and commas in one column of numbers show about how it is written. Thread-safe.
 *
 * @param style in which Spark will read the column
 */
private final class NumberMarks(val style: NumberStyle) {
  @volatile private var hasPlainValue = false
  @volatile private var hasOneShape = true
  @volatile private var first = Option.empty[(Path, String)]
  @volatile private var pointsInEach = -1

  def add(text: String, file: Path): Unit = if (!hasPlainValue || hasOneShape) {
    // Any other text is a malformed record, and shows nothing.
    def isNumber = style.reads(text) || style.point == '.' && text.toDoubleOption.nonEmpty
    if (NumberStyle.hasMark(text) && isNumber) {
      if (first.isEmpty) first = Some(file -> text)
      if (!style.isAmbiguous(text)) hasPlainValue = true
    }
    val points = if (style.point == ',' && !text.contains(',')) text.count(_ == '.') else 0
    if (hasOneShape && points != pointsInEach) synchronized {
      if (points > 0 && (pointsInEach < 0 || pointsInEach == points)) pointsInEach = points
      else hasOneShape = false
    }
  }

  /** Whether some value can be read only in its style, as `12.5` can. */
  def showsStyle: Boolean = hasPlainValue

  /** One of its values, if all those with marks have two readings, as `1.234` has. */
  def ambiguous: Option[(Path, String)] = first.filterNot(_ => hasPlainValue)

  /** One of its values, if all have equally many points between thousands and no decimals, as codes do. */
  def likeACode: Option[(Path, String)] = first.filter(_ => hasOneShape)
}
