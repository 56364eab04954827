package carpool.spark.stage

import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.shuffle.coordinator.Shuffle
import carpool.spark.columnar.Shares
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.task.{PartitionSource, ShufflePartition}

/**
 * A stage whose rows have been shuffled, as the stages that read it see it. They ask by reduce
 * partition, while the exchange knows only shares.
 *
 * @param jobs how many read it
 */
private[spark] final case class Shuffled(
    exchange: Shuffle,
    shares: Shares,
    codebook: Option[Codebook],
    jobs: Int,
    destinations: Destinations
) {
  private val receivers = mutable.Set.empty[(Int, Int)]

  private val sharesAskedFor = mutable.Set.empty[(Int, Int)]

  /** The name of its data on the nodes. */
  def id: Digest = exchange.id

  val totalBytes: Long = (0 until shares.count).map(exchange.bytes).sum

  /**
   * The node needs the partition whoever owns it, so one copy for it is part of the computed load.
   * Other partitions of its share, which come along, are not.
   */
  def addReceiver(node: Int, partition: Int): Unit =
    if (!holders(partition).contains(node) && receivers.add(node -> partition))
      exchange.addReceiver(node, bytes(partition))

  /** Completes when a task on the node can read these partitions' [[source]]s. */
  def deliver(node: Int, partitions: Seq[Int]): CompletableFuture[Void] = {
    val wanted = partitions.map(shares.shareOf).distinct
    sharesAskedFor ++= wanted.map(node -> _)
    exchange.deliver(node, wanted.map(Int.box).asJava)
  }

  /** What [[deliver]] would send. Whole shares travel, each once to a node. */
  def bytesToDeliver(node: Int, partitions: Seq[Int]): Long = partitions
    .map(shares.shareOf)
    .distinct
    .filterNot(share => sharesAskedFor(node -> share) || exchange.holders(share).contains(node))
    .map(exchange.bytes)
    .sum

  /** A task found its partition damaged or missing, so the next delivery to the node checks again. */
  def distrust(node: Int): Unit = exchange.distrust(node)

  def source(partition: Int): ShufflePartition = {
    val share = shares.shareOf(partition)
    val slot = shares.slotToRead(partition)
    PartitionSource(
      exchange.handle(share),
      partition,
      slot,
      shares.size(share),
      exchange.bytes(share),
      jobs
    )
  }

  /** An estimate, unless the partition is a share by itself. */
  def bytes(partition: Int): Long = {
    val share = shares.shareOf(partition)
    exchange.bytes(share) / shares.size(share)
  }

  /** The nodes that were sent the partition, best first. They take a share's partitions in turn. */
  def holders(partition: Int): Seq[Int] = {
    val all = exchange.holders(shares.shareOf(partition)).asScala.toSeq.map(_.toInt)
    val (before, after) = all.splitAt(shares.slotOf(partition) % all.size)
    after ++ before
  }

  /** The first partition of its share. The whole share is dealt as that one is. */
  def dealtAs(partition: Int): Int = shares.firstPartition(shares.shareOf(partition))
}
