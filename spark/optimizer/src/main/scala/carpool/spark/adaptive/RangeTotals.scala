package carpool.spark.adaptive

import scala.collection.mutable

import carpool.spark.adaptive.WindowNeeds.{frameOf, functionOf, isWhole}
import carpool.spark.sort.ColumnKind
import carpool.spark.window.CompiledWindowExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.types._

/**
 * Writes window functions with unbounded frames in terms of three kinds of columns, and collects those
 * that it has used. [[WindowNeeds]] has made sure that this is exact.
 *
 * @param isHot whether a row's key is cut into ranges. If not, its combined columns are null.
 */
private final class RangeTotals(order: Seq[SortOrder], isHot: Expression) {
  import RangeTotals._

  private val localColumns, totalColumns, combinedColumns =
    mutable.LinkedHashMap.empty[(Expression, SpecifiedWindowFrame), Alias]

  /** Window functions over the rows of the row's own range. */
  def locals: Seq[Alias] = localColumns.values.toSeq

  /** Window functions that have a range's totals at its last row. */
  def totals: Seq[Alias] = totalColumns.values.toSeq

  /** The same columns as aggregates, if none of them depends on the order of a range's rows. */
  def totalsInAnyOrder: Option[Seq[Alias]] = {
    val all = totalColumns.toSeq.collect {
      case ((function: AggregateFunction, _), column) if ignoresOrder(function) =>
        Alias(CheckedSums.inAnyOrder(function), column.name)(column.exprId)
    }
    Option.when(all.size == totalColumns.size)(all)
  }

  /** Window functions over a key's totals, in the order of its ranges. */
  def combined: Seq[Alias] = combinedColumns.values.toSeq

  def valueOf(call: WindowExpression): Expression = functionOf(call) match {
    case function @ (_: RowNumber | _: Rank) => toInt(position(function), function)
    case rank: DenseRank => toInt(plus(before(rank), local(rank, RunningRows)), rank)
    case PercentRank(keys) =>
      If(size > 1L, Divide(toDouble(position(Rank(keys)) - 1L), toDouble(size - 1L)), Literal(0.0))
    case _: CumeDist =>
      Divide(toDouble(plus(before(Rows), local(Rows, frameOf(call)))), toDouble(size))
    case NTile(buckets) => Cast(bucket(position(RowNumber()) - 1L, toLong(buckets)), IntegerType)
    case sum: Sum if CheckedSums.isOne(sum) => CheckedSums.fromParts(sum, aggregate(_, call))
    case sum: Sum if lacksSpareDigits(sum) =>
      val unbounded = UnboundedSum(sum.child)
      def value(column: Expression) = unbounded.decoded(column)
      if (isWhole(call)) fitted(value(whole(unbounded)), sum)
      else added(value(before(unbounded)), value(local(unbounded, frameOf(call))), sum)
    case function => aggregate(function, call)
  }

  private def aggregate(function: Expression, call: WindowExpression): Expression =
    if (isWhole(call)) whole(function) else running(function, local(function, frameOf(call)))

  private def size: Expression = whole(Rows)

  private def position(ranking: Expression): Expression =
    plus(before(Rows), local(ranking, RunningRows))

  /** As in Spark, the first buckets have one row more than the others. */
  private def bucket(index: Expression, buckets: Expression): Expression = {
    val (small, larger) = (IntegralDivide(size, buckets), Remainder(size, buckets))
    val inLarger = Multiply(larger, small + 1L)
    If(
      LessThan(index, inLarger),
      IntegralDivide(index, small + 1L),
      Add(larger, IntegralDivide(Subtract(index, inLarger), small))
    ) + 1L
  }

  private def whole(function: Expression): Expression =
    If(isHot, fitted(combine(function, Whole), function), local(function, Whole))

  private def running(function: Expression, own: Attribute): Expression = function match {
    case _: Count => plus(before(function), own)
    case _: Min => Least(Seq(before(function), own))
    case _: Max => Greatest(Seq(before(function), own))
    case First(_, true) => Coalesce(Seq(before(function), own))
    case First(_, false) => If(IsNotNull(before(Rows)), before(function), own)
    case Last(_, true) => Coalesce(Seq(own, before(function)))
    case Last(_, false) => own
    case sum: Sum =>
      val earlier = before(sum)
      added(
        earlier,
        if (own.dataType == earlier.dataType) own else Cast(own, earlier.dataType),
        sum
      )
  }

