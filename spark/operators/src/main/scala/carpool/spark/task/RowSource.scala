package carpool.spark.task

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Rows that a task reads, however they are stored. It is made in the driver, and read in the task. */
trait RowSource extends Serializable {

  /**
   * Gives the same rows in the same order each time, or throws. Each batch is valid until the next.
   * Whatever it opens is closed when the task ends.
   *
   * @param stored the schema that the rows were written with
   * @param columns the positions in `stored` of those that are wanted
   */
  def batches(stored: StructType, columns: Array[Int], task: TaskContext): Iterator[ColumnarBatch]

  /** The positions in `stored` of the columns that its rows ascend by, with nulls first. */
  def sortedBy: Seq[Int] = Nil

  /** With all their columns. Each is valid until the next. */
  final def rows(stored: StructType, task: TaskContext): Iterator[InternalRow] =
    batches(stored, stored.indices.toArray, task).flatMap(_.rowIterator.asScala)
}

/**
 * One reduce partition of a shuffle. The driver has it delivered to a task's node before the task
 * starts. Reading gives only rows of the accepted map outputs. If they are not intact on the node,
 * the task must fail with the blame `INPUT`, so that they are delivered again.
 */
trait ShufflePartition extends RowSource {

  /** The name of the shuffle's data on the nodes. */
  def stage: Digest

  def partition: Int
}
