package carpool.spark.stage

import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._

import carpool.link.Digest
import carpool.metadata.index.{IndexKey, IndexPolicy}
import carpool.metadata.metrics.{ActionCost, CostMetrics, KeptRunsReport, StageReport, StageSize}
import carpool.planner.BlockSizes
import carpool.shuffle.coordinator.{AcceptedChecksums, Audience, Shuffle, ShuffleMetrics}
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.protocol.MapReport
import carpool.spark.columnar.Shares
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.kept.{KeptPartitions, Series}
import carpool.spark.plan.{ByStripes, IndexStage, RunOrder, Stage, ToHolders}
import carpool.spark.runs.SortRule
import carpool.spark.stage.context.StageContext
import carpool.spark.task.{PieceWriter, RowsBroadcast, Stripes}
import org.slf4j.LoggerFactory

/**
 * A stage that shuffles, run once for all the jobs that need it. If earlier nights have kept its runs,
 * it shuffles only the rest.
 *
 * @param isRemake whether it stands in for kept runs that were lost. Its readers' tasks may be
 *   submitted already, and so cannot be given a codebook.
 */
private[spark] final class StageRun(
    podContext: StageContext,
    stage: Stage,
    stageOptions: StageOptions,
    policy: CodingPolicy,
    prepared: Future[(Digest, StageInputs)],
    isRemake: Boolean = false
) {
  import StageRun.{SampledInputs, log}
  import podContext.onLoop

  private val metrics = new ShuffleMetrics
  private var shuffle = Option.empty[Shuffle]
  private var mapping = Option.empty[SparkWork[_, _]]
  private var coding = Coding(1, None)
  private var seconds = 0.0
  private var size = Option.empty[StageSize]
  private var charged = CostMetrics.NONE
  private var kept = Option.empty[KeptStage]
  private var whyNotWorthKeeping = Option.empty[String]
  private var sizeNoted = Future.unit
  private var remakes = Seq.empty[StageRun]

  private val result = Promise[Shuffled]()
  private val ended = Promise[Unit]()

  /** Completes when later stages can read it. */
  val ready: Future[Shuffled] = result.future

  private val sampling = new Sampling(podContext, ready, metrics.control)

  result.completeWith(for {
    (wholeName, whole) <- prepared
    found <-
      if (isRemake) Future.successful(None)
      else KeptStage.find(podContext, wholeName, whole, stageOptions, metrics.control)
    _ = kept = found
    (name, inputs) <- found.fold(prepared)(_.fresh)
    _ = if (inputs ne whole) ended.future.foreach(_ => unpersistBroadcasts(inputs))
    label = StageLabel(stageOptions.jobs, stage.id, stage)
    codebook <-
      if (isRemake) Future.successful(None)
      else Codebooks.train(podContext, inputs.stage, inputs, label, sampling)
    _ <- RoomCheck(podContext, inputs, codebook, stageOptions, sampling)
    chosen <- policy.choose(inputs.stage, inputs, codebook, stageOptions, sampling)
    done <- startUpToDate(codebook.fold(name)(_.qualify(name)), inputs, codebook, chosen)
    _ = whyNotWorthKeeping = for {
      _ <- found.filter(_.reusedChunks == 0)
      job <- stageOptions.keeping.flatMap(_.oneOff)
      reason <- job.whyNotKept(stage, done.totalBytes)
    } yield reason
    _ = kept = found.filter(_ => whyNotWorthKeeping.isEmpty)
    all = kept.fold(done)(withKeptRuns(done, _))
    _ <- sizeNoted.recover(_ => ())
  } yield all)

  /** Kept runs are sorted if all the readers that were known allowed it. A later one may not. */
  def readyFor(reader: Stage): Future[Shuffled] = ready.flatMap { done =>
    if (done.kept.forall(_.sortedBy.isEmpty) || order.isHarmlessTo(reader)) ready
    else if (done.kept.exists(_.reusesRuns)) inInputOrder
    else Future.successful(done.copy(kept = None))
  }

  private lazy val order = new RunOrder(stage)

  private var unsorted = Option.empty[StageRun]

  private def inInputOrder: Future[Shuffled] = {
    if (unsorted.forall(_.ready.value.exists(_.isFailure))) unsorted = Some(remake(prepared))
    unsorted.get.ready
  }

  private def withKeptRuns(done: Shuffled, found: KeptStage): Shuffled = {
    metrics.mapsReused += found.reusedChunks
    // The planner wants the size of the whole stage, as a night without kept runs would have it.
    val scale = found.chunks.toDouble / (found.chunks - found.reusedChunks).max(1)
    size = size.map { fresh =>
      val (bytes, cpuSeconds) = (fresh.bytes + found.reusedBytes, fresh.cpuSeconds * scale)
      new StageSize(
        fresh.tables,
        fresh.alignedInputs,
        bytes,
        cpuSeconds,
        fresh.longestTaskSeconds,
        fresh.medianTaskSeconds
      )
    }
    val partitions = new KeptPartitions(
      podContext.pod,
      found.cover.directory,
      found.family,
      stage.id,
      found.sortedBy,
      found.cover.chunks,
      found.cover.parts,
      found.spans,
      stage.partitions,
      done.ofSlices,
      (slices, lacking) => {
        log.warn(s"'$stage' lacks kept runs of ${lacking.size} partition(s), and makes them again")
        remake(found.only(slices, lacking)).ready.map(_.ofSlices)
      },
      fetched => {
        metrics.pullBytes += fetched.getWireBytes
        metrics.pulls += fetched.getPulls
      }
    )
    val whole = done.copy(kept = Some(partitions))
    // A job that reads only some folders shows the least that the index has.
    val table = stage.scans.head.snapshot
    for (
      own <- index if table.chunks.size == table.table.chunks.size || whole.totalBytes > own.bytes
    )
      sizeNoted = podContext.background(podContext.noteIndexSize(own, whole.totalBytes))
    whole
  }

  private def remake(inputs: Future[(Digest, StageInputs)]): StageRun = {
    val options = stageOptions.copy(keeping = None, seatsBySize = false)
    remakes :+= new StageRun(podContext, stage, options, policy, inputs, isRemake = true)
    if (ended.isCompleted) remakes.last.cancel()
    remakes.last
  }

  /** Whether a reader gets the partitions as sorted runs, if they are not kept. */
  private def sortedFor(done: Shuffle, shares: Shares, isByStripe: Boolean): Stage => Seq[Int] = {
    val largestBytes = (0 until shares.count).map(it => done.bytes(it) / shares.size(it)).max
    val pays = SortRule.pays(largestBytes, podContext.taskMemoryBytes)
    // If one reader has them sorted, the others may as well read only their own columns of those.
    lazy val isSortedAnyway = stageOptions.readers.exists(order.helps)
    reader =>
      if (isByStripe && order.isHarmlessTo(reader)) order.columns
      else if (pays && (order.helps(reader) || isSortedAnyway && order.isHarmlessTo(reader)))
        order.columns
      else Nil
  }

  /** If it turns out to have reused outputs that are out of date, it runs again under a new name. */
  private def startUpToDate(
      id: Digest,
      inputs: StageInputs,
      codebook: Option[Codebook],
      chosen: Coding
  ): Future[Shuffled] = start(id, inputs, codebook, chosen).flatMap { done =>
    stage.saltIfOutdated(done.exchange.accumulatorUpdates.asScala.toSeq) match {
      case None => Future.successful(done)
      case Some(salt) =>
        done.exchange.cancel()
        metrics.mapsReused = 0
        start(Digest.hasher().putDigest(id).putLong(salt).finish(), inputs, codebook, chosen)
    }
  }

  private def start(
      id: Digest,
      inputs: StageInputs,
      codebook: Option[Codebook],
      chosen: Coding
  ): Future[Shuffled] = {
    if (ready.isCompleted) throw StageRun.cancellation
    coding = chosen
    val layouts = inputs.layouts.map { case (input, layout) => Int.box(input) -> layout }.asJava
    val (shares, to) = (inputs.shares, inputs.destinations)
    val ridingBytes = maxRidingBytes(inputs)
    val keepingSide = kept.flatMap(_.keepingSide)
    val audience = Audiences.of(podContext, inputs, stageOptions)
    // A broadcast is small, and the maps that read it can only start once it has come.
    val linkPriority =
      if (audience.isInstanceOf[Audience.EveryNode]) -1
      else policy.linkPriority(stageOptions, inputs, coding, keepingSide, ended.future)
    val plan =
      new Shuffle.Plan(
        id,
        shares.count,
        coding.r,
        linkPriority,
        // Shares differ in size by design, since each is cut for its owner.
        stageOptions.seatsBySize && !shares.isMerged && to.isUsual && to.isFree,
        layouts,
        (0 until shares.count).map(share => Int.box(to.turns(shares.firstPartition(share)))).asJava,
        stage.partitions == 1 && to.isFree,
        to.joined.toJava,
        maxGatheredBytes(inputs).max(2L * ridingBytes * inputs.count),
        audience
      )
    val sampled = inputs.spread(SampledInputs).toSet
    val writer =
      PieceWriter(id, stage.schema, inputs.bound.router, shares, codebook, sampled, ridingBytes)
    val label = StageLabel(stageOptions.jobs, id, stage)
    val work = new SparkWork(
      podContext,
      label,
      stageOptions.priority,
      inputs,
      writer,
      MapReport.decode,
      metrics.control
    )
    val started =
      new Shuffle(podContext.pod, plan, work, new StageRun.JournalledRoots(podContext, id), metrics)
    for {
      keeping <- stageOptions.keeping if KeptStage.isOn && keeping.oneOff.isEmpty
      series <- Series.of(stage, IndexPolicy.minTableBytes)
    } started.recursAs(series, keeping.mayReuse)
    val startMillis = podContext.loop.nowMillis
    shuffle = Some(started)
    mapping = Some(work)
    work.metAFullDisk
      .flatMap(_ => RoomCheck(podContext, inputs, codebook, stageOptions, sampling, isLate = true))
      .recover { case refusal: RoomCheck.Refusal =>
        if (result.tryFailure(refusal)) started.cancel()
      }
    log.info(s"$label starts at r=${coding.r} for ${stageOptions.jobs.mkString(", ")}")
    if (shares.isMerged)
      log.info(s"$label has ${shares.partitions} partitions in ${shares.count} shares")
    started.start().asScala.map { _ =>
      seconds = (podContext.loop.nowMillis - startMillis) / 1000.0
      work.noteDelivered()
      log.info(s"$label is shuffled, after $seconds s")
      if (metrics.carriedBytes > 0)
        log.info(s"$label: its nodes had ${metrics.carriedBytes} bytes from an earlier night")
      // The planner starts from what ordinary blocks take, and allows for a codebook itself.
      val shrunk = if (codebook.isEmpty) 1 else BlockSizes.CODEBOOK_RELATIVE_BYTES
      size = Some(work.size(((0 until shares.count).map(started.bytes).sum / shrunk).round))
      val byPartner =
        inputs.replyReceivers.isEmpty && ShareRules.of(podContext).areByPartner(shares, to)
      val shift = settlingStripes(inputs).map(_.shift)
      val sorted = sortedFor(started, shares, isByStripe = shift.nonEmpty)
      val written = stageOptions.outputs.collect { case ExpectedOutput.AsLastTime(it) => it }.sum
      Shuffled(
        started,
        inputs.chunksByInput,
        shares,
        codebook,
        stageOptions.jobs.size,
        to,
        sorted,
        byPartner,
        written,
        stripeShift = shift
      )
    }
  }

  /** Its stripes, if new rows go to only a few of them. Readers can then keep the others' results. */
  private def settlingStripes(inputs: StageInputs): Option[Stripes] = for {
    ByStripes(_, column) <- stage.partitioning if KeptStage.isOn
    sample <- stage.sample.map(it => RowsBroadcast.decode(inputs.fetched(it), it.schema))
    stripes <- column.stripes(sample) if Stripes.growWithTheTable(sample)
  } yield stripes

  /** On a pool's one host the rows would cross the link again, from the driver to its node. */
  private def maxRidingBytes(inputs: StageInputs): Int = {
    val mayGather =
      inputs.destinations.isFree && (stage.partitions == 1 || !stage.isSpreadOnPurpose)
    val isHomeFree = podContext.home.exists(node => podContext.pod.isOffTheLink(node.id))
    if (mayGather && isHomeFree && coding.r == 1 && ToHolders.of(stage).isEmpty)
      FixedCosts.maxRidingBytes(inputs.count)
    else 0
  }

  /** The sides of a join cannot be gathered, because neither knows how large the other will be. */
  private def maxGatheredBytes(inputs: StageInputs): Long =
    if (stage.isSpreadOnPurpose || stage.partitions == 1 || !inputs.destinations.isFree) 0
    else {
      val load = inputs.layouts.values.maxByOption(_.r).filter(_ => coding.r > 1).fold(1.0) {
        _.theoryLoad(coding.r, new CodingRules(podContext.nodes).keyShares)
      }
      FixedCosts(podContext.nodes.size, inputs.count, inputs.shares.count)
        .maxGatheredBytes(coding.r, load)
    }

  /** The blocks of a stage of one partition. */
  lazy val blocks: Future[Array[Byte]] = ready.flatMap { done =>
    RowsBroadcast.requireSmall(done.bytes(0))
    new Fetch(podContext, done.exchange).blocks()
  }

  /** What one run of each of its maps has taken. */
  def cpuSeconds: Double = size.fold(0.0)(_.cpuSeconds)

  /** From 0 to 1. */
  def workDone: Double = if (ready.isCompleted) 1
  else CostEstimate.done(mapping.fold(0.0)(_.done), shuffle.fold(0.0)(_.partSent))

  /** The names of its shuffles' data on the nodes, once they have any. */
  def storedAs: Seq[Digest] = shuffle.map(_.id).toSeq ++ remakes.flatMap(_.storedAs)

  /** What the nodes must not evict while it has users. */
  def inUse: Seq[Digest] = storedAs ++ kept.map(_.cover.directory.family)

  def printout: Option[Printout] = prepared.value.flatMap(_.toOption).map(_._2.printout)

  def bound: Option[Stage.Bound] = prepared.value.flatMap(_.toOption).map(_._2.bound)

  def takeSetbacks(): Seq[Setback] = mapping.toSeq.flatMap(_.takeSetbacks())

  def replicasDiffered: Boolean = shuffle.exists(_.replicasDiffered)

  /** For the report: when and why nodes gave up what an earlier attempt had left of it. */
  def evictionNotes: Seq[String] =
    shuffle.toSeq.flatMap(it =>
      UnusedStages.explain(podContext, s"$stage", it.evictions.asScala.toSeq)
    )

  def cancel(): Unit = {
    result.tryFailure(StageRun.cancellation)
    shuffle.foreach(_.cancel())
    ended.trySuccess(())
    remakes.foreach(_.cancel())
    for ((_, inputs) <- prepared) unpersistBroadcasts(inputs)
  }

  private def unpersistBroadcasts(inputs: StageInputs): Unit =
    podContext.background(inputs.bound.unpersistBroadcasts())

  /** One job's share of what no job has been charged yet, so that a night's jobs add up. */
  def charge(payers: Int, sharers: Int): Seq[StageReport] =
    chargeOwn(payers, sharers).toSeq ++ remakes.flatMap(_.charge(payers, sharers))

  /** All that it has cost so far, whoever is charged for that. */
  def cost: ActionCost = {
    val own =
      for (started <- shuffle; work <- mapping)
        yield work.costOf(report(started, totalOf(started), sharers = 1))
    (own.toSeq ++ remakes.map(_.cost)).fold(ActionCost.NONE)(_ plus _)
  }

  private def chargeOwn(payers: Int, sharers: Int): Option[StageReport] = shuffle.map { started =>
    val share = StageAccounting.share(totalOf(started), charged, payers)
    charged = charged.plus(share)
    report(started, share, sharers)
  }

  private def totalOf(started: Shuffle): CostMetrics = StageAccounting.of(
    started.tally,
    stage,
    podContext.nodes,
    mapping.fold(InputTraffic.None)(_.inputTraffic),
    inLargeBlocks = mapping.fold(1.0)(_.blockSizes.ratio)
  )

  private def report(started: Shuffle, share: CostMetrics, sharers: Int): StageReport = {
    val reason = coding.uncodedReason.orNull
    new StageReport(
      started.id.hex,
      if (isRemake) s"$stage, in place of kept runs" else s"$stage",
      coding.r,
      reason,
      sharers,
      share,
      seconds,
      size.filterNot(_ => isRemake).orNull,
      keptRuns.orNull,
      mapping.map(_.adoption).orNull
    )
  }

  private def index = Some(stage).collect { case own: IndexStage => own.index }

  private def keptRuns: Option[KeptRunsReport] =
    if (isRemake || !KeptStage.isCandidate(stage)) None
    else
      kept
        .map(it =>
          new KeptRunsReport(
            null,
            it.chunks,
            it.reusedChunks,
            it.reusedBytes,
            index.map(IndexKey.of(_).toString).orNull
          )
        )
        .orElse(
          whyNotWorthKeeping
            .orElse(KeptStage.whyNot(stage, stageOptions))
            .map(KeptRunsReport.notKept)
        )
}

private[spark] object StageRun {
  private val log = LoggerFactory.getLogger(classOf[StageRun])

  /** For the report: so many inputs show what the rows would take in large blocks. */
  private val SampledInputs = 4

  private def cancellation = new StageFailure(FailureKind.FINAL, "the stage was cancelled")

  private type Digests = java.util.List[Digest]

  private final class JournalledRoots(podContext: StageContext, id: Digest)
      extends AcceptedChecksums {
    private val journal = podContext.stageJournal

    override def read() = inJournal(journal.checksums(id).map(_.asJava).toJava)

    override def propose(roots: Digests) = inJournal(
      journal.propose(id, roots.asScala.toVector).asJava
    )

    override def forget() = inJournal[Void] {
      journal.forget(id)
      null
    }

    private def inJournal[T](body: => T) = podContext.background(body).asJava.toCompletableFuture
  }
}
