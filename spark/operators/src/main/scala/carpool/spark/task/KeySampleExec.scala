package carpool.spark.task

import scala.collection.mutable

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/**
 * Draws about `total` of the child's rows, each with the number of rows that it stands for. Unlike
 * Spark's own sampling, the draw depends on nothing but the rows.
 */
final case class KeySampleExec(total: Int, weight: Attribute, child: SparkPlan)
    extends UnaryExecNode
    with Sampler {
  override def output: Seq[Attribute] = child.output :+ weight

  override def producedAttributes: AttributeSet = AttributeSet(weight)

  override protected def doExecute(): RDD[InternalRow] = {
    val rows = child.execute()
    val each = total / math.max(1, rows.getNumPartitions) + 1
    val columns = schema
    rows.mapPartitionsWithIndex { (input, all) =>
      val random = new java.util.SplittableRandom(input)
      val drawn = mutable.ArrayBuffer.empty[InternalRow]
      var seen = 0L
      all.foreach { row =>
        seen += 1
        val slot = if (seen <= each) drawn.size.toLong else random.nextLong(seen)
        if (seen <= each) drawn += row.copy() else if (slot < each) drawn(slot.toInt) = row.copy()
      }
      val toUnsafe = Sampler.toUnsafe(columns)
      val standsFor = InternalRow(seen.toDouble / drawn.size)
      drawn.iterator.map(row => toUnsafe(new JoinedRow(row, standsFor)))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
