package carpool.spark.window

import carpool.spark.operators.StableSortExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.types._

/**
 * Puts a [[CompiledWindowExec]] in place of each window operator that it can stand in for. No row
 * changes, so this need not come before a fingerprint. See journal/window-operator.md.
 */
object CompiledWindows {

  /**
   * @param firstIndex where row indexes and each partition's count of rows start. Tests start near
   *   2^31, to cross that limit with a few rows.
   */
  def apply(plan: SparkPlan, firstIndex: Long = 0): SparkPlan = plan.transformUp {
    case limit @ WindowGroupLimitExec(keys, order, _: RowNumber, rows, _, child)
        if rows > 0 && whyNot(limit, keys).isEmpty =>
      CompiledWindowExec(Nil, keys, order, Some(rows), firstIndex, pulled(child))
    case window @ WindowExec(columns, keys, order, child) if whyNot(window).isEmpty =>
      child match {
        case limit @ CompiledWindowExec(Seq(), `keys`, `order`, _, _, _) =>
          limit.copy(windowExpression = columns)
        case _ => CompiledWindowExec(columns, keys, order, None, firstIndex, pulled(child))
      }
  }

  /** For `carpool explain`: a sentence for each window of the plan that is left to Spark. */
  def fallbacksIn(plan: SparkPlan): Seq[String] = plan.flatMap {
    case window: WindowExec =>
      val keys = window.partitionSpec.flatMap(_.references).map(_.name).mkString(", ")
      val name = if (keys.isEmpty) "with no PARTITION BY" else s"by $keys"
      whyNot(window).map(reason => s"The window $name runs in Spark's operator: $reason.")
    case _ => None
  }

  private def whyNot(window: WindowExec): Option[String] =
    whyNot(window, window.partitionSpec).orElse {
      Call.allIn(window.windowExpression).find(Call.of(_, window.orderSpec).isEmpty).map { call =>
        val name = call.windowFunction match {
          case aggregate: AggregateExpression => aggregate.aggregateFunction.prettyName
          case other => other.prettyName
        }
        s"Carpool generates no code for $name() with this frame and these options"
      }
    }

  private def whyNot(operator: SparkPlan, keys: Seq[Expression]): Option[String] =
    if (!operator.expressions.forall(_.deterministic)) Some("it is not deterministic")
    else
      keys
        .find(key => !key.foldable && !(key.isInstanceOf[Attribute] && equalAsBytes(key.dataType)))
        .map(key => s"it has a key of type ${key.dataType.sql}")

  /** Partitions are told apart by their keys' bits. */
  private[window] def equalAsBytes(dataType: DataType): Boolean = dataType match {
    case BooleanType | ByteType | ShortType | IntegerType | LongType | _: DecimalType => true
    case DateType | TimestampType | TimestampNTZType => true
    case _: StringType => UnsafeRowUtils.isBinaryStable(dataType)
    case _ => false
  }

  /** A sort by no keys only puts the rows in pages. */
  private def pulled(child: SparkPlan): SparkPlan = child match {
    case _: StableSortExec => child
    case _ => StableSortExec(Nil, child)
  }
}
