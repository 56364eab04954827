package carpool.spark.stage

import scala.collection.mutable

import carpool.link.Digest
import carpool.planner.Limits.ENOUGH_PARTITIONS
import carpool.shuffle.coordinator.JoinedStages
import carpool.spark.plan.{Stage, StageScan}
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning

/**
 * Has the same partitions as `source`, with the same rows in the same order, but on other nodes.
 *
 * A program may coalesce a shuffle that an earlier action has already placed. Its tasks would have
 * to fetch whole shares for the few partitions that they need of each. In this stage each owner
 * takes its shares apart instead, and sends every partition once, to the node that will read it.
 */
private[spark] final class RegroupedStage(val source: Stage, val destinations: Destinations)
    extends Stage(
      StageScan(source),
      Some(UnknownPartitioning(source.partitions)),
      None,
      destinations.turns.mkString("regrouped ", ",", "")
    ) {
  override def keepsPartitions: Boolean = true

  override def countsAsMaps: Boolean = false

  override def toString: String = s"$source, regrouped for a coalesce"
}

private[spark] object RegroupedStage {

  /** Regrouping pays once a reader would fetch this much more than the partitions that it needs. */
  private val MaxExcess = 0.25

  /** The stages that `reader` should read in place of some of these. It may take seconds. */
  def before(reader: Stage, earlier: Map[Stage, Shuffled], nodes: Int): Seq[RegroupedStage] = {
    val shuffles = earlier.map { case (stage, shuffled) => stage.id -> shuffled }
    val reads = reader.partitionsRead
    val scattered = reads.filter(isScattered(_, shuffles))
    if (scattered.isEmpty || Destinations.hasRepeats(reads) || !pays(scattered, shuffles, nodes))
      Nil
    else {
      val moved = newTurns(scattered, shuffles)
      val sources = reader.inputs.distinctBy(_.id)
      val joined = Option.when(scattered.exists(_.distinctBy(_._1).size > 1))(new JoinedStages)
      sources.flatMap { source =>
        val old = shuffles(source.id).destinations.turns
        val turns = old.indices.map(p => moved.getOrElse(source.id -> p, old(p)))
        Option.when(turns != old)(new RegroupedStage(source, Destinations(turns, joined)))
      }
    }
  }

  /** Whether these partitions were dealt apart, and no node has them all. */
  private def isScattered(read: Seq[(Digest, Int)], shuffles: Map[Digest, Shuffled]): Boolean =
    read.distinctBy { case (id, p) => shuffles(id).destinations.turns(p) }.size > 1 &&
      read.map { case (id, p) => shuffles(id).holders(p) }.reduce(_ intersect _).isEmpty

  private def pays(reads: Destinations.Reads, shuffles: Map[Digest, Shuffled], nodes: Int) = {
    val needed = reads.flatten.map { case (id, p) => shuffles(id).bytes(p) }.sum
    val shares = reads.flatMap(_.map { case (id, p) =>
      id -> shuffles(id).shares.shareOf(p)
    }.distinct)
    val excess = shares.map { case (id, share) => shuffles(id).exchange.bytes(share) }.sum - needed
    val fixedBytes = shares.map(_._1).distinct.map(shuffles(_).shares.partitions).map { count =>
      FixedCosts(nodes, count, count.min(ENOUGH_PARTITIONS.toInt)).bytes(1)
    }
    excess > MaxExcess * needed && excess > fixedBytes.sum
  }

  /**
   * Each input's partitions join one of their number, on the owner that has been given fewest inputs.
   * If one stage's partitions are together already, the others come to those.
   */
  private def newTurns(
      reads: Destinations.Reads,
      shuffles: Map[Digest, Shuffled]
  ): Map[(Digest, Int), Int] = {
    val inputsByOwner = mutable.Map.empty[Int, Int].withDefaultValue(0)
    def turnOf(partition: (Digest, Int)) = shuffles(partition._1).destinations.turns(partition._2)
    def ownerOf(partition: (Digest, Int)) = shuffles(partition._1).holders(partition._2).head
    reads.flatMap { read =>
      val turnsByStage = read.groupMap(_._1)(turnOf).transform((_, turns) => turns.distinct.size)
      val stays = read.minBy(it => (turnsByStage(it._1), inputsByOwner(ownerOf(it)), it._2))
      inputsByOwner(ownerOf(stays)) += 1
      read.map(_ -> turnOf(stays))
    }.toMap
  }
}
