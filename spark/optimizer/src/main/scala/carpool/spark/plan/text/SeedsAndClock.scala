package carpool.spark.plan.text

import java.time.{Instant, ZonedDateTime, ZoneId}
import java.util.{Locale, SplittableRandom}

import scala.jdk.CollectionConverters._
import scala.util.Try

import scala.util.chaining._
import carpool.spark.plan.rules.WithDate
import org.antlr.v4.runtime.Token
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.{ResolveTimeZone, UnresolvedSeed}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sample}
import org.apache.spark.sql.catalyst.trees.Origin
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Spark draws new random seeds and reads the clock each time it parses or plans a query. A restarted
 * job would then have other stages, and could reuse none of its maps. So both are fixed for the job's
 * night, in every statement of its script.
 *
 * @param session the job's own. Its random functions draw their seeds from `seed` from now on.
 */
private[plan] final class SeedsAndClock(session: SparkSession, seed: Long, now: Instant) {
  import SeedsAndClock._

  private val seeds = new SplittableRandom(seed)
  private val nowLiteral = Literal(DateTimeUtils.instantToMicros(now), TimestampType)

  /** The analyser copies a sample where it inlines a query. The copies have one origin. */
  private val sampleSeeds = new java.util.IdentityHashMap[Origin, Long]().asScala

  for (id <- RandomFunctions.map(FunctionIdentifier(_))) {
    val functions = session.sessionState.functionRegistry
    val seeded = functions.lookupFunctionBuilder(id).get.andThen {
      case call: ExpressionWithRandomSeed if call.seedExpression == UnresolvedSeed =>
        call.withNewSeed(seeds.nextLong())
      case other => other
    }
    functions.registerFunction(id, functions.lookupFunction(id).get, seeded)
  }

  session.sessionState.functionRegistry.createOrReplaceTempFunction(
    Tonight,
    arguments =>
      noted(ResolveTimeZone.resolveTimeZones(arguments.head))(_.transformUp((valueOf _).unlift)),
    "built-in"
  )

  private var wasClockNeeded = false

  /** Whether a statement has read the clock in a place that its analysed plan no longer shows. */
  def wasNeededEarly: Boolean = wasClockNeeded

  private def noted[A](before: A)(change: A => A): A =
    change(before).tap(after => wasClockNeeded ||= after != before)

  /** The statement, changed so that Spark's parser and analyser see the night's time. */
  def inText(statement: String): String =
    EarlyValues.passedThrough(Tonight, noted(statement)(inLiterals), session.sessionState.sqlParser)

  /**
   * The statement with the night's time in literals such as `TIMESTAMP 'now'`. Spark's parser would
   * read the clock for them, and again each time that a view or a function is used.
   */
  private def inLiterals(statement: String): String = {
    val words = SqlText.wordsOf(statement)
    val zone = DateTimeUtils.getZoneId(SQLConf.get.sessionLocalTimeZone)
    val times = for {
      (keyword, word) <- words.zip(words.drop(1))
      dataType <- typeOf(keyword) if StringTokens(word.getType)
      quoted = SqlText.textOf(statement, word.getStartIndex, word.getStopIndex)
      value <- Some(session.sessionState.sqlParser.parseExpression(quoted))
      text <- Some(value).collect { case Literal(text, _) => s"$text" }
      time <- timeIn(text, dataType, zone)
    } yield word -> (dataType match {
      case DateType => time.toLocalDate
      case TimestampNTZType => time.toLocalDate.toString + " " + time.toLocalTime
      case _ => time.toInstant
    })
    times.foldRight(statement) { case ((word, time), text) =>
      def offset(codePoints: Int) = text.offsetByCodePoints(0, codePoints)
      s"${text.take(offset(word.getStartIndex))}'$time'${text.drop(offset(word.getStopIndex + 1))}"
    }
  }

  /** The same query or command, with the night's time and with a seed for each sample. */
  def inPlan(analysed: LogicalPlan): LogicalPlan =
    if (!isNeededBy(analysed)) analysed
    else
      analysed.transformDownWithSubqueries {
        case sample: Sample if lacksASeed(sample) =>
          sample.copy(seed = sampleSeeds.getOrElseUpdate(sample.origin, seeds.nextLong()))
        case operator => operator.transformExpressionsUp((valueOf _).unlift)
      }

  /** Whether it reads the clock, or has a sample without a seed. */
  def isNeededBy(analysed: LogicalPlan): Boolean =
    analysed.collectWithSubqueries { case operator => operator }.exists {
      case sample: Sample => lacksASeed(sample)
      case operator => operator.expressions.exists(_.exists(valueOf(_).nonEmpty))
    }

  /** What an expression that reads the clock gives tonight. */
  private def valueOf(expression: Expression): Option[Expression] = expression match {
    case _: CurrentTimestamp | _: Now => Some(nowLiteral)
    case today: CurrentDate => Some(Cast(nowLiteral, today.dataType, today.timeZoneId))
    case local: LocalTimestamp => Some(Cast(nowLiteral, local.dataType, local.timeZoneId))
    case time: CurrentTime =>
      val nanos = DateTimeUtils.instantToNanosOfDay(now, SQLConf.get.sessionLocalTimeZone)
      Some(Literal(DateTimeUtils.truncateTimeToPrecision(nanos, time.precision), time.dataType))
    case cast @ Cast(text, DateType | TimestampType | TimestampNTZType, _, _)
        if text.dataType == StringType && replaced(text).foldable =>
      // An error is left to Spark, which knows whether the value is ever needed.
      Try(s"${replaced(text).eval()}").toOption.flatMap(timeIn(_, cast.dataType, cast.zoneId)).map {
        time =>
          val instant = Literal(DateTimeUtils.instantToMicros(time.toInstant), TimestampType)
          Cast(instant, cast.dataType, cast.timeZoneId)
      }
    case cast @ Cast(text, TimestampType, _, _)
        if text.dataType.isInstanceOf[StringType] && !text.isInstanceOf[WithDate] =>
      val dated = WithDate(text, DateTimeUtils.instantToMicros(now), cast.zoneId.getId)
      Some(cast.withNewChildren(Seq(dated)))
    case call: ParseToDate => valueOf(call.replacement)
    case call: ParseToTimestamp => valueOf(call.replacement)
    case _ => None
  }

  /** The time that Spark takes this text for, if that depends on the clock. */
  private def timeIn(text: String, kind: DataType, zone: ZoneId): Option[ZonedDateTime] =
    named(text, zone).orElse {
      val timeOfDay = WithDate.instantOf(UTF8String.fromString(text), now, zone)
      timeOfDay.filter(_ => kind == TimestampType).map(_.atZone(zone))
    }

  private def named(text: String, zone: ZoneId): Option[ZonedDateTime] = {
    def midnight(days: Int) = now.atZone(zone).toLocalDate.plusDays(days.toLong).atStartOfDay(zone)
    DateTimeUtils
      .convertSpecialTimestamp(text, zone)
      .map(_ => text.trim.takeWhile(_.isLetter).toLowerCase(Locale.ROOT))
      .collect {
        case "now" => now.atZone(zone)
        case "today" => midnight(0)
        case "yesterday" => midnight(-1)
        case "tomorrow" => midnight(1)
      }
  }
}

