package carpool.spark.load

import scala.math.Ordering.Implicits.seqOrdering

import org.apache.spark.sql.execution.datasources.PartitioningUtils.parsePathFragmentAsSeq

import carpool.spark.load.format.Columns

/** Recognises times in the names and values of partition folders. */
private[load] object PartitionTimes {

  /** The longest first. `m` is both a month and a minute. */
  private val UnitNames = Seq(
    "years?|y+r?",
    "quarters?",
    "months?|mon|m+",
    "weeks?",
    "days?|dates?|d+|dt|ds",
    "hours?|h+r?",
    "minutes?|m+"
  ).map(_.r)
  private val YearUnit = 0
  private val DayUnit = 4

  private val Year = """(?:19|20)\d\d"""
  private val Month = "(?:0[1-9]|1[0-2])"
  private val Day = """(?:0[1-9]|[12]\d|3[01])"""
  private val Week = """(?:0[1-9]|[1-4]\d|5[0-3])"""

  /** A month or a day that begins with its year, and then perhaps a time of day. */
  private val YearFirst =
    raw"""($Year[-_]?$Month$$|$Year[-_]?$Month[-_]?$Day)[-_T :.\dZ]*""".r

  /** The units of time that a column's name has among its words. A lower number is a longer unit. */
  def unitsIn(column: String): Seq[Int] = {
    val words = column.split("_|(?<=[a-z])(?=[A-Z])").map(Columns.lower)
    UnitNames.indices.filter(unit => words.exists(UnitNames(unit).matches))
  }

  /** Whether the inner of two `(column, value)` levels is the longer, as in `month=12/year=2025`. */
  def areReversed(outer: (String, String), inner: (String, String)): Boolean = {
    val innerUnits = if (inner._2.matches(Year)) Seq(YearUnit) else unitsIn(inner._1)
    !outer._2.matches(s"$Year.*") &&
    unitsIn(outer._1).minOption.exists(unit => innerUnits.maxOption.exists(_ < unit))
  }

  /**
   * Whether a lower value in the last of the `outer` levels is earlier, whatever the `inner` level
   * has. It is not if that is a date by itself, as in `hour=3/day=2026-09-01`.
   */
  def encloses(outer: Seq[(String, String)], inner: (String, String)): Boolean = {
    def hasYear(level: (String, String)) = level._2.matches(raw"\D*$Year.*")
    val isADate = YearFirst.matches(inner._2) || inner._2.matches(raw"$Year\D.+|.+\W$Year")
    val isLonger = unitsIn(inner._1).maxOption.fold(outer.exists(hasYear)) { unit =>
      unitsIn(outer.last._1).exists(_ < unit)
    }
    !isADate && (hasYear(outer.last) || isLonger)
  }

  /** The values in a partition's path that tell its day, or a longer period. There may be none. */
  def dateOf(partition: String): Seq[String] = datedLevels(partition).map(_._2)

  /** The same values, from the longest unit to the shortest if their columns or values name them all. */
  def longestFirst(partition: String): Seq[String] = {
    val levels = datedLevels(partition)
    def unitOf(level: (String, String)) =
      if (isYear(level._2)) Some(YearUnit) else unitsIn(level._1).minOption
    (if (levels.forall(unitOf(_).nonEmpty)) levels.sortBy(unitOf) else levels).map(_._2)
  }

  private def datedLevels(partition: String): Seq[(String, String)] =
    (if (partition.isEmpty) Nil else parsePathFragmentAsSeq(partition)).collect {
      case (column, YearFirst(date)) => column -> date
      case (column, value) if unitsIn(column).exists(_ <= DayUnit) => column -> value
      case (column, value) if value.matches(raw"$Year\D\w{1,3}|(\w{1,3}\W){1,2}$Year") =>
        column -> value
    }

  def isYear(value: String): Boolean = value.matches(Year)

  /** The year, the month and any day in digits such as `20260301`. */
  def yearFirstParts(digits: String): Option[Seq[Long]] = Some(digits).collect {
    case YearFirst(`digits`) => (digits.take(4) +: digits.drop(4).grouped(2).toSeq).map(_.toLong)
  }

  /** The parts of digits such as `01032026` or `010326`, from the year on. */
  def packedDate(digits: String, isDayFirst: Boolean): Option[Seq[Long]] = DateForms
    .filter(form => form.isDayFirst.forall(_ == isDayFirst))
    .filter(_.hasFullYear == endsInAYear(digits))
    .flatMap(_.read(digits))
    .headOption
    .map(_.map(_.toLong))

  def endsInAYear(digits: String): Boolean =
    DateForms.exists(form => form.hasFullYear && form.read(digits).nonEmpty)

  /**
   * A way to write a date whose order is not that of its digits.
   *
   * @param order the indexes of the parts, from the longest unit to the shortest
   */
  private final class DateForm(parts: Seq[String], order: Seq[Int]) {
    private val unpadded = parts.map(_.replace("0[1-9]", "0?[1-9]"))
    private val patterns = Seq((unpadded.head +: parts.tail) -> "", unpadded -> "[.]").map {
      case (groups, separator) => groups.map(it => s"($it)").mkString(separator).r
    }

    val hasFullYear: Boolean = parts.last == Year

    /** None if it has no day. */
    val isDayFirst: Option[Boolean] = Option.when(parts.contains(Day))(parts.head == Day)

    def read(value: String): Option[Seq[Int]] =
      patterns.flatMap(_.unapplySeq(value)).headOption.map(groups => order.map(groups(_).toInt))
  }

  private val DateForms = Seq(Year, """[1-4]\d""").flatMap { year =>
    Seq(
      new DateForm(Seq(Day, Month, year), Seq(2, 1, 0)),
      new DateForm(Seq(Month, Day, year), Seq(2, 0, 1)),
      new DateForm(Seq(Week, year), Seq(1, 0))
    )
  }

  /**
   * One of a column's values that is on the other side of the bound if both are read as dates that
   * end in the year, or that lack leading zeros. Many a serial number looks like a date with a year of two digits, so that
   * reading counts only if it fits all the values.
   *
   * @param isLower for each value, whether the column's type puts it before the bound
   */
  def misordered(isLower: Map[String, Boolean], bound: String): Option[String] = {
    def beginsWithYear(value: String) = YearFirst.matches(value) || value.matches(Year)
    val doubtful = isLower.keys.filterNot(it => beginsWithYear(it) && beginsWithYear(bound))
    val found = for {
      form <- DateForms if form.hasFullYear || isLower.keys.forall(form.read(_).nonEmpty)
      limit <- form.read(bound).toSeq
      value <- doubtful
      date <- form.read(value) if Ordering[Seq[Int]].lt(date, limit) != isLower(value)
    } yield value
    (found ++ misorderedAfterTheYear(isLower, bound)).minOption
  }

  /** What may follow a year: one number such as a month or a week, a month and a day, or an hour too. */
  private val PartsAfterTheYear =
    Seq(Seq(1 to 366), Seq(1 to 12, 1 to 31), Seq(1 to 12, 1 to 31, 0 to 23))

  /** As a number, the month 20269 comes before 202512. Few serial numbers begin with a year. */
  private def misorderedAfterTheYear(isLower: Map[String, Boolean], bound: String): Seq[String] = {
    def isDated(value: String) = value.matches(raw"$Year\d*")
    val dated = isLower.keys.filter(isDated).toSeq
    if (!isDated(bound) || 2 * dated.size < isLower.size || arePadded(bound +: dated)) Nil
    else {
      val inPairs = (digits: String) =>
        Seq(digits.grouped(2).map(_.toInt).toSeq).filter(_ => digits.length % 2 == 0)
      for {
        split <- inPairs +: PartsAfterTheYear.map(parts => splitsOf(_: String, parts))
        read = (value: String) => split(value.drop(4)).map(value.take(4).toInt +: _)
        limit <- read(bound)
        value <- dated
        date <- read(value) if Ordering[Seq[Int]].lt(date, limit) != isLower(value)
      } yield value
    }
  }

  /** Three digits after the year are taken for the day of that year, if they all can be. */
  private def arePadded(dates: Seq[String]): Boolean = dates.forall { date =>
    date.length == dates.head.length &&
    (date.length % 2 == 0 || date.length == 7 && date.drop(4).toInt <= 366)
  }

  /** Each way to cut the digits into one number from each of the ranges. */
  private def splitsOf(digits: String, parts: Seq[Range]): Seq[Seq[Int]] =
    if (parts.isEmpty) Seq(Seq.empty[Int]).filter(_ => digits.isEmpty)
    else
      for {
        length <- 1 to digits.length.min(s"${parts.head.last}".length)
        number = digits.take(length).toInt if parts.head.contains(number)
        rest <- splitsOf(digits.drop(length), parts.tail)
      } yield number +: rest
}
