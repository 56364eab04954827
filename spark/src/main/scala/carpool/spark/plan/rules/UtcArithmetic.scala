package carpool.spark.plan.rules

import java.time.ZoneOffset

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.util.DateTimeConstants._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.joins.BaseJoinExec
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Spark takes a timestamp apart through `java.time` objects, whatever the zone. In UTC a division
 * gives the same value. No row changes, so this need not come before a fingerprint.
 */
object UtcArithmetic {
  private val MicrosByLevel = Map(
    DateTimeUtils.parseTruncLevel(UTF8String.fromString("minute")) -> MICROS_PER_MINUTE,
    DateTimeUtils.parseTruncLevel(UTF8String.fromString("hour")) -> MICROS_PER_HOUR,
    DateTimeUtils.parseTruncLevel(UTF8String.fromString("day")) -> MICROS_PER_DAY
  )

  // Aggregates are left out: a copy of an aggregate function names its buffer anew.
  def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case operator @ (_: ProjectExec | _: FilterExec | _: ExpandExec | _: StableSortExec |
        _: BaseJoinExec) =>
      operator.transformExpressionsUp(replacements)
  }

  private[plan] val replacements: PartialFunction[Expression, Expression] = {
    case hour @ Hour(time, _) if isUtc(hour, time) =>
      UnitsWithin(time, MICROS_PER_HOUR, MICROS_PER_DAY)
    case minute @ Minute(time, _) if isUtc(minute, time) =>
      UnitsWithin(time, MICROS_PER_MINUTE, MICROS_PER_HOUR)
    case cast @ Cast(time, DateType, _, _) if isUtc(cast, time) => EpochDay(time)
    case trunc @ TruncTimestamp(Literal(level: UTF8String, _), time, _) if isUtc(trunc, time) =>
      MicrosByLevel
        .get(DateTimeUtils.parseTruncLevel(level))
        .fold[Expression](trunc)(StartOfUnit(time, _))
  }

  private def isUtc(call: TimeZoneAwareExpression, time: Expression): Boolean =
    time.dataType == TimestampNTZType ||
      (time.dataType == TimestampType && call.zoneId.normalized == ZoneOffset.UTC)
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
