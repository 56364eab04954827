package carpool.spark.program.client

import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{RDDScanExec, SparkPlan, UnaryExecNode}

/**
 * Runs an operator only on those partitions of its input that have rows. Spark's Python table functions
 * can fail on an empty one, which elsewhere adaptive execution merges away.
 */
private final case class UnlessEmptyExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = {
    val input = child.children.head
    val peeked = new UnlessEmptyExec.Peeked(input.execute())
    val operator = child.withNewChildren(Seq(RDDScanExec(input.output, peeked, "peeked")))
    new UnlessEmptyExec.Guarded(operator.execute(), peeked)
  }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

private object UnlessEmptyExec {

  /** Each input of a stage has its own copy of its RDDs, and so of `rows`. */
  private final class Peeked(source: RDD[InternalRow]) extends RDD[InternalRow](source) {
    @transient private var rows: Iterator[InternalRow] = _

    def hasRows(split: Partition, task: TaskContext): Boolean = {
      rows = source.iterator(split, task)
      rows.hasNext
    }

    override protected def getPartitions: Array[Partition] = source.partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = rows
  }

  private final class Guarded(result: RDD[InternalRow], input: Peeked)
      extends RDD[InternalRow](result) {
    override protected def getPartitions: Array[Partition] = result.partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] =
      if (input.hasRows(split, task)) result.iterator(split, task) else Iterator.empty
  }
}
