package carpool.spark.plan.rules

import java.time.{Instant, LocalTime, ZoneId}

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.DataType
import org.apache.spark.unsafe.types.UTF8String

/**
 * A text that is about to be cast to a timestamp. If it is only a time of day, such as `08:30`, Spark
 * would read the clock for its date. This gives it the date at `nowMicros`.
 */
final case class WithDate(child: Expression, nowMicros: Long, zone: String)
    extends UnaryExpression {
  override def dataType: DataType = child.dataType

  override def nullIntolerant: Boolean = true

  def complete(text: UTF8String): UTF8String = WithDate
    .instantOf(text, DateTimeUtils.microsToInstant(nowMicros), ZoneId.of(zone))
    .fold(text)(time => UTF8String.fromString(s"$time"))

  override protected def nullSafeEval(text: Any): Any = complete(text.asInstanceOf[UTF8String])

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("withDate", this)
    defineCodeGen(context, result, text => s"$self.complete($text)")
  }

  override protected def withNewChildInternal(other: Expression): WithDate = copy(child = other)
}

object WithDate {

  /** None unless the text is a valid time of day without a date. */
  def instantOf(text: UTF8String, now: => Instant, zone: => ZoneId): Option[Instant] =
    if (beginsWithAYear(text)) None
    else
      Try {
        val (parts, ownZone, isOnlyATime) = DateTimeUtils.parseTimestampString(text)
        Option.when(isOnlyATime && parts.nonEmpty) {
          val within = ownZone.getOrElse(zone)
          val time = LocalTime.of(parts(3), parts(4), parts(5), parts(6) * 1000)
          now.atZone(within).toLocalDate.atTime(time).atZone(within).toInstant
        }
      }.toOption.flatten

  /** It spares most texts a second parse. */
  private def beginsWithAYear(text: UTF8String): Boolean =
    text.numBytes > 4 && text.getByte(4) == '-' && text.getByte(2).toChar.isDigit &&
      text.getByte(1).toChar.isDigit
}
