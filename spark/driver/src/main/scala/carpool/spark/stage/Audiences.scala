package carpool.spark.stage

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.planner.Prices
import carpool.shuffle.coordinator.Audience
import carpool.spark.columnar.Shares
import carpool.spark.plan.{Stage, ToHolders}
import carpool.spark.stage.context.StageContext

/** Chooses who hears a stage's frames besides its partitions' owners. */
private[spark] object Audiences {

  /** No last stage is faster than this, since it must at least write its files. */
  private val WrittenBytesPerCpuSecond = 20e6

  /** The least that the tasks which write so large an output take, together. */
  def millisToWrite(outputBytes: Double): Long =
    (1000 * outputBytes / WrittenBytesPerCpuSecond).toLong

  def of(podContext: StageContext, inputs: StageInputs, options: StageOptions): Audience =
    inputs.replyReceivers match {
      case Some(receivers) =>
        new Audience.Holders(receivers.nodes.map(_.map(Int.box).asJava).asJava)
      // A shared executor needs only one copy for all its nodes.
      case None
          if mayMulticast(inputs.stage) && podContext.hasMulticast && podContext.home.nonEmpty =>
        new Audience.EveryNode(minMulticastBytes(podContext.nodes.size, inputs.count))
      case None if inputs.destinations.feedsOutput =>
        new Audience.OwnersAndReplicaWriters(
          listeningPays(options, options.pricesOn(podContext.pod), _),
          options.isNeeded
        )
      case None => Audience.OWNERS
    }

  /** A node that loses a multicast may need it made again, so the rows must come out the same. */
  def mayMulticast(stage: Stage): Boolean =
    stage.isBroadcast && stage.lineage.forall(_.mayBeSampled)

  /** From this size on, the rows take several times what a round costs each node in calls. */
  def minMulticastBytes(nodes: Int, inputs: Int): Long = 12000L + 50L * nodes + 100L * inputs

  /**
   * Listening costs only an inbox, so it is enough that replica writers could pay. Whether they do
   * is decided once the first files have been timed.
   */
  private def listeningPays(options: StageOptions, prices: Prices, stageBytes: Double): Boolean =
    options.outputs.map(_.bytes(stageBytes)).exists { outputBytes =>
      prices.twinsPay(outputBytes, millisToWrite(outputBytes) / 1000.0)
    }
}

/** @param nodes by share of a reply, the nodes that it is multicast to */
private[spark] final case class ReplyReceivers(shares: Shares, nodes: IndexedSeq[Seq[Int]])

private[spark] object ReplyReceivers {

  /**
   * A reply goes to all holders of its chunk, so that the next shuffle can be coded. But two nodes are
   * enough to write an output. So a job's last reply goes to one pair, and chunks that have the same
   * receivers form shares, which keeps the pieces few. See journal/large-replies.md.
   *
   * The choice does not depend on which nodes are up, so a later attempt reuses the reply.
   *
   * @param holders by chunk, those in this pod
   * @param inputs of the stage that replies
   */
  def choose(
      holders: IndexedSeq[Seq[Int]],
      inputs: Int,
      isLast: Boolean,
      nodes: Seq[Int],
      pairs: Seq[Seq[Int]],
      hasMulticast: Boolean
  ): ReplyReceivers = {
    val pairOf = pairs.flatMap(pair => pair.map(_ -> pair.sorted)).toMap
    def singly(here: Seq[Int]) = (if (here.nonEmpty) here else nodes).map(Seq(_))
    def together(here: Seq[Int]) = {
      val wholePairs = here.flatMap(pairOf.get).distinct.filter(_.forall(here.contains))
      // Without multicast each receiver costs a copy. So does a chunk that must be borrowed.
      if (!hasMulticast || here.isEmpty) singly(here)
      else if (isLast && wholePairs.nonEmpty) wholePairs
      else Seq(here.sorted)
    }
    val receivers = balanced(holders, together)
    val isSmall = inputs.toLong * holders.size <= ToHolders.MaxPieces
    if (!isLast || isSmall && pairs.isEmpty)
      ReplyReceivers(Shares.unmerged(holders.size), receivers)
    else {
      val usual = inShares(receivers)
      // A wide pod without pairs has nearly as many batches as chunks.
      val fits = inputs.toLong * usual.shares.count <= ToHolders.MaxPiecesInShares
      if (fits) usual else inShares(balanced(holders, singly))
    }
  }

  /** Gives each option about the same part of the chunks that it could have, so larger nodes get more. */
  private def balanced(holders: IndexedSeq[Seq[Int]], options: Seq[Int] => Seq[Seq[Int]]) = {
    val chunks = mutable.Map.empty[Seq[Int], Int].withDefaultValue(0)
    val offered = holders.view.flatMap(options).groupMapReduce(identity)(_ => 1.0)(_ + _)
    holders.map { here =>
      val chosen = options(here).minBy(it => (chunks(it) + 0.5) / offered(it))
      chunks(chosen) += 1
      chosen
    }
  }

  private def inShares(receivers: IndexedSeq[Seq[Int]]): ReplyReceivers = {
    val numbers = receivers.distinct.zipWithIndex.toMap
    val shares = Shares.of(receivers.map(numbers).toArray, Shares.MAX_PARTITIONS)
    ReplyReceivers(shares, (0 until shares.count).map(it => receivers(shares.firstPartition(it))))
  }
}
