package carpool.spark.task

import scala.collection.mutable

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/**
 * Gives one row: the keys that have more than a partition's fair share of the rows, in order. The
 * child is one partition of a [[KeySampleExec]] of integers.
 */
final case class HotKeysExec(partitions: Int, keys: Attribute, child: SparkPlan)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = Seq(keys)

  override def producedAttributes: AttributeSet = outputSet

  override protected def doExecute(): RDD[InternalRow] = {
    val (shares, columns) = (partitions, output)
    child.execute().mapPartitions { samples =>
      val rows = mutable.TreeMap.empty[Int, Double].withDefaultValue(0.0)
      samples.foreach(sample => rows(sample.getInt(0)) += sample.getDouble(1))
      val fair = rows.values.sum / shares
      val hot = rows.iterator.collect { case (key, count) if count > fair => key }.toArray
      Iterator(UnsafeProjection.create(columns, columns)(InternalRow(ArrayData.toArrayData(hot))))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
