package carpool.spark.stage.job

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.coding.Ownership
import carpool.shuffle.health.NodeTracker
import carpool.spark.columnar.Shares

/** Gives all partitions of a share the same replica writer, because a share travels whole. */
private[spark] object ShareWriters {

  /**
   * By partition, the replica writer of its kept runs. They follow from the owners alone, so that
   * tables which are joined get the same. An owner that is away for the moment keeps its writer, and
   * only the partitions that it would have written go to another node.
   */
  def usual(owners: IndexedSeq[Int], pod: NodeTracker): IndexedSeq[Int] = {
    val partners = pod.pairs.asScala
      .map(_.asScala.map(_.toInt))
      .flatMap { pair =>
        pair.zip(pair.reverse).filter { case (one, other) =>
          pod.isAvailable(other) && pod.areApart(one, other)
        }
      }
      .toMap
    val isOwner = owners.toSet
    val members = pod.members.asScala.filter(it => isOwner(it.node) || pod.isAvailable(it.node))
    val usual = Ownership.twinsByOwner(owners.toArray, members.asJava, pod.areApart(_, _))
    lazy val available = Ownership.twinsByOwner(
      owners.toArray,
      members.asJava,
      (owner, node) => pod.isAvailable(node) && pod.areApart(owner, node)
    )
    owners.indices.map { partition =>
      val writer = partners.getOrElse(owners(partition), usual(partition))
      if (writer == Ownership.NONE || pod.isAvailable(writer)) writer else available(partition)
    }
  }

  /**
   * By partition, its replica writer. Each node keeps about as many partitions as it had, and the
   * largest shares choose first.
   *
   * @param chosen by partition, the writer that was chosen for it alone
   * @param holders by partition, the nodes that have its rows already, with its first writer first
   */
  def regroup(
      chosen: IndexedSeq[Int],
      shares: Shares,
      holders: Int => Seq[Int],
      areApart: (Int, Int) => Boolean
  ): IndexedSeq[Int] = {
    val writers = chosen.toArray
    val scattered = chosen.indices.groupBy(shares.shareOf).values.toSeq.filter { partitions =>
      partitions.map(chosen).distinct.size > 1 &&
      partitions.exists(partition => !holders(partition).contains(chosen(partition)))
    }
    val room = mutable.TreeMap.from(scattered.flatten.groupMapReduce(chosen)(_ => 1)(_ + _))
    for (partitions <- scattered.sortBy(all => (-all.size, all.head))) {
      val firstWriters = partitions.map(holders(_).head).distinct
      room.keys.filter(node => firstWriters.forall(areApart(_, node))).maxByOption(room).foreach {
        node =>
          room(node) -= partitions.size
          partitions.foreach(writers(_) = node)
      }
    }
    writers.toIndexedSeq
  }
}
