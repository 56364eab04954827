package carpool.spark.adaptive

import java.time.ZoneOffset

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.util.{DateTimeUtils, UnsafeRowUtils}
import org.apache.spark.sql.execution.window.{WindowExec, WindowExecBase}
import org.apache.spark.sql.types._

/**
 * Says what a window's functions need from the other ranges of a key that is cut into ranges.
 *
 * @param fixedLayout why the window's rows must keep their partitions and their order, if they must
 */
private final class WindowNeeds(window: WindowExecBase, fixedLayout: Option[String] = None) {
  import WindowNeeds._

  val calls: Seq[WindowExpression] =
    window.windowExpression.flatMap(_.collect { case call: WindowExpression => call }).distinct

  /** Calls that need rows near the range, and calls that need totals. */
  val (bounded, unbounded) = calls.partition { call =>
    frameOf(call).lower != UnboundedPreceding && frameOf(call).upper != UnboundedFollowing
  }

  private def offsets(kind: FrameType): Seq[Expression] = bounded
    .map(frameOf)
    .filter(_.frameType == kind)
    .flatMap(frame => Seq(frame.lower, frame.upper))
    .filter(_ != CurrentRow)

  private val rowOffsets = 0L +: offsets(RowFrame).map(_.eval().asInstanceOf[Int].toLong)
  val rowsBefore: Long = -rowOffsets.min
  val rowsAfter: Long = rowOffsets.max

  /** The offsets of `RANGE` frames. */
  val valueOffsets: Seq[Expression] = offsets(RangeFrame)

  val isOfWholePartitions: Boolean = window.orderSpec.isEmpty && calls.forall(isWhole)

  val keepsPeersTogether: Boolean = calls.exists { call =>
    call.windowFunction.isInstanceOf[RankLike] ||
    frameOf(call).frameType == RangeFrame && !isWhole(call)
  }

  /** Why no split would give exactly the same rows. */
  val obstacle: Option[String] =
    if (!window.isInstanceOf[WindowExec]) Some("calls a Python function")
    else if (fixedLayout.nonEmpty) fixedLayout
    else if (!window.expressions.forall(_.deterministic)) Some("is not deterministic")
    else if (!window.partitionSpec.map(_.dataType).forall(isEqualByBytes))
      Some("has a key that is collated or nested")
    else if (rowsBefore + rowsAfter > MaxEdgeRows)
      Some(s"has frames of over $MaxEdgeRows rows")
    else if (!valueOffsets.forall(isPlainDistance))
      Some("has a RANGE frame of months, or of days in a time zone")
    else calls.flatMap(obstacleOf).headOption

  private def obstacleOf(call: WindowExpression): Option[String] = {
    val frame = frameOf(call)
    def name = functionOf(call).prettyName
    val isRunning = frame.lower == UnboundedPreceding && frame.upper == CurrentRow
    val endsOneBefore = frame.lower == UnboundedPreceding && frame.frameType == RowFrame &&
      IntegerLiteral.unapply(frame.upper).contains(-1)
    call.windowFunction match {
      case shift: FrameLessOffsetWindowFunction =>
        Option.when(shift.ignoreNulls)(s"has $name() with IGNORE NULLS")
      case _ if bounded.contains(call) => None
      case _: RowNumberLike | _: RankLike => None
      case _ if !isWhole(call) && !isRunning && !endsOneBefore =>
        Some(s"has $name() over an unbounded frame that is neither running nor the whole partition")
      case AggregateExpression(function, _, false, None, _) =>
        function match {
          case _: Count | _: Min | _: Max | _: First => None
          case last: Last if last.ignoreNulls || !endsOneBefore => None
          case sum: Sum if isExact(sum) => None
          case _ if function.dataType == DoubleType =>
            Some(s"has $name() of doubles, which ranges would round differently")
          case _ => Some(s"has $name(), whose results for ranges cannot be combined exactly")
        }
      case _ => Some(s"has $name(), whose results for ranges cannot be combined exactly")
    }
  }

  /** A sum that overflows to null would be taken for that of no rows. */
  private def isExact(sum: Sum): Boolean = (sum.dataType, sum.evalContext.evalMode) match {
    case (LongType, mode) => mode != EvalMode.TRY
    case (_: DecimalType, mode) => mode == EvalMode.ANSI
    case _ => false
  }

  /** Whether a later value's frame never starts or ends before an earlier one's. */
  private def isPlainDistance(offset: Expression): Boolean =
    (window.orderSpec.head.dataType, offset.dataType) match {
      case (_: NumericType, _) | (DateType, IntegerType) => true
      case (TimestampNTZType, _: DayTimeIntervalType) => true
      case (TimestampType, _: DayTimeIntervalType) =>
        DateTimeUtils.getZoneId(window.conf.sessionLocalTimeZone).normalized == ZoneOffset.UTC
      case _ => false
    }

  /** The `ORDER BY` value at which a frame's bound lies for this one, unless that overflows. */
  def shifted(value: Any, offset: Expression): Option[Any] = {
    val key = window.orderSpec.head
    val stored = key.dataType match {
      case DateType => IntegerType
      case TimestampType | TimestampNTZType => LongType
      case number => number
    }
    val distance = if (key.dataType == stored) offset else Literal(offset.eval(), stored)
    val exactly = NumericEvalContext(EvalMode.ANSI)
    val step = if (key.isAscending) distance else UnaryMinus(distance, failOnError = true)
    val moved = stored match {
      case decimal: DecimalType =>
        val sum = DecimalAddNoOverflowCheck(Literal(value, stored), step, decimal)
        CheckOverflow(sum, decimal, nullOnOverflow = false)
      case _ => Add(Literal(value, stored), step, exactly)
    }
    Try(moved.eval()).toOption
  }
}

private object WindowNeeds {

  /** Each range's edge rows are broadcast. */
  private val MaxEdgeRows = 10000

  def frameOf(call: WindowExpression): SpecifiedWindowFrame =
    call.windowSpec.frameSpecification.asInstanceOf[SpecifiedWindowFrame]

  def isWhole(call: WindowExpression): Boolean =
    frameOf(call).lower == UnboundedPreceding && frameOf(call).upper == UnboundedFollowing

  def functionOf(call: WindowExpression): Expression = call.windowFunction match {
    case aggregate: AggregateExpression => aggregate.aggregateFunction
    case other => other
  }

  /** Spark has normalised floating-point keys by now. */
  private def isEqualByBytes(key: DataType): Boolean = key match {
    case _: ArrayType | _: StructType | _: MapType | _: UserDefinedType[_] => false
    case _ => UnsafeRowUtils.isBinaryStable(key) && key != CalendarIntervalType
  }
}
