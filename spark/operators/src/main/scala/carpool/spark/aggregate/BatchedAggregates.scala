package carpool.spark.aggregate

import carpool.spark.operators.{Aggregates, StableSortExec}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateFunction, DeclarativeAggregate}
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate._
import org.apache.spark.sql.types.DecimalType

/**
 * Puts a [[BatchedAggregateExec]] in place of each aggregate with keys that it can stand in for, and
 * of the sort that goes with it. The plan must be repeatable. No row changes, and no order that
 * matters, so this need not come before a fingerprint. See journal/batched-aggregate.md.
 */
object BatchedAggregates {

  def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case hash: HashAggregateExec if suits(hash) => batched(hash, hash.child)
    case fold: SortAggregateExec if suits(fold) =>
      val rows = fold.child match {
        case StableSortExec(order, unsorted) if isBy(order, fold.groupingExpressions) => unsorted
        case sorted => sorted
      }
      val aggregate = batched(fold, rows)
      if (canSort(aggregate)) aggregate.copy(isSorted = true)
      else
        Aggregates.sortedByKeys(aggregate)(results => aggregate.copy(resultExpressions = results))
    case StableSortExec(order, aggregate: BatchedAggregateExec)
        if canSort(aggregate) && isBy(order, Aggregates.keysInResults(aggregate)) &&
          order.size == aggregate.groupingExpressions.size =>
      aggregate.copy(isSorted = true)
  }

  /** For `carpool explain`: a sentence for each aggregate of the plan that is left to Spark. */
  def fallbacksIn(plan: SparkPlan): Seq[String] = plan.flatMap {
    case aggregate: BaseAggregateExec if aggregate.groupingExpressions.nonEmpty =>
      val keys = aggregate.groupingExpressions.map(_.name).mkString(", ")
      whyNot(aggregate).map(reason => s"The aggregate by $keys runs in Spark's operator: $reason.")
    case _ => None
  }

  private def suits(aggregate: BaseAggregateExec) =
    aggregate.groupingExpressions.nonEmpty && whyNot(aggregate).isEmpty

  private def whyNot(aggregate: BaseAggregateExec): Option[String] = {
    val functions = aggregate.aggregateExpressions.map(_.aggregateFunction)
    val buffers = functions.flatMap(_.aggBufferAttributes).map(_.dataType)
    // Beside such a buffer Spark keeps a sum in an object, where it may overflow and come back.
    def mayOverflowUnseen = !buffers.forall(UnsafeRow.isMutable) && functions.exists { function =>
      function.aggBufferAttributes.exists(buffer => buffer.name == "sum" && isWidest(buffer))
    }
    functions
      .find(!_.isInstanceOf[DeclarativeAggregate])
      .map(function => s"${function.prettyName}() keeps its state in a form of its own")
      .orElse(aggregate.groupingExpressions.collectFirst {
        case key if !UnsafeRowUtils.isBinaryStable(key.dataType) => s"${key.name} has a collation"
      })
      .orElse(aggregate.expressions.view.flatMap(_.collectFirst(Random)).headOption)
      .orElse(functions.view.flatMap(interpretedInUpdate).headOption)
      .orElse(Option.when(mayOverflowUnseen) {
        "it sums decimals of 38 digits beside a string or a nested value"
      })
  }

  private val Random: PartialFunction[Expression, String] = {
    case call if !call.deterministic && call.children.forall(_.deterministic) =>
      s"${call.prettyName}() is not deterministic"
  }

  /** Such an expression needs a whole row, and an update has only variables. */
  private def interpretedInUpdate(function: AggregateFunction): Option[String] =
    Option
      .when(FoldPlan.evaluatedForEveryRow(function).isEmpty)(function)
      .flatMap(_.collectFirst {
        case call: CodegenFallback if call.children.nonEmpty =>
          s"Spark generates no code for ${call.prettyName}() within ${function.prettyName}()"
      })

  private def isWidest(buffer: Attribute) = PartialFunction.cond(buffer.dataType) {
    case decimal: DecimalType => decimal.precision == DecimalType.MAX_PRECISION
  }

  private def canSort(aggregate: BatchedAggregateExec) =
    aggregate.groupingExpressions.forall(key => PackedValue.keepsOrder(key.dataType))

  private def isBy(order: Seq[SortOrder], keys: Seq[Expression]) =
    order.corresponds(keys) { (by, key) =>
      by.isAscending && by.nullOrdering == NullsFirst && by.child.semanticEquals(key)
    }

  private def batched(aggregate: BaseAggregateExec, child: SparkPlan) = BatchedAggregateExec(
    aggregate.requiredChildDistributionExpressions,
    aggregate.groupingExpressions,
    aggregate.aggregateExpressions,
    aggregate.aggregateAttributes,
    aggregate.initialInputBufferOffset,
    aggregate.resultExpressions,
    isSorted = false,
    child
  )
}
