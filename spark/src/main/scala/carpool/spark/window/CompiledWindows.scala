package carpool.spark.window

import carpool.spark.plan.rules.StableSortExec
import org.apache.spark.sql.catalyst.expressions._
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
        if rows > 0 && hasPlainKeys(limit, keys) =>
      CompiledWindowExec(Nil, keys, order, Some(rows), firstIndex, pulled(child))
    case window @ WindowExec(columns, keys, order, child)
        if hasPlainKeys(window, keys) && Call.allIn(columns).forall(Call.of(_, order).isDefined) =>
      child match {
        case limit @ CompiledWindowExec(Seq(), `keys`, `order`, _, _, _) =>
          limit.copy(windowExpression = columns)
        case _ => CompiledWindowExec(columns, keys, order, None, firstIndex, pulled(child))
      }
  }

  private def hasPlainKeys(operator: SparkPlan, keys: Seq[Expression]): Boolean =
    operator.expressions.forall(_.deterministic) && keys.forall { key =>
      key.foldable || key.isInstanceOf[Attribute] && equalAsBytes(key.dataType)
    }

  /** Partitions are told apart by their keys' bits. */
  private def equalAsBytes(dataType: DataType): Boolean = dataType match {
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
