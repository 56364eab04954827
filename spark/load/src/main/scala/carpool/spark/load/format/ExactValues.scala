package carpool.spark.load.format

import java.math.{BigDecimal, MathContext, RoundingMode}
import java.text.ParsePosition
import java.time.{ZoneId, ZoneOffset}
import java.time.format.{DateTimeFormatter, DateTimeFormatterBuilder}
import java.time.temporal.ChronoField.{HOUR_OF_DAY, MINUTE_OF_HOUR, NANO_OF_SECOND}
import java.time.temporal.TemporalQueries
import java.util.Locale

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.spark.sql.catalyst.expressions.ExprUtils
import org.apache.spark.sql.catalyst.util.{DateTimeUtils, LegacyDateFormats, TimestampFormatter}
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_HOUR
import org.apache.spark.sql.catalyst.util.DateTimeFormatterHelper
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Finds the texts that Spark's lenient parsers accept but change, such as `02134` as a number or
 * `2026-03-02 17:45` as a date. Text that they reject is a malformed record, and not found here.
 * It is not thread-safe.
 *
 * @param options of Spark's reader, with keys in lower case
 * @param isChosen whether the user stated the types. Then `007` may be 7, and a `DOUBLE` may round.
 */
private[load] final class ExactValues(options: Map[String, String], isChosen: Boolean) {
  import ExactValues._

  private val locale = options.get("locale").map(Locale.forLanguageTag)
  private val style = NumberStyle.of(options)
  private val parseDecimal = ExprUtils.getDecimalParser(locale.getOrElse(Locale.US))
  private val separator = options.get("sep").orElse(options.get("delimiter"))

  private val inZonedFormat = options.get("timestampformat").map(finerThanMicroseconds)
  private val inLocalFormat = options.get("timestampntzformat").map(finerThanMicroseconds)

  private val hasZoneNames = options.get("timestampformat").exists(namesAZone)
  private val mayFallBack =
    options.get("enabledatetimeparsingfallback").exists(_.equalsIgnoreCase("true"))

  private lazy val formatter = TimestampFormatter(
    options("timestampformat"),
    ZoneOffset.UTC,
    locale.getOrElse(Locale.US),
    LegacyDateFormats.FAST_DATE_FORMAT,
    isParsing = true
  )

  private lazy val zones = new Zones(options("timestampformat"), locale.getOrElse(Locale.US))

  def changes(text: String, to: DataType): Boolean = to match {
    case ByteType | ShortType | IntegerType | LongType =>
      !isChosen && text.toLongOption.exists(_.toString != text)
    case FloatType | DoubleType => changesFloating(text.trim, to)
    case decimal: DecimalType =>
      Try(parseDecimal(text)).toOption.exists { value =>
        losesMarks(text) || exceedsScale(value, decimal) || !isChosen && isCode(text)
      }
    case DateType =>
      !options.contains("dateformat") && (!Date.matches(text.trim) || mayBeCode(text)) &&
      (DateTimeUtils.stringToDate(legacy(text)).nonEmpty || text.toIntOption.nonEmpty)
    case TimestampType =>
      inZonedFormat.fold(changesTimestamp(text)) { finer =>
        hasNanoseconds(text)(finer) || hasMisreadZone(text) ||
        fallsBack(text) && changesTimestamp(text)
      }
    case TimestampNTZType => inLocalFormat.fold(changesTimestamp(text))(hasNanoseconds(text))
    case _ => false
  }

  /** For text that is known to be a number, as in JSON. Spark casts some of them unchecked. */
  def changesNumber(text: String, to: DataType): Boolean = to match {
    case ByteType => text.toLongOption.exists(!_.isValidByte)
    case ShortType => text.toLongOption.exists(!_.isValidShort)
    case FloatType | DoubleType => Number.matches(text) && isRounded(text, to)
    case decimal: DecimalType => Try(new BigDecimal(text)).toOption.exists(exceedsScale(_, decimal))
    // Spark takes it for seconds, whereas pandas writes milliseconds.
    case TimestampType => text.toLongOption.exists(_.abs > MaxEpochSeconds)
    case _ => false
  }

  def refusal(file: String, column: String, text: String, to: DataType): UserError = {
    val advice = to match {
      case _: DecimalType if losesMarks(text) =>
        "say how its numbers are written, with --option locale=de for a decimal comma or " +
          "--option locale=en for a decimal point"
      case FloatType | DoubleType if hasThousands(text.trim) =>
        "give --option locale=en if its point marks decimals. Only a DECIMAL can have marks between thousands"
      case _ if !isChosen && !new ExactValues(options, isChosen = true).changes(text, to) =>
        "state the type with --schema if that is what you want, or else load the table anew"
      case TimestampType if hasUncertainZone(text) || hasMisreadZone(text) =>
        "a zone's name or abbreviation can stand for several offsets, so load the column as a " +
          "STRING, or put the name in quotes in --option timestampFormat and give --option timeZone"
      case _ => "correct the value, or load the table anew with a --schema whose type holds it"
    }
    new UserError(
      s"${ReadErrors.shown(file)}: '${ReadErrors.brief(text)}' in the column " +
        s"${ReadErrors.brief(column)} would be changed by the type ${to.sql}; $advice"
    )
  }

  private def changesFloating(text: String, to: DataType): Boolean =
    if (Number.matches(text))
      isRounded(text, to) || !isChosen && isCode(text) || hasThousands(text)
    // Java reads `1D` and `0x1p3` as numbers too.
    else text.exists(_.isDigit) && text.toDoubleOption.nonEmpty

  private def isRounded(text: String, to: DataType): Boolean = {
    val isFloat = to == FloatType
    val isShort = text.length <= (if (isFloat) FloatDigits else DoubleDigits)
    !(isShort && text.indexOf('e') < 0 && text.indexOf('E') < 0) && {
      val stored = if (isFloat) text.toFloat.toDouble else text.toDouble
      def printed = new BigDecimal(if (isFloat) stored.toFloat.toString else stored.toString)
      stored.isInfinite || !isChosen && Try(new BigDecimal(text)).toOption.forall { written =>
        val digits = new MathContext(written.stripTrailingZeros.precision, RoundingMode.HALF_EVEN)
        printed.compareTo(written) != 0 && new BigDecimal(stored, digits).compareTo(written) != 0
      }
    }
  }

  private def hasThousands(text: String) = style.hasGroupMark(text) && style.reads(text)

  /**
   * Spark deletes the locale's grouping separator wherever it stands. Without a locale, `7,250` is
   * taken for thousands only in a file whose fields are separated by commas, where a decimal comma
   * is not used.
   */
  private def losesMarks(text: String): Boolean = style.hasGroupMark(text) &&
    (!style.reads(text) || style.isAmbiguous(text) && locale.isEmpty && !separator.contains(","))

  /** Parsers for each length of a fraction that the user's pattern takes, and Spark then cuts. */
  private def finerThanMicroseconds(pattern: String): Seq[DateTimeFormatter] = for {
    fraction <- FineFraction.findFirstIn(pattern).toSeq
    digits <- 7 to fraction.length
    builder = new DateTimeFormatterBuilder().parseCaseInsensitive()
    parser <- Try(builder.appendPattern(pattern.replace(fraction, "S" * digits))).toOption
  } yield parser.toFormatter(locale.getOrElse(Locale.US))

  private def hasNanoseconds(text: String)(parsers: Seq[DateTimeFormatter]): Boolean =
    parsers.flatMap(it => Option(it.parseUnresolved(text, new ParsePosition(0)))).exists { time =>
      time.isSupported(NANO_OF_SECOND) && time.getLong(NANO_OF_SECOND) % 1000 != 0
    }

  private def changesTimestamp(text: String): Boolean =
    (!Timestamp.matches(text.trim) || mayBeCode(text) || hasUncertainZone(text)) &&
      DateTimeUtils.stringToTimestamp(legacy(text), ZoneOffset.UTC).nonEmpty

  /** Spark reads `1234-5-6` and `12345-01-02` as dates. */
  private def mayBeCode(text: String): Boolean =
    !isChosen && AnyDay.matches(text.trim) && !UsualDay.matches(text.trim)

  /** Java takes `BST` for Bangladesh, and `CST` or `CET` for summer time if the date is in June. */
  private def hasUncertainZone(text: String): Boolean = text.trim match {
    case AbbreviatedZone(zone) => !(UniversalZones(zone) || isChosen && FixedZones(zone))
    case _ => false
  }

  /**
   * Java maps a zone's name to one region, and goes by the date to tell standard from summer time.
   * So it takes `BST` for Bougainville, `British Summer Time` for Abidjan, and `EST` in June for
   * `EDT`. An abbreviation is the word in whose place `UTC` could stand.
   */
  private def hasMisreadZone(text: String): Boolean = hasZoneNames && parsed(text).exists { time =>
    def has(name: String) = upper(text).contains(upper(name))
    def hasRightName(zone: ZoneId) =
      has(zones.fullName(zone, time)) && !zones.isSkipped(text, zone, time)
    zones.in(text).filterNot(hasRightName).exists { zone =>
      val hoursByWord = for {
        word <- Word.findAllMatchIn(text).toSeq
        inUtc <- parsed(s"${word.before}UTC${word.after}")
      } yield upper(word.matched) -> (inUtc - time).toDouble / MICROS_PER_HOUR
      if (hoursByWord.isEmpty) !has(zone.getId) || ZoneHours.contains(zone.getId)
      else
        hoursByWord.exists { case (name, hours) =>
          !UniversalZones(name) && ZoneHours.get(name).fold(!Regions(name))(_ != hours)
        }
    }
  }

  /** Whether Spark reads it as it would without the user's pattern. */
  private def fallsBack(text: String): Boolean = mayFallBack && parsed(text).isEmpty

  private def parsed(text: String): Option[Long] =
    Try(formatter.parseOptional(text)).toOption.flatten
}

