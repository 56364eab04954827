package carpool.spark.stage

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import carpool.shuffle.coordinator.JoinedStages

/**
 * Where a stage's partitions are sent, so that each reaches the node of the task that will read it
 * and need not be sent again. Owners are dealt in turn, and partitions with the same turn get the
 * same owner in every stage.
 *
 * @param turns by partition
 * @param joined present if tasks read its partitions together with another stage's
 * @param followsChunks whether some partitions go to the holders of chunks or of kept runs that are
 *   read with them
 * @param feedsOutput whether a job's last stage reads its partitions, and no table
 */
private[spark] final case class Destinations(
    turns: IndexedSeq[Int],
    joined: Option[JoinedStages],
    followsChunks: Boolean = false,
    feedsOutput: Boolean = false
) {

  /** Whether its partitions need meet nothing else, so that the shuffle may choose other owners. */
  def isFree: Boolean = joined.isEmpty && !followsChunks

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
   * @param pinned the turns of the partitions that should go to the holder of some chunks
   * @param indexes those of `stages` that are indexes. Their runs stay from night to night, so they
   *   have the usual owners whatever reads them, and the others come to them.
   */
  def choose(
      stages: Map[Digest, Int],
      readers: Seq[Reads],
      settled: Map[Digest, Destinations],
      pinned: Seq[((Digest, Int), Int)] = Nil,
      indexes: Set[Digest] = Set.empty
  ): Map[Digest, Destinations] = {
    val join = inOrder(settled).flatMap(_._2.joined).headOption.getOrElse(new JoinedStages)
    val fixed = indexes.map(id => id -> usual(stages(id)).copy(joined = Some(join))).toMap
    fixed ++ chooseFreely(stages -- indexes, readers, settled ++ fixed, pinned, join)
  }

  private def chooseFreely(
      stages: Map[Digest, Int],
      readers: Seq[Reads],
      settled: Map[Digest, Destinations],
      pinned: Seq[((Digest, Int), Int)],
      join: JoinedStages
  ): Map[Digest, Destinations] = {
    val joinedIds =
      readers.iterator.flatten.map(_.map(_._1).distinct).filter(_.size > 1).flatten.toSet
    val turns =
      if (readers.forall(isAligned) && settled.values.forall(_.isUsual) && pinned.isEmpty)
        stages.map { case (id, partitions) => id -> (0 until partitions) }
      else regroup(stages, readers.flatMap(readTogether), settled, pinned)
    val pinnedIds = pinned.map(_._1._1).toSet
    turns.map { case (id, own) =>
      id -> Destinations(own, Option.when(joinedIds(id))(join), pinnedIds(id))
    }
  }

  /**
   * Pins the partitions of each input that also reads chunks to the node that holds most of those.
   * A cartesian product reads each partition beside many chunks, so it pins none.
   *
   * @param chunks by input
   * @param turnsByNode for each of the pod's nodes, a turn that is dealt to it
   */
  def besideChunks(
      reads: Reads,
      chunks: Seq[Seq[StoredFile]],
      turnsByNode: => Map[Int, Int]
  ): Seq[((Digest, Int), Int)] = {
    val mixed = reads.zip(chunks).filter { case (some, files) => some.nonEmpty && files.nonEmpty }
    if (mixed.isEmpty || hasRepeats(reads)) Nil
    else {
      val turns = turnsByNode
      mixed.zipWithIndex.flatMap { case ((partitions, files), index) =>
        val held = files
          .flatMap(file => file.holders.asScala.map(_.toInt -> file.bytes))
          .filter(copy => turns.contains(copy._1))
          .groupMapReduce(_._1)(_._2)(_ + _)
        val best = held.keys.toSeq.filter(held(_) == held.values.max).sorted
        if (best.isEmpty) Nil else partitions.map(_ -> turns(best(index % best.size)))
      }
    }
  }

  /** Whether several inputs read the same partition, as those of a cartesian product do. */
  def hasRepeats(reads: Reads): Boolean = {
    val all = reads.flatMap(_.distinct)
    all.distinct.size < all.size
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

  /** Merges sets that overlap. Each takes a settled or pinned partition's turn, or else the next one. */
  private def regroup(
      stages: Map[Digest, Int],
      sets: Seq[Seq[(Digest, Int)]],
      settled: Map[Digest, Destinations],
      pinned: Seq[((Digest, Int), Int)]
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
    for ((partition, turn) <- pinned) turnsByRoot.getOrElseUpdate(root(partition), turn)
    val fresh = Iterator.from(0)
    inOrder(stages).map { case (id, partitions) =>
      id -> (0 until partitions).map(p => turnsByRoot.getOrElseUpdate(root(id -> p), fresh.next()))
    }.toMap
  }

  /** Shares are cut by the turns, so a later attempt must make the same choice to reuse the maps. */
  private def inOrder[T](byStage: Map[Digest, T]): Seq[(Digest, T)] = byStage.toSeq.sortBy(_._1.hex)
}
