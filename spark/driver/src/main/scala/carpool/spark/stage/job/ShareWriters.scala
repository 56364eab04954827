package carpool.spark.stage.job

import scala.collection.mutable

import carpool.spark.columnar.Shares

/** Gives all partitions of a share the same replica writer, because a share travels whole. */
private[spark] object ShareWriters {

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
