package carpool.spark.adaptive

import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** Gives the rows of one input in `step`. The other inputs are empty, and read nothing. */
final case class SomeInputsExec(step: Int, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = new SomeInputsRDD(child.execute(), step)

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

object SomeInputsExec {
  private val SampledPartitions = 16

  /** For a sample of a shuffle's partitions. None if they are too few to stand for each other. */
  def stepFor(partitions: Int): Option[Int] =
    Some(partitions / SampledPartitions).filter(_ >= SampledPartitions)
}

private final class SomeInputsRDD(rows: RDD[InternalRow], step: Int)
    extends RDD[InternalRow](rows) {
  override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

  override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] =
    if (split.index % step == 0) firstParent[InternalRow].iterator(split, task) else Iterator.empty
}
