package carpool.spark.load

import java.time.Month

import scala.math.Ordering.Implicits.seqOrdering

import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.DEFAULT_PARTITION_NAME

import carpool.spark.load.format.Columns.lower

/**
 * Puts a table's partitions in the order of their dates, as far as that is certain. A date such as
 * `01-03-2026` has several readings. All that fit every one of the table's dates count, and must agree.
 */
private[load] final class DateOrder(partitions: Seq[String]) {
  import DateOrder._

  private val readings =
    Readings.filter(reading => partitions.filter(hasAPlace).forall(reading.of(_).nonEmpty))

  /** A test of whether a partition's date is certainly no later than any of theirs. */
  def isNoLaterThan(others: Seq[String]): String => Boolean = {
    val earliest = readings.map { reading =>
      val dates = others.filter(hasAPlace).flatMap(reading.of)
      reading -> dates.groupBy(_.shape).values.map(_.minBy(_.parts))
    }
    partition =>
      hasAPlace(partition) && earliest.nonEmpty && earliest.forall { case (reading, firsts) =>
        reading.of(partition).exists { own =>
          firsts.forall(it =>
            it.shape == own.shape && Ordering[Seq[Long]].lteq(own.parts, it.parts)
          )
        }
      }
  }
}

private object DateOrder {

  /** @param parts from the longest unit to the shortest */
  private final case class Date(parts: Seq[Long], words: Seq[String]) {

    /** Dates of different shapes cannot be compared. */
    def shape: (Int, Seq[String]) = parts.size -> words
  }

  private val Token = """\d+|\p{L}+""".r

  private val Months: Map[String, Int] = Month.values.toSeq.flatMap { month =>
    Seq(lower(month.name), lower(month.name).take(3)).map(_ -> month.getValue)
  }.toMap

  /** The places of the year, the month and the day in a date of three parts. */
  private final case class Reading(year: Int, month: Int, day: Int) {
    def of(partition: String): Option[Date] = {
      val levels = PartitionTimes.longestFirst(partition).map(Token.findAllIn(_).map(lower).toSeq)
      val (numbers, words) = levels.map(_.partition(it => numberIn(it).nonEmpty)).unzip
      val parts = numbers.map(inOrder)
      Option.when(parts.forall(_.nonEmpty))(Date(parts.flatten.flatten, words.flatten))
    }

    private def inOrder(tokens: Seq[String]): Option[Seq[Long]] = {
      val numbers = tokens.flatMap(numberIn)
      def isYear(at: Int) = tokens.lift(at).exists(PartitionTimes.isYear)
      def fits = Months.contains(tokens(month)) || !tokens.exists(Months.contains)
      tokens match {
        case Seq(digits) if digits.length > 4 && digits.forall(_.isDigit) => unpacked(digits)
        case _ if tokens.size < 2 || isYear(0) => Some(numbers)
        case Seq(_, _) => Some(if (isYear(1) || day == 0) numbers.reverse else numbers)
        case _ =>
          val date = Seq(year, month, day).map(numbers)
          Option.when(fits && date(1) <= 12 && date(2) <= 31)(date ++ numbers.drop(3))
      }
    }

    /** Digits without separators are a serial number, or a date of either order. */
    private def unpacked(digits: String): Option[Seq[Long]] =
      PartitionTimes.yearFirstParts(digits).orElse {
        if (year > 0) PartitionTimes.packedDate(digits, isDayFirst = day == 0)
        else Option.unless(PartitionTimes.endsInAYear(digits))(numberIn(digits).toSeq)
      }
  }

  private val Readings = Seq(Reading(0, 1, 2), Reading(2, 1, 0), Reading(2, 0, 1))

  private def numberIn(token: String) = token.toLongOption.orElse(Months.get(token).map(_.toLong))

  /** The partition of nulls has no place among the days, and nor has a month's name without a year. */
  private def hasAPlace(partition: String) = {
    val date = PartitionTimes.dateOf(partition)
    date.exists(_.exists(_.isDigit)) && !date.contains(DEFAULT_PARTITION_NAME)
  }
}
