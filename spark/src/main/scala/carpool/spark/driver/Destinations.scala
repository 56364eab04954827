package carpool.spark.driver

import scala.collection.mutable

import carpool.link.Digest
import carpool.shuffle.coordinator.JoinedStages

/**
 * Where a stage's partitions are sent, so that each reaches the node of the task that will read it
 * and need not be sent again. Owners are dealt in turn, and partitions with the same turn get the
 * same owner in every stage.
 *
 * @param turns by partition
 * @param joined present if tasks read its partitions together with another stage's
 */
private[spark] final case class Destinations(turns: IndexedSeq[Int], joined: Option[JoinedStages]) {

  /** Whether every partition has the turn of its own number, as it does unless it is regrouped. */
  val isUsual: Boolean = turns.indices.forall(partition => turns(partition) == partition)
}

private[spark] object Destinations {

  /** For each input of a stage, the partitions that it reads. */
  type Reads = Seq[Seq[(Digest, Int)]]

  def usual(partitions: Int): Destinations = Destinations(0 until partitions, None)

  /**
   * @param stages those to choose for, with their numbers of partitions
   * @param readers what each stage that reads any of them reads
   * @param settled the other stages that those read, whose destinations cannot be changed
   */
  def choose(
      stages: Map[Digest, Int],
      readers: Seq[Reads],
      settled: Map[Digest, Destinations]
  ): Map[Digest, Destinations] = {
    val joinedIds =
      readers.iterator.flatten.map(_.map(_._1).distinct).filter(_.size > 1).flatten.toSet
    val join = inOrder(settled).flatMap(_._2.joined).headOption.getOrElse(new JoinedStages)
    val turns =
      if (readers.forall(isAligned) && settled.values.forall(_.isUsual))
        stages.map { case (id, partitions) => id -> (0 until partitions) }
      else regroup(stages, readers.flatMap(readTogether), settled)
    turns.map { case (id, own) => id -> Destinations(own, Option.when(joinedIds(id))(join)) }
  }

  /** Whether each input reads only partitions that have the same number, as a join's does. */
  private def isAligned(reads: Reads): Boolean =
    reads.forall(all => all.forall(_._2 == all.head._2))

  /**
   * The sets of partitions that should have one owner. A cartesian product reads a partition with
   * many others, and keeping all those together would leave one node to do the work. So unless the
   * reader is aligned, partitions stay together only if exactly the same inputs read them.
   */
  private def readTogether(reads: Reads): Iterable[Seq[(Digest, Int)]] =
    if (isAligned(reads)) reads
    else {
      val pairs = for ((all, input) <- reads.zipWithIndex; one <- all.distinct) yield one -> input
      pairs.groupMap(_._1)(_._2).toSeq.groupMap(_._2)(_._1).values
    }

  /** Merges sets that overlap. Each takes a settled partition's turn, or else the next one. */
  private def regroup(
      stages: Map[Digest, Int],
      sets: Seq[Seq[(Digest, Int)]],
      settled: Map[Digest, Destinations]
  ): Map[Digest, IndexedSeq[Int]] = {
    val parents = mutable.Map.empty[(Digest, Int), (Digest, Int)]
    def root(partition: (Digest, Int)) = {
      val path = Iterator
        .iterate(Option(partition))(_.flatMap(parents.get))
        .takeWhile(_.nonEmpty)
        .flatten
        .toVector
      path.init.foreach(parents(_) = path.last)
      path.last
    }
    for (set <- sets; other <- set.drop(1) if root(other) != root(set.head))
      parents(root(other)) = root(set.head)

    val turnsByRoot = mutable.Map.empty[(Digest, Int), Int]
    for ((id, fixed) <- inOrder(settled); partition <- fixed.turns.indices)
      turnsByRoot.getOrElseUpdate(root(id -> partition), fixed.turns(partition))
    val fresh = Iterator.from(0)
    inOrder(stages).map { case (id, partitions) =>
      id -> (0 until partitions).map(p => turnsByRoot.getOrElseUpdate(root(id -> p), fresh.next()))
    }.toMap
  }

  /** Shares are cut by the turns, so a later attempt must make the same choice to reuse the maps. */
  private def inOrder[T](byStage: Map[Digest, T]): Seq[(Digest, T)] = byStage.toSeq.sortBy(_._1.hex)
}