private[plan] object SeedsAndClock {
  private val RandomFunctions =
    Seq("rand", "random", "randn", "randstr", "uniform", "uuid", "shuffle")

  /** The function that gives its argument the night's time. */
  private val Tonight = "carpool_tonight"

  /** Spark's optimiser spells out functions such as `nvl` before it looks for texts such as 'now'. */
  private def replaced(value: Expression): Expression = value match {
    case call: RuntimeReplaceable => replaced(call.replacement)
    case _ => value.mapChildren(replaced)
  }

  private val StringTokens = Set(SqlBaseLexer.STRING_LITERAL, SqlBaseLexer.DOUBLEQUOTED_STRING)

  private def typeOf(keyword: Token): Option[DataType] = Some(keyword.getType).collect {
    case SqlBaseLexer.DATE => DateType
    case SqlBaseLexer.TIMESTAMP => SQLConf.get.timestampType
    case SqlBaseLexer.TIMESTAMP_LTZ => TimestampType
    case SqlBaseLexer.TIMESTAMP_NTZ => TimestampNTZType
  }

  /** Spark's parser has drawn one by now, so only the text tells. */
  private def lacksASeed(sample: Sample): Boolean = {
    val origin = sample.origin
    val clause =
      for (text <- origin.sqlText; first <- origin.startIndex; last <- origin.stopIndex)
        yield SqlText.wordsOf(SqlText.textOf(text, first, last)).map(_.getType)
    clause.exists { words =>
      words.contains(SqlBaseLexer.TABLESAMPLE) && !words.contains(SqlBaseLexer.REPEATABLE)
    }
  }
}
