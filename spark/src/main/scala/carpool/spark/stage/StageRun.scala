package carpool.spark.stage

import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._

import carpool.link.Digest
import carpool.metadata.metrics.{CostMetrics, StageReport, StageSize}
import carpool.planner.BlockSizes
import carpool.shuffle.coordinator.{AcceptedChecksums, Audience, Shuffle, ShuffleMetrics}
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.protocol.MapReport
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.plan.Stage
import carpool.spark.task.{PieceWriter, RowsBroadcast}
import org.slf4j.LoggerFactory

/** A stage that shuffles, run once for all the jobs that need it. */
private[spark] final class StageRun(
    podContext: StageContext,
    stage: Stage,
    stageOptions: StageOptions,
    policy: CodingPolicy,
    prepared: Future[(Digest, StageInputs)]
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

  private val result = Promise[Shuffled]()

  /** Completes when later stages can read it. */
  val ready: Future[Shuffled] = result.future

  private val sampling = new Sampling(podContext, ready, metrics.control)

  result.completeWith(for {
    (name, inputs) <- prepared
    label = StageLabel(stageOptions.jobs, stage.id, stage)
    codebook <- Codebooks.train(podContext, stage, inputs, label, sampling)
    chosen <- policy.choose(stage, inputs, codebook, stageOptions, sampling)
    done <- start(codebook.fold(name)(_.qualify(name)), inputs, codebook, chosen)
  } yield done)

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
    val plan =
      new Shuffle.Plan(
        id,
        shares.count,
        coding.r,
        stageOptions.linkPriority,
        // Shares differ in size by design, since each is cut for its owner.
        stageOptions.seatsBySize && !shares.isMerged && to.isUsual && to.isFree,
        layouts,
        (0 until shares.count).map(share => Int.box(to.turns(shares.firstPartition(share)))).asJava,
        stage.partitions == 1 && to.isFree,
        to.joined.toJava,
        maxGatheredBytes(inputs),
        Audience.OWNERS
      )
    val sampled = inputs.spread(SampledInputs).toSet
    val writer = PieceWriter(id, stage.schema, inputs.bound.router, shares, codebook, sampled)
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
    val startMillis = podContext.loop.nowMillis
    shuffle = Some(started)
    mapping = Some(work)
    log.info(s"$label starts at r=${coding.r} for ${stageOptions.jobs.mkString(", ")}")
    if (shares.isMerged)
      log.info(s"$label has ${shares.partitions} partitions in ${shares.count} shares")
    started.start().asScala.map { _ =>
      seconds = (podContext.loop.nowMillis - startMillis) / 1000.0
      log.info(s"$label is shuffled, after $seconds s")
      // The planner starts from what ordinary blocks take, and allows for a codebook itself.
      val shrunk = if (codebook.isEmpty) 1 else BlockSizes.CODEBOOK_RELATIVE_BYTES
      size = Some(work.size(((0 until shares.count).map(started.bytes).sum / shrunk).round))
      Shuffled(started, shares, codebook, stageOptions.jobs.size, to)
    }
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

  /** From 0 to 1. */
  def workDone: Double = if (ready.isCompleted) 1
  else CostEstimate.done(mapping.fold(0.0)(_.done), shuffle.fold(0.0)(_.partSent))

  /** The name of its data on the nodes, once it has any. */
  def storedAs: Option[Digest] = shuffle.map(_.id)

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
    for ((_, inputs) <- prepared) podContext.background(inputs.bound.unpersistBroadcasts())
  }

  /** One job's share of what no job has been charged yet, so that a night's jobs add up. */
  def charge(payers: Int, sharers: Int): Option[StageReport] = shuffle.map { started =>
    val inLargeBlocks = mapping.fold(1.0)(_.blockSizes.ratio)
    val total = StageAccounting.of(
      started.tally,
      stage,
      podContext.nodes,
      mapping.fold(InputTraffic.None)(_.inputTraffic),
      inLargeBlocks
    )
    val share = StageAccounting.share(total, charged, payers)
    charged = charged.plus(share)
    val reason = coding.uncodedReason.orNull
    new StageReport(
      started.id.hex,
      s"$stage",
      coding.r,
      reason,
      sharers,
      share,
      seconds,
      size.orNull
    )
  }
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
