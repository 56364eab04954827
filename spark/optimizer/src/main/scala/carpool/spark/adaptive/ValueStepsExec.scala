package carpool.spark.adaptive

import java.lang.Long.{SIZE, numberOfLeadingZeros}

import carpool.spark.task.Sampler
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{ArrayType, IntegerType, LongType}

/**
 * Counts how the child's columns, which are all longs, change from each row to the next. It gives one
 * row for each input and column, which [[ValueStepsExec.read]] adds up.
 *
 * @param counted the values from 0 until this one are also counted by themselves
 */
final case class ValueStepsExec(
    counted: Int,
    child: SparkPlan,
    output: Seq[Attribute] = Seq(
      AttributeReference("column", IntegerType, nullable = false)(),
      AttributeReference("rowsByChangedBits", ArrayType(LongType), nullable = false)(),
      AttributeReference("rowsByValue", ArrayType(LongType), nullable = false)()
    )
) extends UnaryExecNode
    with Sampler {
  override def producedAttributes: AttributeSet = outputSet

  override protected def doExecute(): RDD[InternalRow] = {
    val (results, width, values) = (schema, child.output.size, counted)
    child.execute().mapPartitions { rows =>
      val tallies = Array.tabulate(width)(new ValueStepsExec.Tally(_, values))
      rows.foreach(row => tallies.foreach(_.add(row)))
      tallies.iterator.map(_.result).map(UnsafeProjection.create(results))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

object ValueStepsExec {

  /**
   * What was counted of one column.
   *
   * @param rowsByChangedBits by how many low bits it takes to hold the difference from the row before
   */
  final case class Steps(rowsByChangedBits: Seq[Long], rowsByValue: Seq[Long]) {
    val rows: Long = rowsByChangedBits.sum
    private val changes = rows - rowsByChangedBits.head

    /** How many rows in succession have the same value. */
    def meanRunRows: Double = rows.toDouble / changes.max(1)

    def medianChangedBits: Int =
      rowsByChangedBits.tail.scanLeft(0L)(_ + _).indexWhere(2 * _ >= changes)
  }

  /** By column. */
  def read(rows: Array[InternalRow]): Seq[Steps] =
    rows.toSeq.groupBy(_.getInt(0)).toSeq.sortBy(_._1).map { case (_, ofInputs) =>
      def sum(field: Int) = ofInputs.map(_.getArray(field).toLongArray().toSeq).transpose.map(_.sum)
      Steps(sum(1), sum(2))
    }

  private final class Tally(column: Int, counted: Int) {
    private val rowsByChangedBits = new Array[Long](SIZE + 1)
    private val rowsByValue = new Array[Long](counted)
    private var last = 0L

    def add(row: InternalRow): Unit = {
      val value = if (row.isNullAt(column)) Long.MinValue else row.getLong(column)
      rowsByChangedBits(SIZE - numberOfLeadingZeros(value ^ last)) += 1
      if (value >= 0 && value < counted) rowsByValue(value.toInt) += 1
      last = value
    }

    def result: InternalRow =
      InternalRow(
        column,
        ArrayData.toArrayData(rowsByChangedBits),
        ArrayData.toArrayData(rowsByValue)
      )
  }
}
