package carpool.spark.operators

import java.time.ZoneOffset
import java.util.Locale

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.util.DateTimeConstants._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Spark takes a timestamp apart through `java.time` objects, whatever the zone. In UTC a division
 * gives the same value.
 */
object UtcArithmetic {
  private val MicrosByLevel = Map(
    levelOf("minute") -> MICROS_PER_MINUTE,
    levelOf("hour") -> MICROS_PER_HOUR,
    levelOf("day") -> MICROS_PER_DAY
  )

  private val LevelsOfDates = Set("week", "month", "quarter", "year").map(levelOf)

  private val MicrosByUnit = Map(
    "SECOND" -> MICROS_PER_SECOND,
    "MINUTE" -> MICROS_PER_MINUTE,
    "HOUR" -> MICROS_PER_HOUR,
    "DAY" -> MICROS_PER_DAY
  )

  private[operators] val replacements: PartialFunction[Expression, Expression] = {
    case hour @ Hour(time, _) if isUtc(hour, time) =>
      UnitsWithin(time, MICROS_PER_HOUR, MICROS_PER_DAY)
    case minute @ Minute(time, _) if isUtc(minute, time) =>
      UnitsWithin(time, MICROS_PER_MINUTE, MICROS_PER_HOUR)
    case second @ Second(time, _) if isUtc(second, time) =>
      UnitsWithin(time, MICROS_PER_SECOND, MICROS_PER_MINUTE)
    case cast @ Cast(time, to @ (TimestampType | TimestampNTZType), _, _)
        if isTimestamp(time) && isUtc(cast) =>
      SameMicros(time, to)
    case cast @ Cast(day, to @ (TimestampType | TimestampNTZType), _, mode)
        if mode != EvalMode.TRY && day.dataType == DateType && (to == TimestampNTZType || isUtc(
          cast
        )) =>
      StartOfDay(day, to)
    case add @ TimestampAddInterval(time, interval, _)
        if interval.dataType.isInstanceOf[DayTimeIntervalType] && isUtc(add, time) =>
      call(classOf[Math], "addExact", add.dataType, time, interval)
    case subtract @ SubtractTimestamps(end, start, false, _) if isUtc(subtract, end) =>
      call(classOf[Math], "subtractExact", subtract.dataType, end, start)
    case diff @ TimestampDiff(unit, start, end, _) if isUtc(diff, end) =>
      MicrosByUnit.get(unit.toUpperCase(Locale.ROOT)).fold[Expression](diff) { micros =>
        call(UtcArithmetic.getClass, "unitsBetween", LongType, start, end, Literal(micros))
      }
    case cast @ Cast(time, DateType, _, _) if isUtc(cast, time) => EpochDay(time)
    case trunc @ TruncTimestamp(Literal(level: UTF8String, _), time, _) if isUtc(trunc, time) =>
      DateTimeUtils.parseTruncLevel(level) match {
        case coarse if LevelsOfDates(coarse) =>
          StartOfDay(TruncDate(EpochDay(time), trunc.format), TimestampType)
        case fine => MicrosByLevel.get(fine).fold[Expression](trunc)(StartOfUnit(time, _))
      }
  }

  private def levelOf(name: String) = DateTimeUtils.parseTruncLevel(UTF8String.fromString(name))

  /** Whole units, rounded towards zero. The difference itself may not fit a long. */
  def unitsBetween(start: Long, end: Long, unitMicros: Long): Long = {
    val units = Math.floorDiv(end, unitMicros) - Math.floorDiv(start, unitMicros)
    val rest = Math.floorMod(end, unitMicros) - Math.floorMod(start, unitMicros)
    if (units > 0 && rest < 0) units - 1 else if (units < 0 && rest > 0) units + 1 else units
  }

  private def call(owner: Class[_], method: String, result: DataType, arguments: Expression*) =
    StaticInvoke(owner, result, method, arguments, returnNullable = false)

  private def isTimestamp(time: Expression): Boolean =
    time.dataType == TimestampType || time.dataType == TimestampNTZType

  private def isUtc(call: TimeZoneAwareExpression): Boolean =
    call.timeZoneId.nonEmpty && call.zoneId.normalized == ZoneOffset.UTC

  private def isUtc(call: TimeZoneAwareExpression, time: Expression): Boolean =
    time.dataType == TimestampNTZType || (time.dataType == TimestampType && isUtc(call))
}

/** Like Spark's, it fails if the day is outside the range of timestamps. */
final case class StartOfDay(child: Expression, dataType: DataType) extends UnaryExpression {
  override def nullIntolerant: Boolean = true
  override protected def nullSafeEval(day: Any): Any =
    Math.multiplyExact(day.asInstanceOf[Int].toLong, MICROS_PER_DAY)
  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode =
    defineCodeGen(ctx, ev, day => s"Math.multiplyExact((long) $day, ${MICROS_PER_DAY}L)")
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}

/** A function of a timestamp's microseconds. */
sealed abstract class OfMicros extends UnaryExpression {
  protected def compute(micros: Long): Any
  protected def javaFor(micros: String): String

  override def nullIntolerant: Boolean = true
  override protected def nullSafeEval(micros: Any): Any = compute(micros.asInstanceOf[Long])
  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode =
    defineCodeGen(ctx, ev, javaFor)
}

final case class SameMicros(child: Expression, dataType: DataType) extends OfMicros {
  override protected def compute(micros: Long): Any = micros
  override protected def javaFor(micros: String): String = micros
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}

/** How many whole units have passed since the current period began. */
final case class UnitsWithin(child: Expression, unitMicros: Long, periodMicros: Long)
    extends OfMicros {
  override def dataType: DataType = IntegerType
  override protected def compute(micros: Long): Any =
    (Math.floorMod(micros, periodMicros) / unitMicros).toInt
  override protected def javaFor(micros: String): String =
    s"(int) (Math.floorMod($micros, ${periodMicros}L) / ${unitMicros}L)"
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}

final case class EpochDay(child: Expression) extends OfMicros {
  override def dataType: DataType = DateType
  override protected def compute(micros: Long): Any = Math.floorDiv(micros, MICROS_PER_DAY).toInt
  override protected def javaFor(micros: String): String =
    s"(int) Math.floorDiv($micros, ${MICROS_PER_DAY}L)"
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}

/** Like Spark's, it fails if the unit began before the earliest timestamp. */
final case class StartOfUnit(child: Expression, unitMicros: Long) extends OfMicros {
  override def dataType: DataType = TimestampType
  override protected def compute(micros: Long): Any =
    Math.subtractExact(micros, Math.floorMod(micros, unitMicros))
  override protected def javaFor(micros: String): String =
    s"Math.subtractExact($micros, Math.floorMod($micros, ${unitMicros}L))"
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}
