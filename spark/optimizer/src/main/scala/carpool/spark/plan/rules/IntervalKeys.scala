package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.{ArrayBasedMapData, ArrayData, GenericArrayData, MapData}
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.CalendarInterval

import carpool.metadata.common.UserError

/**
 * Replaces each calendar interval in a key by a struct of its three numbers. Spark compares keys by
 * their bytes, and leaves in a null interval's 16 bytes whatever the row before had there, which
 * would split one group into several. Spark itself refuses such keys for windows and joins.
 */
object IntervalKeys extends Rule[LogicalPlan] {

  private val Numbers =
    new StructType().add("months", IntegerType).add("days", IntegerType).add("micros", LongType)

  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case aggregate: Aggregate if aggregate.expressions.exists(_.exists(holdsInterval)) =>
      val keys = ExpressionSet(aggregate.groupingExpressions)
      aggregate.copy(
        groupingExpressions = aggregate.groupingExpressions.map(asNumbers),
        aggregateExpressions = aggregate.aggregateExpressions.map { column =>
          result(column, keys) match {
            case named: NamedExpression => named
            case value =>
              Alias(value, column.name)(column.exprId, column.qualifier, Some(column.metadata))
          }
        }
      )
  }

  private def result(value: Expression, keys: ExpressionSet): Expression = value match {
    case _ if keys.contains(value) => converted(asNumbers(value), value.dataType)
    case call: AggregateExpression if comparesNestedIntervals(call) =>
      call.aggregateFunction match {
        case function @ (_: Count | _: CollectList | _: CollectSet | _: Mode) =>
          val overNumbers = function.mapChildren(asNumbers).asInstanceOf[AggregateFunction]
          converted(call.copy(aggregateFunction = overNumbers), call.dataType)
        case _: First | _: Last => call // A repeated value changes neither.
        case other =>
          throw new UserError(
            s"${other.prettyName}(DISTINCT ...) can't compare values that hold a calendar " +
              "interval. Use SELECT DISTINCT in a subquery first."
          )
      }
    case _: AggregateExpression => value
    case _ => value.mapChildren(result(_, keys))
  }

  /** An argument that is itself a null interval is skipped, so it needs no care. */
  private def comparesNestedIntervals(call: AggregateExpression): Boolean = {
    val function = call.aggregateFunction
    (call.isDistinct || function.isInstanceOf[CollectSet] || function.isInstanceOf[Mode]) &&
    function.children.exists(it => it.dataType != CalendarIntervalType && holdsInterval(it))
  }

  private def holdsInterval(value: Expression): Boolean =
    withNumbers(value.dataType) != value.dataType

  private def asNumbers(value: Expression): Expression =
    converted(value, withNumbers(value.dataType))

  private def converted(value: Expression, to: DataType): Expression =
    if (value.dataType == to) value else ConvertIntervals(value, to)

  private def withNumbers(dataType: DataType): DataType = dataType match {
    case CalendarIntervalType => Numbers
    case ArrayType(element, nulls) => ArrayType(withNumbers(element), nulls)
    case MapType(key, value, nulls) => MapType(withNumbers(key), withNumbers(value), nulls)
    case StructType(fields) =>
      StructType(fields.map(field => field.copy(dataType = withNumbers(field.dataType))))
    case other => other
  }
}

/** Turns the intervals in a value into structs of their numbers, or back, as `dataType` says. */
final case class ConvertIntervals(child: Expression, dataType: DataType)
    extends UnaryExpression
    with CodegenFallback {

  override protected def nullSafeEval(value: Any): Any = convert(value, child.dataType, dataType)

  private def convert(value: Any, from: DataType, to: DataType): Any = (value, from, to) match {
    case (interval: CalendarInterval, _, _: StructType) =>
      InternalRow(interval.months, interval.days, interval.microseconds)
    case (row: InternalRow, _, CalendarIntervalType) =>
      new CalendarInterval(row.getInt(0), row.getInt(1), row.getLong(2))
    case (row: InternalRow, from: StructType, to: StructType) =>
      InternalRow.fromSeq(from.indices.map { i =>
        if (row.isNullAt(i)) null
        else convert(row.get(i, from(i).dataType), from(i).dataType, to(i).dataType)
      })
    case (array: ArrayData, from: ArrayType, to: ArrayType) =>
      convertAll(array, from.elementType, to.elementType)
    case (map: MapData, from: MapType, to: MapType) =>
      new ArrayBasedMapData(
        convertAll(map.keyArray(), from.keyType, to.keyType),
        convertAll(map.valueArray(), from.valueType, to.valueType)
      )
    case _ => value
  }

  private def convertAll(array: ArrayData, from: DataType, to: DataType): ArrayData =
    new GenericArrayData(array.toObjectArray(from).map(convert(_, from, to)))

  override protected def withNewChildInternal(newChild: Expression): Expression =
    copy(child = newChild)
}