  private def added(earlier: Expression, later: Expression, sum: Sum): Expression = {
    val both = earlier.dataType match {
      case decimal: DecimalType => DecimalAddNoOverflowCheck(earlier, later, decimal)
      case _ => Add(earlier, later, sum.evalContext)
    }
    fitted(Coalesce(Seq(both, earlier, later)), sum)
  }

  /** A sum of sums of decimals has more digits than the function's result. */
  private def fitted(value: Expression, function: Expression): Expression = function match {
    case Sum(_, _) if function.dataType != LongType =>
      CheckOverflow(value, function.dataType.asInstanceOf[DecimalType], nullOnOverflow = false)
    case _ => value
  }

  private def local(function: Expression, frame: SpecifiedWindowFrame): Attribute =
    column(localColumns, function, frame)

  /** Over the key's earlier ranges; null if they have no rows. */
  private def before(function: Expression): Attribute = combine(function, Earlier)

  private def combine(function: Expression, frame: SpecifiedWindowFrame): Attribute = {
    val total = column(totalColumns, function, RunningRows)
    val overTotals = function match {
      case _: Count | _: DenseRank => Sum(toLong(total))
      case sum: UnboundedSum => UnboundedSum(sum.decoded(total))
      case _ => function.withNewChildren(Seq(total))
    }
    column(combinedColumns, overTotals, frame).withNullability(true)
  }

  private def column(
      columns: mutable.Map[(Expression, SpecifiedWindowFrame), Alias],
      function: Expression,
      frame: SpecifiedWindowFrame
  ): Attribute =
    columns.getOrElseUpdate((function, frame), over(function, frame, order)).toAttribute
}

private object RangeTotals {
  val Rows: Expression = Count(Literal(1))
  val Whole = SpecifiedWindowFrame(RowFrame, UnboundedPreceding, UnboundedFollowing)
  val RunningRows = SpecifiedWindowFrame(RowFrame, UnboundedPreceding, CurrentRow)
  private val Earlier = SpecifiedWindowFrame(RowFrame, UnboundedPreceding, Literal(-1))

  /** A window operator goes by its own keys and order. Only a `RANGE` frame must name one too. */
  def over(
      function: Expression,
      frame: SpecifiedWindowFrame,
      order: Seq[SortOrder] = Nil
  ): Alias = {
    val call = function match {
      case _: WindowFunction => function
      case aggregate => aggregate.asInstanceOf[AggregateFunction].toAggregateExpression()
    }
    val spec = WindowSpecDefinition(Nil, if (frame.frameType == RangeFrame) order else Nil, frame)
    Alias(WindowExpression(call, spec), function.prettyName)()
  }

  /** Other sums of decimals have ten digits more than their values: enough for 10^10 rows a range. */
  private def lacksSpareDigits(sum: Sum) = sum.dataType match {
    case decimal: DecimalType => decimal.precision == DecimalType.MAX_PRECISION
    case _ => false
  }

  /** Of equal doubles or collated strings, `min` keeps the first. */
  private def ignoresOrder(function: AggregateFunction) = (function, function.dataType) match {
    case (_: Count | _: Sum, _) => true
    case (_: Min | _: Max, kind) => ColumnKind.of(kind) == ColumnKind.INTEGER
    case _ => false
  }

  private implicit final class Arithmetic(private val value: Expression) extends AnyVal {
    def +(other: Long): Expression = Add(value, Literal(other))
    def -(other: Long): Expression = Subtract(value, Literal(other))
    def >(other: Long): Expression = GreaterThan(value, Literal(other))
  }

  private def plus(earlier: Expression, own: Expression): Expression =
    Add(Coalesce(Seq(earlier, Literal(0L))), toLong(own))

  private def toLong(value: Expression): Expression = Cast(value, LongType)
  private def toDouble(value: Expression): Expression = Cast(value, DoubleType)

  private def toInt(position: Expression, ranking: Expression): Expression = {
    val message = Literal(CompiledWindowExec.tooManyRows(ranking.prettyName))
    val error = RaiseError(message).copy(dataType = IntegerType)
    If(position > Int.MaxValue.toLong, error, Cast(position, IntegerType))
  }
}
