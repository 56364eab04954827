package carpool.spark.operators

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.aggregate._
import org.apache.spark.sql.types._

/** What [[Repeatable]] knows about aggregation. */
object Aggregates {

  /**
   * Whether each group's result is the same, bit for bit, however its rows are ordered and however
   * they are regrouped by spills. Only functions known to be so count.
   */
  def ignoresOrder(aggregate: BaseAggregateExec): Boolean =
    // Of keys that a collation calls equal, the first one met names the group.
    aggregate.groupingExpressions.forall(key => UnsafeRowUtils.isBinaryStable(key.dataType)) &&
      aggregate.groupingExpressions.forall(_.deterministic) &&
      aggregate.aggregateExpressions.forall { call =>
        call.deterministic && ignoresOrder(call.aggregateFunction)
      }

  private def ignoresOrder(function: AggregateFunction): Boolean = function match {
    case _: Count | _: BitAggregate | _: FloatExtreme => true
    case _: HyperLogLogPlusPlus | _: BloomFilterAggregate => true
    case _: Min | _: Max => equalMeansIdentical(function.dataType)
    // An overflow on the way depends on the order. It may wrap round or fail the job, but it must
    // not become a null.
    case sum: Sum =>
      sum.dataType match {
        case LongType | _: DayTimeIntervalType | _: YearMonthIntervalType =>
          sum.evalContext.evalMode != EvalMode.TRY
        case _: DecimalType => sum.evalContext.evalMode == EvalMode.ANSI
        case _ => false
      }
    case _ => false
  }

  private def equalMeansIdentical(dataType: DataType): Boolean = dataType match {
    case FloatType | DoubleType => false
    case ArrayType(element, _) => equalMeansIdentical(element)
    case StructType(fields) => fields.forall(field => equalMeansIdentical(field.dataType))
    case _: UserDefinedType[_] => false
    case other => UnsafeRowUtils.isBinaryStable(other)
  }

  /** Replaces `min` and `max` of floating-point numbers by ones that ignore order. */
  def withFloatExtremes(aggregate: BaseAggregateExec): BaseAggregateExec = {
    def isFloat(value: Expression) = value.dataType == FloatType || value.dataType == DoubleType
    aggregate.transformExpressions {
      case Max(value) if isFloat(value) => FloatExtreme(value, greatest = true)
      case Min(value) if isFloat(value) => FloatExtreme(value, greatest = false)
    }
  }

  /** The same aggregation by a stable sort: each group's rows are folded once, in arrival order. */
  def bySorting(aggregate: BaseAggregateExec, child: SparkPlan): SparkPlan = {
    val order = aggregate.groupingExpressions.map(SortOrder(_, Ascending))
    val sorted = SortOrder.orderingSatisfies(child.outputOrdering, order)
    SortAggregateExec(
      aggregate.requiredChildDistributionExpressions,
      aggregate.isStreaming,
      aggregate.numShufflePartitions,
      aggregate.groupingExpressions,
      aggregate.aggregateExpressions,
      aggregate.aggregateAttributes,
      aggregate.initialInputBufferOffset,
      aggregate.resultExpressions,
      if (sorted) child else StableSortExec(order, child)
    )
  }

  /**
   * The aggregate's rows in the order of its keys, which no two of them share.
   *
   * @param withResults copies the aggregate with other result expressions
   */
  def sortedByKeys(aggregate: BaseAggregateExec)(
      withResults: Seq[NamedExpression] => SparkPlan
  ): SparkPlan = {
    def sorted(keys: Seq[Attribute], plan: SparkPlan) =
      StableSortExec(keys.map(SortOrder(_, Ascending)), plan)

    val keys = aggregate.groupingExpressions.map(_.toAttribute)
    val results = aggregate.resultExpressions
    val shown = keysInResults(aggregate)
    if (shown.size == keys.size && results.forall(_.deterministic)) sorted(shown, aggregate)
    // Only a final aggregate gets here: a partial one returns its keys and buffers as they are.
    else ProjectExec(results, sorted(keys, withResults(keys ++ aggregate.aggregateAttributes)))
  }

  /** For each key that the aggregate returns as it is, the column that has it. */
  def keysInResults(aggregate: BaseAggregateExec): Seq[Attribute] =
    aggregate.groupingExpressions.flatMap { key =>
      aggregate.resultExpressions.collectFirst {
        case column: Attribute if column.exprId == key.exprId => column
        case alias @ Alias(column: Attribute, _) if column.exprId == key.exprId => alias.toAttribute
      }
    }
}
