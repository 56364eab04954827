package carpool.spark.load.format

import java.text.DecimalFormatSymbols
import java.util.Locale

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types.DecimalType

/**
 * A column of text whose values so far are all numbers in the style of `1.234,5`.
 *
 * @param example one of them that is not a plain whole number, with its file
 * @param marks what stands between their thousands
 */
private final case class CommaNumbers(
    digits: Int,
    decimals: Int,
    example: Option[(Path, String)],
    marks: Set[Char]
) {

  /** None if the text is no such number. */
  def add(text: String, file: Path): Option[CommaNumbers] =
    Option.when(NumberStyle.Comma.reads(text) && !ExactValues.isCode(text) && text.last != ',') {
      val (whole, fraction) = text.stripPrefix("-").span(_ != ',')
      this ++ CommaNumbers(
        whole.count(_.isDigit),
        fraction.drop(1).length,
        Option.when(NumberStyle.hasMark(text))(file -> text),
        whole.filterNot(_.isDigit).toSet
      )
    }

  def ++(other: CommaNumbers): CommaNumbers = {
    val telling = (example ++ other.example).maxByOption(_._2.contains(','))
    CommaNumbers(
      digits.max(other.digits),
      decimals.max(other.decimals),
      telling,
      marks ++ other.marks
    )
  }

  def fits(symbols: DecimalFormatSymbols): Boolean = marks.forall(_ == symbols.getGroupingSeparator)

  /** One that reads them. These have a point, a no-break space and a narrow one between thousands. */
  def locale: Option[String] =
    Seq("de", "pl", "fr").find(tag => fits(new DecimalFormatSymbols(Locale.forLanguageTag(tag))))

  /** It leaves room for the larger numbers of later appends. */
  def decimalType: Option[DecimalType] =
    Seq(18, DecimalType.MAX_PRECISION).find(_ >= digits + decimals).map(DecimalType(_, decimals))
}

private object CommaNumbers {
  val Empty: CommaNumbers = CommaNumbers(0, 0, None, Set.empty)
}
