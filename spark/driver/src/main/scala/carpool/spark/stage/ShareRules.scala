package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.coding.{Member, Ownership}
import carpool.planner.BlockSizes.{mergingPays, relativeBytes, sharePartitions, sharesByPartnerPay}
import carpool.planner.Limits.ENOUGH_PARTITIONS
import carpool.spark.columnar.{PartitionedEncoder, Shares}
import carpool.spark.plan.Stage
import carpool.spark.stage.context.StageContext

/**
 * Chooses a stage's [[Shares]] in a pod of these members. The choice depends on neither r nor which
 * nodes are up, so a later attempt makes the same one and reuses the maps. See journal/shares.md.
 *
 * @param hasMulticast without it, a share is sent to only one partner
 */
private[spark] final class ShareRules(
    members: Seq[Member],
    pairs: Seq[Seq[Int]],
    hasMulticast: Boolean = true
) {

  /** @param inputRows how many rows the stage reads, over all its `inputs` */
  def choose(stage: Stage, inputs: Int, inputRows: Double, to: Destinations): Shares = {
    val rows = CostEstimate.passedOn(stage, inputRows)
    val rowsAtOnce = math.min(rows / inputs, PartitionedEncoder.rowsPerFlush(stage.schema).toDouble)
    // A cache's blocks are large anyway, and a later coalesce would fetch each share several times.
    if (stage.keepsPartitions && stage.partitions <= ENOUGH_PARTITIONS)
      Shares.unmerged(stage.partitions)
    else choose(to, rows, rowsAtOnce, isSort = stage.sample.nonEmpty)
  }

  /**
   * @param rows about how many the stage shuffles
   * @param rowsAtOnce about how many of them a mapper encodes together, over all partitions
   */
  def choose(partitions: Int, rows: Double, rowsAtOnce: Double, isSort: Boolean): Shares =
    choose(Destinations.usual(partitions), rows, rowsAtOnce, isSort)

  def choose(to: Destinations, rows: Double, rowsAtOnce: Double, isSort: Boolean): Shares = {
    val partitions = to.turns.size
    val merged = merge(to, sharePartitions(partitions, rowsAtOnce))
    // Where a sort's key follows the table's order, a chunk's rows fall in few of its narrow ranges.
    val filled =
      if (isSort) math.min(partitions.toDouble, members.map(_.capacity).sum) else partitions
    val saving = 1 - relativeBytes(rowsAtOnce / merged.count) / relativeBytes(rowsAtOnce / filled)
    if (mergingPays(partitions, saving, rows, pairs.nonEmpty)) merged
    else Shares.unmerged(partitions)
  }

  /**
   * Partners have their shares in common only where that makes the shares far fewer, and never if
   * partitions are regrouped: then two tasks that shared a share could need it on both partners.
   */
  private def merge(to: Destinations, size: Int): Shares = {
    val firstPartner = pairs.flatMap(pair => pair.map(_ -> pair.head)).toMap
    val nodes = owners(to)
    val byPartner = Shares.of(nodes, size)
    val byPair = Shares.of(nodes.map(node => firstPartner.getOrElse(node, node)), size)
    if (!to.isUsual || !hasMulticast || sharesByPartnerPay(byPartner.count, byPair.count)) byPartner
    else byPair
  }

  /** Whether each share has the partitions of one node, and not those of both partners. */
  def areByPartner(shares: Shares, to: Destinations): Boolean =
    !shares.isMerged || pairs.isEmpty || {
      val nodes = owners(to)
      nodes.indices.forall(it => nodes(it) == nodes(shares.firstPartition(shares.shareOf(it))))
    }

  /** By partition, its owner when all members are up. */
  private def owners(to: Destinations): Array[Int] =
    to.turns.map(deal(to.turns.maxOption.fold(0)(_ + 1))).toArray

  /** By node, the first turn that is dealt to it when all members are up. */
  def firstTurns: Map[Int, Int] = {
    val capacities = members.map(_.capacity)
    deal(2 * (capacities.sum / capacities.min).ceil.toInt).zipWithIndex.reverse.toMap
  }

  /** By turn, the node that it is dealt to when all members are up. */
  def deal(turns: Int): Array[Int] = {
    val all = members.map(member => Int.box(member.node)).toSet
    Ownership
      .dealToPairs(turns, members.asJava, pairs.map(_.map(Int.box).asJava).asJava, all.asJava)
  }
}

private[spark] object ShareRules {
  def of(podContext: StageContext): ShareRules = new ShareRules(
    podContext.pod.members.asScala.toSeq,
    podContext.pod.pairs.asScala.toSeq.map(_.asScala.toSeq.map(_.toInt)),
    podContext.hasMulticast
  )
}
