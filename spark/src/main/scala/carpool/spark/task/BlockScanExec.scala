package carpool.spark.task

import java.io.InputStream

import scala.jdk.CollectionConverters._

import carpool.pool.StoredFile
import carpool.shuffle.protocol.PartitionHandle
import carpool.spark.columnar.BlockDecoder
import carpool.spark.shipped.ShippedInput
import org.apache.spark.{
  InterruptibleIterator,
  NarrowDependency,
  Partition,
  SparkContext,
  TaskContext
}
import org.apache.spark.carpool.EnterFile
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Columnar blocks end to end, opened in the task that reads them. */
trait BlockSource extends Serializable {
  def open(): InputStream

  /** Which partition's rows to take, if the blocks are those of a share of several. */
  def slot: Int = BlockDecoder.NO_SLOT

  /** The blocks of that partition alone, with at least these columns, if the node has divided the share. */
  protected def openDivided(
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Option[InputStream] = None

  /** What it opens is closed when the task ends. */
  final def batches(
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Iterator[ColumnarBatch] = {
    val (in, wanted) =
      openDivided(stored, columns, task).fold(open() -> slot)(_ -> BlockDecoder.NO_SLOT)
    val decoder = new BlockDecoder(stored, columns)
    task.addTaskCompletionListener[Unit] { _ =>
      decoder.close()
      in.close()
    }
    new InterruptibleIterator(task, decoder.batches(in, wanted))
  }

  /** With all their columns. Each is valid until the next. */
  final def rows(stored: StructType, task: TaskContext): Iterator[InternalRow] =
    batches(stored, stored.indices.toArray, task).flatMap(_.rowIterator.asScala)
}

final case class ChunkSource(file: StoredFile) extends BlockSource {
  override def open(): InputStream = {
    Option(TaskContext.get()).foreach(Tasks.countInput(_, file.bytes))
    LocalNode.current.chunk(file)
  }
}

/**
 * A reduce partition, which is all or part of a share.
 *
 * @param jobs how many read its stage
 */
final case class PartitionSource(
    share: PartitionHandle,
    partition: Int,
    override val slot: Int,
    sharePartitions: Int,
    shareBytes: Long,
    jobs: Int
) extends BlockSource {
  override def open(): InputStream = LocalNode.current.exchange.open(share)

  override protected def openDivided(
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Option[InputStream] =
    LocalNode.current.dividedShares.open(this, stored, columns, task)
}

/** Reads some columns of a table's chunks or of a stage's partitions, one source a partition. */
final case class BlockScanExec(
    output: Seq[Attribute],
    stored: StructType,
    columns: Seq[Int],
    @transient sources: IndexedSeq[BlockSource],
    isTable: Boolean = false
) extends LeafExecNode {
  override def supportsColumnar: Boolean = true

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] =
    new BlockRDD(sparkContext, stored, columns.toArray, sources, isTable)

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("blocks are read as columns")
}

final case class BlockPartition(index: Int, source: BlockSource) extends Partition

object BlockPartition {

  /** All that one of a stage's inputs reads. */
  def sourcesOf(rdd: RDD[_], index: Int): Seq[BlockSource] = rdd.partitions(index) match {
    case BlockPartition(_, source) if rdd.dependencies.isEmpty => Seq(source)
    case shipped: ShippedInput if rdd.dependencies.isEmpty => shipped.sources.values.toSeq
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
    @transient private val sources: IndexedSeq[BlockSource],
    isTable: Boolean
) extends RDD[ColumnarBatch](sc, Nil) {

  override protected def getPartitions: Array[Partition] =
    Array.tabulate(sources.size)(index => BlockPartition(index, sources(index)))

  override def compute(split: Partition, task: TaskContext): Iterator[ColumnarBatch] = {
    val batches = split.asInstanceOf[BlockPartition].source.batches(stored, columns, task)
    if (!isTable) batches
    else EnterFile.leavingAtTheEnd(batches.tapEach(it => Tasks.countRowsRead(task, it.numRows)))
  }
}
