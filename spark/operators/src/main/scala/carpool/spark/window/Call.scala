package carpool.spark.window

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._
import org.apache.spark.sql.types.DayTimeIntervalType.DAY

/** A call of a window function, of a kind that code can be generated for. */
private sealed trait Call

private object Call {

  /** `lag` or `lead`: `input` of the row that is `rows` after the current one. */
  final case class Shifted(input: Expression, rows: Int, default: Expression) extends Call

  /** An aggregate over a frame. Spark defines the ranking functions as such too. */
  final case class Folded(function: DeclarativeAggregate, frame: Frame) extends Call

  def allIn(columns: Seq[NamedExpression]): Seq[WindowExpression] =
    columns.flatMap(_.collect { case call: WindowExpression => call }).distinct

  def of(call: WindowExpression, order: Seq[SortOrder]): Option[Call] = {
    def folded(function: DeclarativeAggregate) = {
      val steps =
        function.initialValues ++ function.updateExpressions :+ function.evaluateExpression
      if (steps.exists(_.exists(_.isInstanceOf[CodegenFallback]))) None
      else Frame.of(call.windowSpec.frameSpecification, order).map(Folded(function, _))
    }
    call.windowFunction match {
      case shift: FrameLessOffsetWindowFunction if !shift.ignoreNulls =>
        val default = shift.default match {
          case Literal(null, _) => Literal(null, shift.dataType)
          case other => other
        }
        val rows = IntegerLiteral.unapply(shift.offset).filter(_ => default.dataType != NullType)
        rows.map(Shifted(shift.input, _, default))
      case _: OffsetWindowFunction => None
      case function: AggregateWindowFunction => folded(function)
      case AggregateExpression(function: DeclarativeAggregate, _, false, None, _) =>
        folded(function)
      case _ => None
    }
  }
}

/** The rows from `first` to `last`, both included. No bound means the partition's own end. */
private final case class Frame(first: Option[Bound], last: Option[Bound])

private object Frame {
  def of(frame: WindowFrame, order: Seq[SortOrder]): Option[Frame] = frame match {
    case SpecifiedWindowFrame(_, UnboundedPreceding, UnboundedFollowing) => Some(Frame(None, None))
    case SpecifiedWindowFrame(kind, UnboundedPreceding, upper) =>
      Bound.of(kind, upper, order).map(last => Frame(None, Some(last)))
    case SpecifiedWindowFrame(kind, lower, upper) =>
      for (first <- Bound.of(kind, lower, order); last <- Bound.of(kind, upper, order))
        yield Frame(Some(first), Some(last))
    case _ => None
  }
}

/** An end of a frame, which moves with the current row. */
private sealed trait Bound

private object Bound {
  final case class Rows(offset: Int) extends Bound

  /** Where a row would be sorted whose keys are `keys`, which are computed from the current row. */
  final case class Range(keys: Seq[Expression]) extends Bound

  /** The same expressions as in Spark's `WindowEvaluatorFactoryBase`. */
  private def moved(key: Expression, step: Expression): Option[Expression] = {
    val zone = Some(SQLConf.get.sessionLocalTimeZone)
    PartialFunction.condOpt((key.dataType, step.dataType)) {
      case (DateType, IntegerType) => DateAdd(key, step)
      case (DateType, _: YearMonthIntervalType) => DateAddYMInterval(key, step)
      case (DateType, DayTimeIntervalType(DAY, DAY)) => DateAdd(key, ExtractANSIIntervalDays(step))
      case (TimestampType | TimestampNTZType, _: YearMonthIntervalType) =>
        TimestampAddYMInterval(key, step, zone)
      case (TimestampType | TimestampNTZType, CalendarIntervalType | _: DayTimeIntervalType) =>
        TimestampAddInterval(key, step, zone)
      case (decimal: DecimalType, _: DecimalType) => DecimalAddNoOverflowCheck(key, step, decimal)
      case (number: NumericType, same) if number == same => Add(key, step)
    }
  }

  def of(kind: FrameType, bound: Expression, order: Seq[SortOrder]): Option[Bound] =
    (kind, bound, order) match {
      case (RowFrame, CurrentRow, _) => Some(Rows(0))
      case (RowFrame, IntegerLiteral(offset), _) => Some(Rows(offset))
      case (RangeFrame, CurrentRow, _) => Some(Range(order.map(_.child)))
      case (RangeFrame, offset: Literal, Seq(key)) =>
        val step = if (key.isAscending) offset else UnaryMinus(offset)
        moved(key.child, step).map(bound => Range(Seq(bound)))
      case _ => None
    }
}
