package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/**
 * Numbers each input's rows, starting from the input's index. Spark's expressions for this count as
 * not deterministic, which would keep the stage from being coded.
 */
final case class NumberedExec(number: Attribute, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output :+ number

  override def producedAttributes: AttributeSet = AttributeSet(number)

  override protected def doExecute(): RDD[InternalRow] = {
    val columns = output
    child.execute().mapPartitionsWithIndex { (input, rows) =>
      val toUnsafe = UnsafeProjection.create(columns, columns)
      val joined = new JoinedRow
      rows.zip(Iterator.iterate(input.toLong)(_ + 1)).map { case (row, next) =>
        toUnsafe(joined(row, InternalRow(next)))
      }
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
