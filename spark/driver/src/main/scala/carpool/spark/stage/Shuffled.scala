package carpool.spark.stage

import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.Digest
import carpool.shuffle.coordinator.{PartitionAssignment, Shuffle}
import carpool.spark.columnar.Shares
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.kept.KeptPartitions
import carpool.spark.plan.Stage
import carpool.spark.runs.PartitionSpec
import carpool.spark.task.PartitionSource

/**
 * A stage whose rows have been shuffled, as the stages that read it see it. They ask by reduce
 * partition, while the exchange knows only shares.
 *
 * @param exchange tonight's shuffle. It lacks the rows that `kept` has from earlier nights.
 * @param chunksByInput the digests of the chunks that each input of `exchange` has mapped
 * @param jobs how many read it
 * @param sortedFor gives the columns by which a reader gets its partitions sorted
 * @param hasSharesByPartner false if partners have shares in common
 * @param lastOutputBytes what those of its jobs that have run before then wrote straight from its rows
 * @param kept present if its runs are kept for later nights
 * @param stripeShift present if it goes by stripes, most of which the next append will leave alone
 */
private[spark] final case class Shuffled(
    exchange: Shuffle,
    chunksByInput: IndexedSeq[Seq[Digest]],
    shares: Shares,
    codebook: Option[Codebook],
    jobs: Int,
    destinations: Destinations,
    sortedFor: Stage => Seq[Int],
    hasSharesByPartner: Boolean,
    lastOutputBytes: Long,
    kept: Option[KeptPartitions] = None,
    stripeShift: Option[Int] = None
) {
  private val receivers = mutable.Set.empty[(Int, Int)]

  private[stage] val sweeps = new Sweeps(this)

  /** Tasks are grouped by what they read. Hashing the fields would visit every partition. */
  override def hashCode: Int = exchange.hashCode

  private var secondDelivery = Option.empty[(IndexedSeq[Int], CompletableFuture[_])]

  /** Present once a job has begun to make its kept runs ahead of their readers. */
  var runsMade = Option.empty[Future[Unit]]

  /** The name of its data on the nodes. */
  def id: Digest = exchange.id

  /** Whether it is a broadcast that was multicast. A node that missed it fetches it in [[deliver]]. */
  val isOnEveryNode: Boolean = exchange.isOnEveryNode

  val totalBytes: Long = (0 until shares.count).map(exchange.bytes).sum + keptBytes

  /** Of the runs that earlier nights have left. */
  def keptBytes: Long = kept.fold(0L)(_.bytes.sum)

  /** The kept runs that must be copied for replica writers, since only one node has them. */
  def keptBytesToSendAgain: Long = kept.fold(0L)(_.bytesOnOneNode)

  /** What the node lacks of the partition's kept runs. */
  def keptBytesLacking(node: Int, partition: Int): Long =
    kept.fold(0L)(_.bytesLacking(node, partition))

  /** The nodes that kept most of the partition from earlier nights, those with most first. */
  def keepers(partition: Int): Seq[Int] = kept.fold(Seq.empty[Int])(_.keptAtFirst(partition))

  /**
   * The same, if tonight's rows went to none of them and are fewer than theirs. That happens when the
   * other partner of a pair receives them, or when a node has joined.
   */
  def keepersLeftOut(partition: Int): Seq[Int] = {
    val all = keepers(partition)
    def keepMore = kept.exists(_.bytes(partition) > bytes(partition) / 2)
    if (all.nonEmpty && !holders(partition).exists(all.contains) && keepMore) all else Nil
  }

  /** With the stage's id, these determine its rows, however many of them were kept. */
  def contents: Seq[Digest] =
    kept.fold(exchange.acceptedChecksums.asScala.toSeq)(it => Seq(it.name))

  def contentsDigest: Digest = contents.foldLeft(Digest.hasher())(_.putDigest(_)).finish()

  /**
   * The node needs the partition whoever owns it, so one copy for it is part of the computed load.
   * Other partitions of its share, which come along, are not.
   */
  def addReceiver(node: Int, partition: Int): Unit =
    if (!holders(partition).contains(node) && receivers.add(node -> partition))
      exchange.addReceiver(node, bytes(partition))

  /**
   * Call it before the best node to read these partitions is [[deliver]]ed them. The kept runs that it
   * lacks, as after the pod has grown, are part of the computed load.
   */
  def addReaderOfKeptRuns(node: Int, partitions: Seq[Int]): Unit =
    for (runs <- kept)
      exchange.tally.addDue(partitions.distinct.map(runs.bytesToCopy(node, _)).sum.toDouble)

  /** The node that gets the partition too, once any job has had it sent to replica writers. */
  def replicaWriter(partition: Int): Option[Int] =
    secondDelivery.map(_._1(shares.shareOf(partition)))

  /**
   * Brings tonight's rows of each partition to its replica writer, and gives the bytes that this sent.
   * Each share is pushed once, to its first partition's writer in the first job that asks. Any other
   * writer fetches the whole share.
   */
  def sendAgain(writerOf: Int => Int): CompletableFuture[Long] = {
    val receivers = pushedTo(writerOf)
    val pushed: CompletableFuture[Long] = soundSecondDelivery match {
      case Some((_, sent)) => sent.thenApply(_ => 0L)
      case None =>
        val sent = exchange.sendAgain(new PartitionAssignment(receivers.map(Int.box).asJava))
        secondDelivery = Some(receivers -> sent)
        sent.thenApply(_.measuredBytes)
    }
    otherWriters(writerOf).foldLeft(pushed) { case (bytes, (node, partitions)) =>
      bytes.thenCombine[java.lang.Long, Long](deliverToStandIn(node, partitions), _ + _)
    }
  }

  /** What [[sendAgain]] would send beyond one copy of each share. */
  def bytesForOtherWriters(writerOf: Int => Int): Long =
    otherWriters(writerOf).iterator.map { case (node, partitions) =>
      exchange.extraFetches.bytesLacking(node, sharesOf(partitions))
    }.sum

  private def soundSecondDelivery = secondDelivery.filterNot(_._2.isCompletedExceptionally)

  private def pushedTo(writerOf: Int => Int): IndexedSeq[Int] =
    soundSecondDelivery
      .map(_._1)
      .getOrElse((0 until shares.count).map(share => writerOf(shares.firstPartition(share))))

  /** The writers that are not pushed some of their partitions, with those partitions. */
  private def otherWriters(writerOf: Int => Int): Map[Int, Seq[Int]] = {
    val receivers = pushedTo(writerOf)
    (0 until shares.partitions)
      .filter(partition => writerOf(partition) != receivers(shares.shareOf(partition)))
      .groupBy(writerOf)
  }

  /** Completes when a task on the node can read these partitions. */
  def deliver(node: Int, partitions: Seq[Int]): CompletableFuture[Void] =
    kept.fold(deliverShares(node, partitions)) {
      // After `asJava`, `thenApply` would leave the loop for a shared pool of threads.
      _.deliver(node, partitions)
        .map[Void](_ => null)(ExecutionContext.parasitic)
        .asJava
        .toCompletableFuture
    }

  private def deliverShares(node: Int, partitions: Seq[Int]): CompletableFuture[Void] = {
    reserveDelivery(node, partitions)
    exchange.deliver(node, sharesOf(partitions))
  }

  private def sharesOf(partitions: Seq[Int]): java.util.List[Integer] =
    partitions.map(shares.shareOf).distinct.map(Int.box).asJava

  /** Counts tonight's rows of these partitions as fetched by the node. */
  def reserveDelivery(node: Int, partitions: Seq[Int]): Unit =
    exchange.extraFetches.reserve(node, sharesOf(partitions))

  /** Brings tonight's rows to a stand-in writer, and gives the bytes that this sent. */
  def deliverToStandIn(node: Int, partitions: Seq[Int]): CompletableFuture[java.lang.Long] =
    exchange.deliverToReplicaWriter(node, sharesOf(partitions))

  private val outputs = new OutputsServed[Digest](if (jobs > 1) lastOutputBytes else 0)

  /** One job's part of what the node would fetch to stand in as a writer of these partitions. */
  def standInPrice(node: Int, partitions: Seq[Int], job: Digest, outputBytes: Long): Double = {
    val ofTonight = exchange.extraFetches.bytesLacking(node, sharesOf(partitions))
    val ofEarlier = kept.fold(0L)(runs => partitions.distinct.map(runs.bytesToCopy(node, _)).sum)
    (ofTonight * exchange.partMappedByOthers(node) + ofEarlier) * outputs.partOf(job, outputBytes)
  }

  /** The nodes other than its [[holders]] that have the partition or are fetching it. */
  def fetchers(partition: Int): Seq[Int] =
    exchange.extraFetches.fetchers(shares.shareOf(partition)).asScala.toSeq.map(_.toInt)

  /** Would the shuffle keep P6 if the node fetched these partitions too? */
  def canAffordToDeliver(node: Int, partitions: Seq[Int]): Boolean =
    exchange.extraFetches.canAfford(bytesToDeliver(node, partitions))

  /** What [[deliver]] would send. Whole shares travel, each once to a node. */
  def bytesToDeliver(node: Int, partitions: Seq[Int]): Long =
    exchange.extraFetches.bytesLacking(node, sharesOf(partitions)) +
      partitions.distinct.map(keptBytesLacking(node, _)).sum

  /** A task found its partition damaged or missing, so the next delivery to the node checks again. */
  def distrust(node: Int): Unit = kept.fold(exchange.distrust(node))(_.distrust(node))

  /** From any thread. By partition, what this stage reads. */
  def sourcesFor(reader: Stage): Int => PartitionSource = kept match {
    case Some(partitions) => partitions.source
    case None =>
      val sortedBy = sortedFor(reader)
      partition => new PartitionSource(spec(partition).copy(sortedBy = sortedBy))
  }

  private lazy val partitionsByShare = (0 until shares.partitions).groupBy(shares.shareOf)

  private def spec(partition: Int) = {
    val share = shares.shareOf(partition)
    val (slot, bytes) = (shares.slotToRead(partition), exchange.bytes(share))
    PartitionSpec(
      exchange.handle(share),
      partition,
      slot,
      partitionsByShare(share),
      bytes,
      jobs,
      stripeShift = stripeShift
    )
  }

  /** Its exchange, as a source of the slices that have no kept runs. */
  def ofSlices: KeptPartitions.Shuffle = new KeptPartitions.Shuffle {
    override def chunksByInput: IndexedSeq[Seq[Digest]] = Shuffled.this.chunksByInput
    override def spec(partition: Int): PartitionSpec = Shuffled.this.spec(partition)
    override def deliver(node: Int, partitions: Seq[Int]): Future[Unit] =
      deliverShares(node, partitions).asScala.map(_ => ())(ExecutionContext.parasitic)
    override def distrust(node: Int): Unit = exchange.distrust(node)
  }

  /** An estimate, unless the partition is a share by itself. */
  def bytes(partition: Int): Long = {
    val share = shares.shareOf(partition)
    exchange.bytes(share) / shares.size(share) + kept.fold(0L)(_.bytes(partition))
  }

  /**
   * The nodes that were sent the partition, best first. One that keeps its runs is best. Partners take
   * a share's partitions in turn if they have it in common, and also so that both keep its runs.
   */
  def holders(partition: Int): Seq[Int] = {
    val all = exchange.holders(shares.shareOf(partition)).asScala.toSeq.map(_.toInt)
    val turn = if (hasSharesByPartner && kept.isEmpty) 0 else shares.slotOf(partition)
    val (before, after) = all.splitAt(turn % all.size)
    (after ++ before).sortBy(!keepers(partition).contains(_))
  }

  /** The first partition of its share. The whole share is dealt as that one is. */
  def dealtAs(partition: Int): Int = shares.firstPartition(shares.shareOf(partition))
}
