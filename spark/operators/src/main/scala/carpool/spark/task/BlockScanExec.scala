package carpool.spark.task

import org.apache.spark.{NarrowDependency, Partition, SparkContext, TaskContext}
import org.apache.spark.carpool.task.EnterFile
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Ascending, Attribute, SortOrder}
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Reads some columns of a table's chunks or of a stage's partitions, one source a partition. */
final case class BlockScanExec(
    output: Seq[Attribute],
    stored: StructType,
    columns: Seq[Int],
    @transient sources: IndexedSeq[RowSource],
    isTable: Boolean = false
) extends LeafExecNode {
  override def supportsColumnar: Boolean = true

  override def outputOrdering: Seq[SortOrder] = Option(sources).toSeq
    .flatMap(_.headOption)
    .flatMap(_.sortedBy.map(columns.indexOf).takeWhile(_ >= 0))
    .map(position => SortOrder(output(position), Ascending))

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] =
    new BlockRDD(sparkContext, stored, columns.toArray, sources, isTable)

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("blocks are read as columns")
}

/** A leaf partition that lists what it reads, so that its task can be placed beside that. */
trait ReadsBlocks extends Partition {
  def reads: Seq[RowSource]
}

final case class BlockPartition[+S <: RowSource](index: Int, source: S) extends ReadsBlocks {
  override def reads: Seq[RowSource] = Seq(source)
}

object BlockPartition {

  /** All that one of a stage's inputs reads. */
  def sourcesOf(rdd: RDD[_], index: Int): Seq[RowSource] = rdd.partitions(index) match {
    case leaf: ReadsBlocks if rdd.dependencies.isEmpty => leaf.reads
    case _ =>
      rdd.dependencies.flatMap {
        case narrow: NarrowDependency[_] =>
          narrow.getParents(index).flatMap(sourcesOf(narrow.rdd, _))
        case _ => throw new IllegalStateException(s"$rdd shuffles by itself")
      }
  }
}

private[spark] final class BlockRDD(
    sc: SparkContext,
    stored: StructType,
    val columns: Array[Int],
    @transient private val sources: IndexedSeq[RowSource],
    isTable: Boolean
) extends RDD[ColumnarBatch](sc, Nil) {

  override protected def getPartitions: Array[Partition] =
    Array.tabulate(sources.size)(index => BlockPartition(index, sources(index)))

  override def compute(split: Partition, task: TaskContext): Iterator[ColumnarBatch] = {
    val batches =
      split.asInstanceOf[BlockPartition[RowSource]].source.batches(stored, columns, task)
    if (!isTable) batches
    else EnterFile.leavingAtTheEnd(batches.tapEach(it => Tasks.countRowsRead(task, it.numRows)))
  }
}
