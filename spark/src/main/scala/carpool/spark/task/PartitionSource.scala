package carpool.spark.task

import java.io.InputStream

import carpool.link.Digest
import carpool.shuffle.protocol.PartitionHandle
import carpool.spark.columnar.BlockDecoder
import org.apache.spark.TaskContext
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * A reduce partition that is read from the verified pieces of its share, or from the partition's own
 * blocks if the node has divided the share.
 *
 * @param slot which of the share's partitions it is, if the share has several
 * @param jobs how many read its stage
 */
final case class PartitionSource(
    share: PartitionHandle,
    partition: Int,
    slot: Int,
    sharePartitions: Int,
    shareBytes: Long,
    jobs: Int
) extends ShufflePartition {
  override def stage: Digest = share.stage

  override def batches(
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Iterator[ColumnarBatch] = {
    val divided = LocalNode.current.dividedShares.open(this, stored, columns, task)
    val (in, wanted) = divided.fold(open() -> slot)(_ -> BlockDecoder.NO_SLOT)
    BlockSource.decode(in, wanted, stored, columns, task)
  }

  /** The blocks of the whole share. */
  private[task] def open(): InputStream = LocalNode.current.exchange.open(share)
}
