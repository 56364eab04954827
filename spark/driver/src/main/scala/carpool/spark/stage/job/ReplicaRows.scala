package carpool.spark.stage.job

import java.util.concurrent.CompletableFuture
import java.util.function.LongConsumer

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.planner.Prices
import carpool.shuffle.health.NodeTracker
import carpool.shuffle.output.ReplicaWriterInput
import carpool.spark.stage.{Shuffled, StageInputs}

/**
 * Gets the rows of a job's last stage to the nodes that write its files a second time.
 *
 * @param isRepeatable false if a second writer might write other bytes, or repeat side effects
 */
private[spark] final class ReplicaRows(
    pod: NodeTracker,
    inputs: StageInputs,
    isRepeatable: Boolean,
    prices: Prices
) extends ReplicaWriterInput {
  private val shuffles = inputs.alignedShuffles.filter(_ => isRepeatable)

  override def holders(input: Int): java.util.List[Integer] = shuffles
    .fold(if (isRepeatable) inputs.holdersOfAll(input) else Nil)(
      _.map(_.holders(input)).reduce(_ intersect _)
    )
    .map(Int.box)
    .asJava

  override def fetchers(input: Int): java.util.List[Integer] = inputs
    .partitionsOf(input)
    .flatMap { case (from, partition) => from.fetchers(partition) ++ from.keepers(partition) }
    .distinct
    .map(Int.box)
    .asJava

  override def shareOf(input: Int): Int = inputs
    .partitionsOf(input)
    .minByOption(_._1.shares.count)
    .fold(0) { case (from, partition) => from.shares.shareOf(partition) }

  override def standInPrice(some: java.util.List[Integer], node: Int, outputBytes: Long): Double =
    partitionsRead(some).map { case (from, partitions) =>
      from.standInPrice(node, partitions, inputs.stage.id, outputBytes)
    }.sum

  override def supplyStandIn(
      some: java.util.List[Integer],
      node: Int
  ): CompletableFuture[java.lang.Long] = {
    val sent = partitionsRead(some).map { case (from, partitions) =>
      from.deliverToStandIn(node, partitions)
    }
    CompletableFuture.allOf(sent: _*).thenApply(_ => sent.map(_.join.toLong).sum)
  }

  private def partitionsRead(some: java.util.List[Integer]): Seq[(Shuffled, Seq[Int])] =
    some.asScala.toSeq.flatMap(inputs.partitionsOf(_)).groupMap(_._1)(_._2).toSeq

  override def pays(outputBytes: Long, cpuMillis: Long, isSent: Boolean): Boolean =
    (if (isSent) Some(shuffles.toSeq.flatten.map(keptBytesForPartners).sum.toDouble)
     else shuffles.map(_.filter(_.replicaWriter(0).isEmpty).map(bytesToSendAgain).sum))
      .exists(cost => prices.twinsPay(outputBytes - cost, cpuMillis / 1000.0))

  /** Both partners have tonight's rows, but only one may have read the partition on earlier nights. */
  private def keptBytesForPartners(from: Shuffled): Long =
    if (from.keptBytes == 0) 0
    else
      (0 until inputs.count).iterator.flatMap { input =>
        from.holders(input).filter(pod.isAvailable).lift(1).map(from.keptBytesLacking(_, input))
      }.sum

  private def bytesToSendAgain(from: Shuffled): Double = {
    val tally = from.exchange.tally
    // Listeners lack only the rows that never left their owners.
    val ofTonight =
      if (from.exchange.hasListeners) (from.totalBytes - from.keptBytes - tally.uncodedBytes).max(0)
      // A mirrored table's code serves only its pairs, so other nodes would get the rows uncoded.
      else if (pod.pairs.isEmpty) tally.computedBytes.toDouble
      else tally.uncodedBytes
    ofTonight + from.keptBytesToSendAgain
  }

  override def isShared: Boolean = shuffles.exists(_.exists(_.jobs > 1))

  override def repeatedBytes(writers: java.util.List[Integer]): Long =
    shuffles.get.map(_.bytesForOtherWriters(writers.get(_))).sum

  override def copyKeptRuns(
      partitions: java.util.List[Integer],
      node: Int,
      onSent: LongConsumer
  ): Unit =
    for (from <- shuffles.toSeq.flatten; runs <- from.kept)
      runs.copyTo(node, partitions.asScala.toSeq.map(_.toInt))(it => onSent.accept(it.getWireBytes))

  override def regroup(writers: java.util.List[Integer]): java.util.List[Integer] = {
    val coarsest = shuffles.get.minBy(_.shares.count)
    val overheard = shuffles.get.filter(_.exchange.hasListeners).maxByOption(_.totalBytes)
    val chosen = writers.asScala.toIndexedSeq.map(_.toInt)
    ShareWriters
      .regroup(chosen, coarsest.shares, coarsest.holders, pod.areApart)
      .zipWithIndex
      .map { case (writer, input) =>
        val keepers = shuffles.get.maxBy(_.keptBytes).keepers(input)
        val first = inputs.firstCandidate(input)
        val supplied = shuffles.get.sortBy(-_.totalBytes).flatMap(_.replicaWriter(input))
        (supplied ++ keepers ++ overheard.flatMap(listener(_, input)))
          .find(node => pod.isAvailable(node) && pod.areApart(first, node))
          .getOrElse(writer)
      }
      .map(Int.box)
      .asJava
  }

  private def listener(from: Shuffled, input: Int): Option[Int] = from.exchange
    .listener(from.shares.shareOf(input))
    .toScala
    .map(_.toInt)

  override def supply(writers: java.util.List[Integer]): CompletableFuture[java.lang.Long] = {
    val sent = shuffles.get.map(_.sendAgain(writers.get(_)))
    CompletableFuture.allOf(sent: _*).thenApply(_ => sent.map(_.join).sum)
  }
}
