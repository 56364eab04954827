package carpool.spark.stage

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, Member, Ownership}
import carpool.link.Digest
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.index.IndexPolicy
import carpool.metadata.membership.DriverAddress
import carpool.metadata.spec.StoredFile
import carpool.shuffle.tasks.Reruns
import carpool.spark.columnar.Shares
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.kept.Results
import carpool.spark.plan.{Binder, Snapshot, Stage, ToHolders}
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.plan.rules.UserFunctions
import carpool.spark.stage.context.StageContext
import carpool.spark.task._

/**
 * A stage bound to this pod's data, with what each of its inputs reads and where that is. It is made
 * off the loop, and works out beforehand what the loop will ask about each of up to 100,000 inputs.
 */
private[spark] final class StageInputs(
    podContext: StageContext,
    val stage: Stage,
    earlier: Map[Stage, Shuffled],
    val fetched: Map[Stage, Array[Byte]],
    val destinations: Destinations,
    keeping: Option[KeptStage.Options] = None
) {
  import StageInputs._

  private val replicaLocator = new ReplicaLocator(podContext)
  private val partCopies = new PartCopies(podContext.nodes)

  /** By the file that the plan has. */
  private val planned = (for {
    scan <- stage.scans
    table = scan.snapshot.toString
    (before, now) <- segmentsThenAndNow(scan.snapshot.table)
    layout = now.layouts.asScala.headOption
    (file, moved) <- before.chunks.asScala.zip(now.chunks.asScala)
  } yield file -> Chunk(table, moved, layout.orElse(partCopies.layoutOf(moved)))).toMap

  /** By the file as it is now. */
  private val chunks =
    if (planned.forall { case (file, chunk) => chunk.file eq file }) planned
    else planned.values.map(chunk => chunk.file -> chunk).toMap

  private val chunkDigests = chunks.keySet.map(_.digest)

  val moved = new MovedFiles(podContext, chunkDigests)

  /** Of the chunks that these inputs read and of the jobs' files, as far as they were looked up. */
  def latestHolders(inputs: => Iterable[Int]): Map[Digest, Seq[Int]] = {
    val all = moved.holders
    lazy val read = inputs.flatMap(chunksOf).map(_.file.digest).toSet
    all.filter { case (digest, _) => !chunkDigests(digest) || read(digest) }
  }

  def reruns: Reruns = stage.reruns

  /** A job may have been planned hours ago, and all the holders that it knows of have left since. */
  private def segmentsThenAndNow(table: Table): Seq[(Segment, Segment)] = {
    val spec = podContext.spec
    // The latest tables come first, and then the snapshots, which may have what was dropped since.
    lazy val stored =
      podContext.files.tables().filter(_.name == table.name).flatMap { all =>
        podContext.viewOf(all).segments.asScala
      }
    table.segments.asScala.toSeq.map { before =>
      if (spec.changes.count == 0) before -> before
      else if (before.layouts.isEmpty) before -> outputNow(before)
      else before -> stored.find(_.id == before.id).getOrElse(before)
    }
  }

  /** For another job's output that is read as a table. */
  private def outputNow(output: Segment): Segment =
    output.withChunks(output.chunks.asScala.map(replicaLocator.of).asJava)

  /** For a stage that needs the same earlier ones. */
  def rebound(other: Stage, to: Destinations): StageInputs =
    new StageInputs(podContext, other, earlier, fetched, to)

  private val sourcesByStage = earlier.transform((_, from) => from.sourcesFor(stage))

  /** Those of its joins' broadcasts that were multicast. Every task needs them on its node. */
  val multicastsRead: Seq[Shuffled] =
    stage.joined.distinctBy(_.id).map(earlier).filter(_.isOnEveryNode)

  private val results = keeping.filter(_ => KeptStage.isOn).map { options =>
    val named = FamilyNames.ofResults(podContext, options) _
    options -> new Results(stage, fetched, sourcesByStage(_)(_), options.scope, named)
  }

  val bound: Stage.Bound = stage.bind(new Binder {
    override def rules = PlanRules
    // A file that was shipped with the job is no table's.
    override def chunk(file: StoredFile) =
      ChunkSource(planned.get(file).fold(replicaLocator.of(file))(_.file))
    override def partition(from: Stage, partition: Int) =
      sourcesByStage(from)(partition)
    override def fetch(from: Stage) = fetched(from)
    override def delivered(from: Stage) =
      Some(earlier(from))
        .filter(_.isOnEveryNode)
        .map(it => new JoinRows.Delivered(it.exchange.handle(0)))
    override def writesFiles = true
    override def sendsBytecode = true
    override def planOf(stage: Stage) = results.zip(largestKeptTable).fold(stage.plan) {
      case ((options, own), table) => own.keptByStripe(table, options.mayReuse)
    }
  })

  /** Of the tables whose stripes it reads from kept runs. Results are kept only beside those. */
  private def largestKeptTable: Option[String] = stage.inputs
    .filter(from => earlier(from).kept.nonEmpty && earlier(from).stripeShift.nonEmpty)
    .maxByOption(earlier(_).totalBytes)
    .map(_.scans.head.snapshot.table.name)

  /** For a last stage, if its files can be named and its tables are large enough to bother. */
  def earlierFiles(format: PartFormat): Option[EarlierFiles] = for {
    (options, own) <- results
    if largestKeptTable.nonEmpty || stage.scans.exists(
      _.snapshot.bytes >= IndexPolicy.minTableBytes
    )
    (naming, inputs) <- own.files(format, bound.cuts, count)
  } yield new EarlierFiles(podContext.files, naming, inputs, options.mayReuse)

  private val shuffles = earlier.values.map(from => from.id -> from).toMap

  private val replies = stage.inputs.filter(ToHolders.of(_).nonEmpty).map(earlier(_).id).toSet

  private val reads: IndexedSeq[Seq[RowSource]] =
    bound.rows.partitions.indices.map(BlockPartition.sourcesOf(bound.rows, _))

  val printout = new Printout(describe)

  private var trafficSoFar = InputTraffic.None
  private val chargedChunks = mutable.Set.empty[(Int, Digest)]

  def traffic: InputTraffic = trafficSoFar

  /**
   * An input needs each chunk once. What a retry or a copy of its task fetches is beyond that need,
   * and so is the repair of a holder's own copy. Shipped files and stored broadcasts are not counted.
   */
  def noteFetches(node: Int, inputs: Iterable[Int], fetched: Map[Digest, Long]): Unit =
    if (fetched.nonEmpty) {
      val needed = for {
        input <- inputs.toSeq
        file <- chunksOf(input).map(_.file)
        if fetched.contains(file.digest) && !file.holders.contains(node)
        if chargedChunks.add(input -> file.digest)
      } yield file
      trafficSoFar = trafficSoFar.plus(
        chunks = fetched.filter(it => chunkDigests(it._1)).values.sum,
        computedChunks = needed.distinctBy(_.digest).map(_.bytes).sum
      )
    }

  /**
   * A crew has one executor for all its nodes. The one on the driver's own machine fetches nothing
   * across the link, except in a pool on one host, whose link is the loopback device.
   */
  def noteTaskOn(node: Int): Unit = {
    val home = podContext.home
    if (!home.exists(own => own.id == node && !own.isOnLoopback)) {
      val executor = if (home.isEmpty) DriverAddress.CREW else node
      val bytes = bound.broadcasts.map(_.ofTaskIn(executor)).sum
      trafficSoFar = trafficSoFar.plus(broadcasts = bytes)
    }
  }

  def count: Int = reads.size

  /** At most so many inputs, evenly spread, since a table's rows are often in order of time. */
  def spread(wanted: Int): Seq[Int] =
    (0L until wanted).map(i => ((2 * i + 1) * count / (2 * wanted)).toInt).distinct

  def shufflesRead: Seq[Shuffled] = stage.inputs.distinctBy(_.id).map(earlier)

  def stageOf(shuffled: Shuffled): Option[Stage] = stage.inputs.find(earlier(_).id == shuffled.id)

  def codebooksRead: Seq[Codebook] = shufflesRead.flatMap(_.codebook).toList

  def tables: Seq[String] = stage.scans.map(_.snapshot.table.name).distinct

  private def holdersHere(file: StoredFile): Seq[Int] =
    file.holders.asScala.toSeq.map(_.toInt).filter(podContext.spec.node(_).pod == podContext.podId)

  /** The layouts of the inputs that are chunks of one batch of this pod's, with their replies and nothing else. Only they can be coded. */
  val layouts: Map[Int, Layout] = reads.zipWithIndex.flatMap {
    case (Seq(ChunkSource(file), rest @ _*), input)
        if holdersHere(file).nonEmpty && rest.forall(isBeside(file)) =>
      chunks(file).layout.map(input -> _)
    case _ => None
  }.toMap

  private def isBeside(file: StoredFile)(source: RowSource): Boolean = source match {
    case ChunkSource(other) => holdersHere(other).toSet == holdersHere(file).toSet
    case read: ShufflePartition =>
      replies(read.stage) && shuffles(read.stage).holders(read.partition).size > 1
    case _ => false
  }

  /** By chunk, its holders in this pod as they are now. */
  private def holdersOf(table: Snapshot): IndexedSeq[Seq[Int]] = {
    val now = segmentsThenAndNow(table.table).flatMap { case (before, after) =>
      before.chunks.asScala.zip(after.chunks.asScala)
    }.toMap
    table.chunks.map(chunk => holdersHere(now.getOrElse(chunk, chunk)))
  }

  /**
   * The nodes that can run an input of a stage over tables without fetching anything. There are none
   * if a second run might be noticed.
   */
  def holdersOfAll(input: Int): Seq[Int] =
    if (!mayRunTwice || chunksOf(input).isEmpty) Nil
    else {
      val ofPartitions = partitionsOf(input).map { case (from, p) => from.holders(p) }
      (chunksOf(input).map(chunk => holdersHere(chunk.file)) ++ ofPartitions).reduce(_ intersect _)
    }

  private val mayRunTwice = stage.mayBeSampled && !UserFunctions.areIn(stage)

  val readsPartitions: Boolean = reads.exists(_.exists(_.isInstanceOf[ShufflePartition]))

  def partitionsOf(input: Int): Seq[(Shuffled, Int)] = reads(input).collect {
    case read: ShufflePartition => shuffles(read.stage) -> read.partition
  }

  /**
   * Whether an input reads what no choice of owners could have brought together. That is so in a
   * cartesian product, and where a program regroups partitions that an earlier action has placed.
   */
  val needsSecondReceivers: Int => Boolean =
    reads.indices.filter { input =>
      val partitions = partitionsOf(input)
      val turns = partitions.map { case (from, p) => from.destinations.turns(p) }.distinct
      turns.size > 1 || turns.nonEmpty && chunksOf(input).nonEmpty &&
      (hasRepeatedReads || partitions.exists(!_._1.destinations.followsChunks))
    }.toSet

  private lazy val hasRepeatedReads = {
    val all = reads.indices.flatMap(partitionsOf).map { case (from, p) => from.id -> p }
    all.distinct.size < all.size
  }

  /** The shuffles that it reads, if each input is the same partition of all and nothing else. */
  def alignedShuffles: Option[Seq[Shuffled]] = {
    val all = partitionsOf(0).map(_._1)
    Option
      .when(all.nonEmpty && stage.scans.isEmpty && stage.inputs.forall(_.partitions == count))(
        all.distinct
      )
      .filter(_ => reads.indices.forall(input => partitionsOf(input) == all.map(_ -> input)))
  }

  private def chunksOf(input: Int) = reads(input).collect { case ChunkSource(f) => chunks(f) }

  val chunksByInput: IndexedSeq[Seq[Digest]] = reads.indices.map(chunksOf(_).map(_.file.digest))

  /** The batch of each chunk that it reads, as the pod's holders of the chunk. */
  def batchesOf(input: Int): Seq[Seq[Int]] =
    chunksOf(input).map(chunk => holdersHere(chunk.file)).filter(_.nonEmpty)

  private val bytesByInput = Array.tabulate(count) { input =>
    chunksOf(input).map(_.file.bytes).sum + partitionsOf(input).map { case (s, p) =>
      s.bytes(p)
    }.sum
  }

  def bytes(input: Int): Long = bytesByInput(input)

  /** Null for an input that reads no chunk. */
  private val largestChunks =
    Array.tabulate(count)(chunksOf(_).map(_.file).maxByOption(_.bytes).orNull)

  /** The pod's holders of the input's largest chunk, if it reads any. */
  private def holdersByInput(input: Int) = Option(largestChunks(input)).map(holdersHere)

  val chunkRows: Long = reads.indices.iterator.flatMap(chunksOf).map(_.file.rows).sum

  /** Present if the stage is a reply. */
  val replyReceivers: Option[ReplyReceivers] = stage.partitioning.collect { case to: ToHolders =>
    ReplyReceivers.choose(
      to.chunks.tables.toVector.flatMap(holdersOf),
      count,
      to.isLast,
      podContext.nodes.map(_.id),
      podContext.pod.pairs.asScala.toSeq.map(_.asScala.toSeq.map(_.toInt)),
      podContext.hasMulticast
    )
  }

  /** How its output's partitions are grouped. A stage that writes files has none. */
  val shares: Shares = replyReceivers.map(_.shares).getOrElse {
    val shuffledRows = stage.inputs.map { from =>
      val bytes = (0 until from.partitions).map(earlier(from).bytes).sum
      bytes.toDouble / (BytesPerValue * math.max(1, from.schema.size))
    }
    ShareRules.of(podContext).choose(stage, count, chunkRows + shuffledRows.sum, destinations)
  }

  /** A chunk is read where it is stored. A partition is best read where it was sent. */
  def candidates(input: Int): Seq[Int] = {
    val best = preferred(input)
    if (largestChunks(input) != null) best
    else {
      // Or a wide pod's first node would get every input whose own nodes cannot take it. Those of one
      // owner still go together, since their rows travel together.
      val first = if (podContext.pod.isWide) best.headOption.getOrElse(0) else 0
      val (before, after) = podContext.nodes.splitAt(first % podContext.nodes.size)
      best ++ (after.iterator ++ before).map(_.id).filterNot(best.contains)
    }
  }

  def firstCandidate(input: Int): Int =
    preferred(input).headOption.getOrElse(candidates(input).head)

  private def preferred(input: Int): Seq[Int] = holdersByInput(input) match {
    case Some(here) =>
      val holders = if (here.nonEmpty) here else podContext.nodes.map(_.id)
      val (before, after) = holders.splitAt(input % holders.size)
      val usual =
        if (!readsPartitions || partitionsOf(input).isEmpty || hasRepeatedReads) after ++ before
        else byBytesHeld.getOrElseUpdate(input, mostBytesFirst(input, after ++ before))
      if (usual.exists(podContext.pod.isAvailable)) usual
      else (latestHoldersHere(input) ++ usual).distinct
    case None =>
      // All tasks of a cartesian product go to its larger side, so that only the smaller is copied.
      val largest = partitionsOf(input).maxByOption { case (from, p) =>
        (if (needsSecondReceivers(input)) from.totalBytes else 0L, from.bytes(p))
      }
      val holders = largest.toSeq.flatMap { case (from, p) => from.holders(p) }
      // A holder of every partition that the input reads has nothing to fetch.
      val (complete, others) = holders.partition { node =>
        partitionsOf(input).forall { case (from, p) => from.holders(p).contains(node) }
      }
      val dealtAs = largest.collect { case (from, `input`) => from.dealtAs(input) }
      // A node that keeps a partition's runs lacks only tonight's rows, whoever was sent those.
      val keepers = largest.toSeq.flatMap { case (from, p) => from.keepersLeftOut(p) }
      (keepers ++ complete ++ others ++ heirs().map(_(dealtAs.getOrElse(input)))).distinct
  }

  /** The scheduler asks again while an input waits, and so learns what the catalog has answered. */
  private def latestHoldersHere(input: Int): Seq[Int] = {
    moved.look()
    moved.holders
      .getOrElse(largestChunks(input).digest, Nil)
      .filter(node => podContext.nodes.exists(_.id == node))
  }

  private val byBytesHeld = mutable.Map.empty[Int, Seq[Int]]

  /** For an input that reads both chunks and partitions: these nodes and the partitions' holders. */
  private def mostBytesFirst(input: Int, nodes: Seq[Int]): Seq[Int] = {
    val ofPartitions = partitionsOf(input).flatMap { case (from, p) =>
      from.holders(p).map(_ -> from.bytes(p))
    }
    val ofChunks = chunksOf(input).flatMap(c => holdersHere(c.file).map(_ -> c.file.bytes))
    val held = (ofPartitions ++ ofChunks).groupMapReduce(_._1)(_._2)(_ + _)
    // The receivers of a share of a reply take its chunks in turn.
    val inTurn = partitionsOf(input).collect {
      case (from, p) if replies(from.id) && from.shares.isMerged => from.holders(p)
    }
    (inTurn.flatten ++ nodes ++ ofPartitions.map(_._1)).distinct.sortBy(node =>
      -held.getOrElse(node, 0L)
    )
  }

  private var lastHeirs = Option.empty[Heirs]
  private var heirsCheckedAtMillis = Long.MinValue

  /**
   * Where each input goes if its owner is away: the node that later stages deal it to. It is dealt
   * again only when the available nodes have changed, for that takes as long as all the inputs do.
   */
  private def heirs(): Option[Array[Int]] = {
    // On a wide pod, listing the available nodes for every input would take seconds too.
    if (
      !podContext.pod.isWide || podContext.loop.nowMillis - HeirsFreshMillis > heirsCheckedAtMillis
    ) {
      heirsCheckedAtMillis = podContext.loop.nowMillis
      dealHeirs()
    }
    lastHeirs.map(_.byInput)
  }

  private def dealHeirs(): Unit = {
    val (members, available) = (podContext.pod.members, podContext.pod.availableMembers)
    if (!lastHeirs.exists(last => last.members == members && last.available == available)) {
      val live = available.asScala.map(member => Int.box(member.node)).toSet.asJava
      lastHeirs = Option.unless(live.isEmpty) {
        Heirs(members, available, Ownership.dealToPairs(count, members, podContext.pod.pairs, live))
      }
    }
  }

  def describe(input: Int): String = chunksOf(input).headOption
    .fold(s"partition $input of stage '$stage'")(c => s"${c.file.name} of table ${c.table}")
}

private[spark] object StageInputs {

  /** About what a value takes in a block. The exchange counts only bytes, and not rows. */
  private val BytesPerValue = 2

  private val HeirsFreshMillis = 50

  private final case class Heirs(
      members: java.util.List[Member],
      available: java.util.List[Member],
      byInput: Array[Int]
  )

  private final case class Chunk(table: String, file: StoredFile, layout: Option[Layout])
}
