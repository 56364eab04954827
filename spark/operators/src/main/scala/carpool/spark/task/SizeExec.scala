package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.LongType

/**
 * One row for each input: the bytes of its rows as Spark holds them, which no codec or pod affects.
 * It stops reading once they are over `maxBytes`, and then gives one more than that, so the order of
 * the rows does not matter.
 */
final case class SizeExec(
    maxBytes: Long,
    child: SparkPlan,
    bytes: Attribute = AttributeReference("bytes", LongType, nullable = false)()
) extends UnaryExecNode
    with Sampler {
  override def output: Seq[Attribute] = Seq(bytes)

  override def producedAttributes: AttributeSet = outputSet

  override protected def doExecute(): RDD[InternalRow] = {
    val (columns, read, limit) = (schema, child.schema, maxBytes)
    child.execute().mapPartitions { rows =>
      val toUnsafe = UnsafeProjection.create(read)
      var total = 0L
      while (total <= limit && rows.hasNext) total += toUnsafe(rows.next()).getSizeInBytes.max(1)
      Iterator(Sampler.toUnsafe(columns)(InternalRow(total.min(limit + 1))))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
