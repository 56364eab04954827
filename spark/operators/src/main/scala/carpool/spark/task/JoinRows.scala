package carpool.spark.task

import scala.util.Using

import carpool.shuffle.protocol.PartitionHandle

/** What Spark broadcasts for a join: the blocks of its rows, or where each node has them. */
sealed trait JoinRows extends Serializable {

  /** The same array each time. In an executor, only a task may ask. */
  def blocks: Array[Byte]
}

object JoinRows {
  final class Enclosed(override val blocks: Array[Byte]) extends JoinRows

  /**
   * The only partition of a stage that was multicast to all nodes. As with any partition, the driver
   * has it delivered to a node before a task starts there, and it is verified as it is read.
   */
  final class Delivered(partition: PartitionHandle) extends JoinRows {
    @transient override lazy val blocks: Array[Byte] =
      Using.resource(LocalNode.current.exchange.open(partition, 0, Int.MaxValue))(_.readAllBytes())
  }
}