private[load] object ExactValues {
  private val FloatDigits = 6
  private val DoubleDigits = 15

  /** The end of the year 9999. */
  private val MaxEpochSeconds = 253402300799L

  private val Number = """[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?""".r

  /** No program writes a number as `007`, `+4712345678` or `12E3`. */
  private val Code = """\+.*|-?0\d.*|-?\d+[eE]\d+""".r

  private val FineFraction = "S{7,9}".r

  private val Day = """[-+]?\d{4,7}-\d\d?-\d\d?"""
  private val Date = s"""$Day([ T]00:00(:00(\\.0*)?)?(Z|\\+00(:?00)?)?)?""".r

  /** A whole date, a time to the microsecond at most, and a zone. */
  private val Timestamp =
    s"""$Day([ T]\\d\\d?(:\\d\\d?(:\\d\\d?(\\.\\d{0,6}0*)?)?)?( ?[-+A-Za-z].*)?)?""".r

  private val AnyDay = Day.r

  /** As ISO 8601 writes it, or in a year that is plainly one. */
  private val UsualDay = """(\d{4}|[-+]\d{4,7})-\d\d-\d\d|(19|20)\d\d-\d\d?-\d\d?""".r

  private val AbbreviatedZone = """[-+\d]+[ T][\d:.]+ ?([A-Z]{3})""".r
  private val UniversalZones = Set("UTC", "GMT")

  /** Java gives each its usual meaning, and no summer time. */
  private val FixedZones = Set("EST", "MST", "HST", "JST")

  /** The offsets of the abbreviations that have one usual meaning. */
  private val ZoneHours: Map[String, Int] = Seq(
    -10 -> "HST",
    -9 -> "AKST",
    -8 -> "PST AKDT",
    -7 -> "MST PDT",
    -6 -> "MDT",
    -5 -> "EST CDT",
    -4 -> "EDT",
    0 -> "UT WET",
    1 -> "CET MET WEST WAT",
    2 -> "CEST MEST EET CAT SAST",
    3 -> "EEST EAT MSK",
    8 -> "AWST HKT SGT",
    9 -> "JST KST",
    10 -> "AEST",
    11 -> "AEDT",
    12 -> "NZST",
    13 -> "NZDT"
  ).flatMap { case (hours, names) => names.split(' ').map(_ -> hours) }.toMap

  /** Some are a single word, as `Japan` is. */
  private lazy val Regions = ZoneId.getAvailableZoneIds.asScala.map(upper).toSet

  private val Word = """\p{L}{2,}""".r

  private def namesAZone(pattern: String): Boolean =
    pattern.replaceAll("'[^']*'", " ").exists(letter => letter == 'z' || letter == 'v')

  private final class Zones(pattern: String, locale: Locale) extends DateTimeFormatterHelper {
    private val parser = getOrCreateFormatter(pattern, locale, isParsing = true)
    private val names = DateTimeFormatter.ofPattern("zzzz", locale)

    /** The zone that Spark finds in a text which it can parse, unless that is a bare offset. */
    def in(text: String): Option[ZoneId] =
      Option(parser.parse(text).query(TemporalQueries.zoneId)).filterNot(_.isInstanceOf[ZoneOffset])

    /** Java moves a time that the zone's clocks skip forward, whichever offset its name stands for. */
    def isSkipped(text: String, zone: ZoneId, micros: Long): Boolean = {
      val (written, read) = (parser.parse(text), DateTimeUtils.microsToInstant(micros).atZone(zone))
      Seq(HOUR_OF_DAY, MINUTE_OF_HOUR)
        .exists(field => written.isSupported(field) && written.get(field) != read.get(field))
    }

    def fullName(zone: ZoneId, micros: Long): String =
      names.format(DateTimeUtils.microsToInstant(micros).atZone(zone))
  }

  private def upper(text: String) = text.toUpperCase(Locale.ROOT)

  private[format] def isCode(text: String): Boolean = Code.matches(text)

  private def exceedsScale(value: BigDecimal, to: DecimalType) =
    value.stripTrailingZeros.scale > to.scale

  private def legacy(text: String) =
    DateTimeUtils.cleanLegacyTimestampStr(UTF8String.fromString(text))
}
