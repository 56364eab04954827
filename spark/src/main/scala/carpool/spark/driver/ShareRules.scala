package carpool.spark.driver

import scala.jdk.CollectionConverters._

import carpool.coding.{Member, Ownership}
import carpool.planner.Limits.ENOUGH_PARTITIONS
import carpool.spark.columnar.{PartitionedEncoder, Shares}
import carpool.spark.plan.Stage

/**
 * Chooses a stage's [[Shares]] in a pod of these members. The choice depends on neither r nor which
 * nodes are up, so a later attempt makes the same one and reuses the maps. See journal/shares.md.
 */
private[spark] final class ShareRules(members: Seq[Member], pairs: Seq[Seq[Int]]) {
  import ShareRules._

  /** @param inputRows how many rows the stage reads, over all its `inputs` */
  def choose(stage: Stage, inputs: Int, inputRows: Double): Shares = {
    val rows = Effort.passedOn(stage, inputRows)
    val rowsAtOnce = math.min(rows / inputs, PartitionedEncoder.rowsPerFlush(stage.schema).toDouble)
    choose(stage.partitions, rows, rowsAtOnce, isSort = stage.sample.nonEmpty)
  }

  /**
   * @param rows about how many the stage shuffles
   * @param rowsAtOnce about how many of them a mapper encodes together, over all partitions
   */
  def choose(partitions: Int, rows: Double, rowsAtOnce: Double, isSort: Boolean): Shares = {
    val merged = Shares.of(owners(partitions), size(partitions, rowsAtOnce))
    // Where a sort's key follows the table's order, a chunk's rows fall in few of its narrow ranges.
    val filled =
      if (isSort) math.min(partitions.toDouble, members.map(_.capacity).sum) else partitions
    val saving = 1 - relativeBytes(rowsAtOnce / merged.count) / relativeBytes(rowsAtOnce / filled)
    val pays =
      if (pairs.nonEmpty) saving >= MinSavingWithPairs
      else saving >= MinSavingWithoutPairs && rows >= MinRowsWithoutPairs
    if (pays || partitions > ENOUGH_PARTITIONS) merged else Shares.unmerged(partitions)
  }

  /**
   * The most partitions in a share. It is a power of two, so that the shares of two stages that are
   * joined nest. It also keeps the driver's table of piece sizes small, where it can.
   */
  private def size(partitions: Int, rowsAtOnce: Double): Int = Iterator
    .iterate(1)(_ * 2)
    .takeWhile(_ < Shares.MAX_PARTITIONS)
    .find { size =>
      size * rowsAtOnce / partitions >= EnoughRows && partitions / size <= ENOUGH_PARTITIONS
    }
    .getOrElse(Shares.MAX_PARTITIONS)

  /** By partition, its owner when all members are up. Both partners count as the first. */
  private def owners(partitions: Int): Array[Int] = {
    val firstPartner = pairs.flatMap(pair => pair.map(_ -> pair.head)).toMap
    val all = members.map(member => Int.box(member.node)).toSet
    Ownership
      .dealToPairs(partitions, members.asJava, pairs.map(_.map(Int.box).asJava).asJava, all.asJava)
      .map(node => firstPartner.getOrElse(node, node))
  }
}

private[spark] object ShareRules {

  /** A block of more rows than this is hardly smaller for each of them. */
  private val EnoughRows = 6000

  /** Below this part of the bytes, merging is not worth the rows that reducers decode in vain. */
  private val MinSavingWithPairs = 0.02

  /**
   * Without pairs, merging costs more: owners can no longer be chosen by the partitions' sizes, and
   * the writers of an output's second copy can be loaded less evenly.
   */
  private val MinSavingWithoutPairs = 0.1

  private val MinRowsWithoutPairs = 1e6

  /** What a row takes in a block of so many, against a large block. Fitted to measurements. */
  private def relativeBytes(rows: Double): Double = 1 + 4 / math.sqrt(math.max(1, rows))

  def of(cluster: Cluster): ShareRules = new ShareRules(
    cluster.pod.members.asScala.toSeq,
    cluster.pod.pairs.asScala.toSeq.map(_.asScala.toSeq.map(_.toInt))
  )
}
