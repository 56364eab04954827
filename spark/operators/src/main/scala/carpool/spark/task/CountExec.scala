package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeReference, AttributeSet}
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.LongType

/** One row for each input: how many it has. */
final case class CountExec(
    child: SparkPlan,
    count: Attribute = AttributeReference("count", LongType, nullable = false)()
) extends UnaryExecNode {
  override def output: Seq[Attribute] = Seq(count)
  override def producedAttributes: AttributeSet = AttributeSet(count)

  override protected def doExecute(): RDD[InternalRow] = {
    val columns = schema
    child.execute().mapPartitions { rows =>
      Iterator(Sampler.toUnsafe(columns)(InternalRow(rows.foldLeft(0L)((n, _) => n + 1))))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
