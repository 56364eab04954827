package carpool.spark.kept

import scala.collection.immutable.BitSet
import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future}

import carpool.link.Digest
import carpool.shuffle.health.{NodeTracker, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.protocol.FetchResult
import carpool.spark.runs.{KeptSlices, PartitionSpec, Span}
import carpool.spark.task.PartitionSource

/**
 * The partitions of a stage whose runs are kept, as its readers see them. Each slice of a partition
 * comes either from kept runs or from the partition's one shuffle. That is at first tonight's shuffle
 * of the slices that had no runs. When a kept run turns out to be lost, the partition gets another,
 * which also has that slice. For the loop, but for [[source]] and the values.
 *
 * @param name of the family in any generation
 * @param stage the id of the stage
 * @param chunks those that `parts` cover
 * @param spans by the id of each part's slice
 * @param first tonight's shuffle, of the slices that are not kept
 * @param shuffleAgain shuffles these slices, by their positions, for at least these partitions
 * @param onFetched is told what copying runs between nodes has cost
 */
final class KeptPartitions(
    pod: NodeTracker,
    directory: RunDirectory,
    val name: Digest,
    stage: Digest,
    val sortedBy: Seq[Int],
    chunks: IndexedSeq[NamedChunk],
    parts: IndexedSeq[SliceCover.Part],
    spans: Map[Digest, Span],
    partitions: Int,
    first: KeptPartitions.Shuffle,
    shuffleAgain: (BitSet, BitSet) => Future[KeptPartitions.Shuffle],
    onFetched: FetchResult => Unit
)(implicit onLoop: ExecutionContext) {
  import KeptPartitions._

  private val fresh = parts.indices.filterNot(parts(_).isKept).to(BitSet)
  private val reused = parts.filter(_.isKept).map(_.slice)
  private val runsOf = directory.runsOf(reused)
  private val supplies = Array.fill(partitions)(Supply(fresh, Future.successful(first)))
  private val shuffles = mutable.Buffer(first)
  private var chunksMappedAgain = 0L

  /** By node and partition: completes when the node has all of its kept runs that are not lost. */
  private val checked = mutable.Map.empty[(Int, Int), Future[Unit]]

  private val sources = {
    val slices = layout(fresh, first)
    IndexedSeq.tabulate(partitions)(it => new PartitionSource(specOf(first, slices, it)))
  }

  /** By partition, of the runs that earlier nights have left. */
  val bytes: IndexedSeq[Long] =
    IndexedSeq.tabulate(partitions)(runsOf(_).map(_.bytes).sum)

  /** Whether tonight's shuffle has left out some slices. */
  def reusesRuns: Boolean = reused.nonEmpty

  def source(partition: Int): PartitionSource = sources(partition)

  /** What the node would have to copy of the partition's kept runs. */
  def bytesLacking(node: Int, partition: Int): Long =
    runsOf(partition).filterNot(_.nodes.contains(node)).map(_.bytes).sum

  def bytesOnOneNode: Long =
    (0 until partitions).iterator.flatMap(runsOf).filter(_.nodes.size < 2).map(_.bytes).sum

  /** By partition, the nodes that kept most of it when the stage began. */
  val keptAtFirst: IndexedSeq[Seq[Int]] =
    IndexedSeq.tabulate(partitions)(partition => keepers(runsOf(partition)))

  /** Completes when a task on the node can read these partitions' [[source]]s. */
  def deliver(node: Int, wanted: Seq[Int]): Future[Unit] = {
    replaceIfLost(wanted)
    copyTo(node, wanted)(onFetched)
    def deliverShuffled() = Future.traverse(wanted.groupBy(supplies(_)).toSeq) {
      case (supply, some) => supply.shuffle.flatMap(_.deliver(node, some))
    }
    for {
      _ <- Future.sequence(wanted.map(partition => checked(node -> partition)).distinct)
      _ = replaceIfLost(wanted)
      _ <- deliverShuffled()
    } yield ()
  }

  /**
   * Has the node start to copy the kept runs that it lacks, unless it has been asked already.
   *
   * @param onCopied is told what that cost
   */
  def copyTo(node: Int, wanted: Seq[Int])(onCopied: FetchResult => Unit): Unit = {
    val unchecked = wanted.distinct.filterNot(isChecked(node, _))
    val runs = unchecked.flatMap(partition => keptOf(partition).map(parts(_).slice -> partition))
    val copied = if (runs.isEmpty) Future.unit else directory.bringTo(node, runs)(onCopied)
    unchecked.foreach(partition => checked(node -> partition) = copied)
  }

  /** What [[copyTo]] would send now. */
  def bytesToCopy(node: Int, partition: Int): Long =
    if (isChecked(node, partition)) 0
    else
      runsOf(partition)
        .filter(runs => !runs.nodes.contains(node) && runs.nodes.exists(pod.isReachable))
        .map(_.bytes)
        .sum

  private def isChecked(node: Int, partition: Int): Boolean =
    checked.get(node -> partition).exists(!_.value.exists(_.isFailure))

  /** A task found its partition damaged or missing, so the next delivery to the node checks again. */
  def distrust(node: Int): Unit = {
    checked.filterInPlace((key, _) => key._1 != node)
    shuffles.foreach(_.distrust(node))
  }

  private def keptOf(partition: Int): Seq[Int] = parts.indices.filterNot(supplies(partition).slices)

  private def lostOf(partition: Int): Seq[Int] =
    if (runsOf(partition).forall(_.nodes.exists(pod.isReachable))) Nil
    else
      keptOf(partition).filterNot { position =>
        directory.holders(parts(position).slice, partition).exists(pod.isReachable)
      }

  /**
   * One shuffle serves all the partitions that lack runs by now, such as those of a lost node. Damage
   * shows only partition by partition, and each shuffle maps its slices again. So once those maps add up
   * to [[MaxTimesMappedAgain]] times the table, one last shuffle has all of the stage.
   */
  private def replaceIfLost(wanted: Seq[Int]): Unit = {
    def needsShuffle(partition: Int) =
      lostOf(partition).nonEmpty || supplies(partition).shuffle.value.exists(_.isFailure)
    def chunksOf(slices: Iterable[Int]) = slices.iterator.map(parts(_).slice.chunks.toLong).sum
    if (wanted.exists(needsShuffle)) {
      val isLast = chunksMappedAgain >= MaxTimesMappedAgain * chunksOf(parts.indices)
      val lacking = (0 until partitions).filter(isLast || needsShuffle(_)).to(BitSet)
      val slices =
        if (isLast) parts.indices.to(BitSet)
        else lacking.foldLeft(BitSet.empty)((all, it) => all ++ supplies(it).slices ++ lostOf(it))
      chunksMappedAgain += chunksOf(slices)
      lazy val supply: Supply = Supply(
        slices,
        shuffleAgain(slices, lacking).map { shuffle =>
          val all = layout(slices, shuffle)
          shuffles += shuffle
          for (partition <- lacking if supplies(partition) eq supply)
            sources(partition).redirect(specOf(shuffle, all, partition).amongOnly(lacking))
          shuffle
        }
      )
      lacking.foreach(supplies(_) = supply)
    }
  }

  /**
   * Every run gets its name here, and later checksums vouch for whatever rows it then has. So this fails
   * unless the shuffle's inputs are exactly the chunks of these slices, end to end.
   */
  private def layout(shuffled: BitSet, shuffle: Shuffle): KeptSlices = {
    val named = shuffled.iterator.flatMap(parts(_).chunks).map(chunk => Seq(chunks(chunk).digest))
    // A stage without chunks still has one input.
    if (!shuffle.chunksByInput.sameElements(if (named.isEmpty) Iterator(Nil) else named))
      throw new StageFailure(
        FailureKind.FINAL,
        "a shuffle has other chunks than the slices that it is to keep. This is a bug in Carpool"
      )
    val firstInputs = parts.indices.scanLeft(0) { (next, position) =>
      next + (if (shuffled(position)) parts(position).slice.chunks else 0)
    }
    val slices =
      parts.indices.map(it => parts(it).slice -> Option.when(shuffled(it))(firstInputs(it)))
    val own = shuffled.iterator.map(parts(_).slice.id).map(id => id -> spans(id)).toMap
    KeptSlices(directory.family, stage, slices, own)
  }

  private def specOf(shuffle: Shuffle, slices: KeptSlices, partition: Int) =
    shuffle.spec(partition).copy(sortedBy = sortedBy, kept = Some(slices))
}

object KeptPartitions {

  /** A lost node has the whole table mapped once, and a few of them should not cost a whole shuffle. */
  private val MaxTimesMappedAgain = 3

  /** A shuffle of some of the stage's chunks that is ready to be read. */
  trait Shuffle {

    /** The digests of the chunks that each of its inputs is bound to. */
    def chunksByInput: IndexedSeq[Seq[Digest]]
    def spec(partition: Int): PartitionSpec
    def deliver(node: Int, partitions: Seq[Int]): Future[Unit]
    def distrust(node: Int): Unit
  }

  /** @param slices the positions of those that the shuffle has */
  private final case class Supply(slices: BitSet, shuffle: Future[Shuffle])

  /** The nodes that have over half of these runs' bytes, those with most first. */
  def keepers(runs: Seq[RunTable.Copies]): Seq[Int] = {
    val total = runs.map(_.bytes).sum
    runs
      .flatMap(copies => copies.nodes.map(_ -> copies.bytes))
      .groupMapReduce(_._1)(_._2)(_ + _)
      .toSeq
      .collect { case (node, bytes) if 2 * bytes > total => (-bytes, node) }
      .sorted
      .map(_._2)
  }
}
