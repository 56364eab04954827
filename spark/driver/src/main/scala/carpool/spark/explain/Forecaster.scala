package carpool.spark.explain

import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.control.NonFatal

import carpool.metadata.index.IndexKey
import carpool.spark.kept.Keepable
import carpool.coding.Family
import carpool.metadata.Pool
import carpool.metadata.common.UserError
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.journal.Forecast
import carpool.metadata.spec.{NodeSpec, SharedExecutor}
import carpool.node.client.MulticastCheck
import carpool.spark.OneProcess
import carpool.spark.columnar.Shares
import carpool.spark.common.Failures
import carpool.spark.plan.sharing.{Indexes, SharedSorts}
import carpool.spark.plan.{Snapshot, Stage, StageBroadcast}
import carpool.spark.plan.jobs.{Choices, JobPlan}
import carpool.spark.plan.rules.RuleLog
import carpool.spark.stage.{
  Audiences,
  CodingRules,
  CostEstimate,
  Destinations,
  ExpectedOutput,
  FixedCosts,
  KeptStage,
  PartCopies,
  ShareRules
}

/**
 * Plans a job as a driver would, and applies a driver's rules to a sample of it. It speaks for the
 * pod that stores most tables; the others have the same mix of nodes.
 *
 * @param forced the user's r, or 0
 * @param secondsLeft until the night's deadline, if it has one
 */
private final class Forecaster(
    pool: Pool,
    poolDir: Path,
    process: OneProcess,
    forced: Int,
    secondsLeft: Option[Long]
) {
  private val stored = pool.catalog.tables.asScala.toSeq
  private val indexes = pool.indexes.list.asScala.toSeq
  private val pod =
    pool.spec.pods.asScala.maxBy(pod => stored.count(_.inPod(pool.spec, pod).isPresent))
  private val loaded = stored.map(table => table.inPod(pool.spec, pod).orElse(table))
  private val cores = pool.spec.nodesOf(pod).asScala.map(_.cores).sum
  private val hasMulticast = MulticastCheck.worksInPods(pool.spec, pool.secret)

  /** Until a driver has gauged the link it is taken to be congested, as Carpool is meant for. */
  private val prices = new CodingRules(pool.spec.nodesOf(pod).asScala.toSeq)
    .prices(pool.journal.linkBytesPerSecond.orElse(1.0))
  private val estimator = new Estimator(process, sharesOf)

  def of(job: Job): Forecast =
    try {
      job.needs.values.asScala.find(pool.journal.job(_).map(_.output).isEmpty).foreach { needed =>
        throw new UserError(s"it needs the output of $needed, which has not run yet")
      }
      val tables = pool.journal.inputs.tablesOf(job, loaded.asJava).asScala.toSeq
      val log = new RuleLog
      val plan = log.watch {
        val alone = JobPlan(process.session, job, tables, decide)
        SharedSorts.follow(Seq(alone), _ => false, indexes).head
      }
      if (plan.isRecursive)
        throw new UserError("a recursion's shuffles are known only once it has run")
      val earlier = pool.journal.job(job.name).toScala.flatMap(record => Option(record.output))
      val nodes = nodesFor(job, plan)
      val shuffles = plan.stages.lineage.flatMap { stage =>
        broadcastsTo(stage, nodes) ++ Option.when(stage ne plan.stages) {
          forecast(stage, nodes, ExpectedOutput.of(stage, plan.stages, earlier).toSeq)
        }
      }
      val foreseen = log.watch(estimator.foresee(plan.stages))
      new Forecast(
        job.name,
        null,
        shuffles.asJava,
        Fallbacks.of(plan.stages).asJava,
        Choices.fromRows(foreseen).map(HotKeyNotes.of(_, secondsLeft)).asJava,
        (plan.stages.lineage.filter(KeptStage.isCandidate).map(keptRunsOf) ++ indexUses(
          plan
        )).asJava,
        FiredRules.of(foreseen, log)
      )
    } catch { case NonFatal(e) => new Forecast(job.name, Failures.explain(e), java.util.List.of()) }

  /** A sentence for each shuffle of a table that has an index. */
  private def indexUses(plan: JobPlan): Seq[String] =
    if (indexes.isEmpty || !plan.mayShareStages) Nil
    else
      Indexes
        .verdicts(plan.physical, indexes)
        .filter(verdict => indexes.exists(_.table == verdict.table))
        .map { case Indexes.Verdict(table, key, read) =>
          val shuffle =
            s"Its shuffle of $table${if (key.isEmpty) "" else key.mkString(" by ", ", ", "")}"
          read.fold(
            why => s"$shuffle reads no index, because $why.",
            index =>
              s"$shuffle reads the index ${IndexKey.of(index)}, and sends only the rows that this " +
                "lacks. The figures above are for a night without it."
          )
        }
        .distinct

  private def keptRunsOf(stage: Stage): String = Keepable.whyNot(stage) match {
    case Some(why) => s"Stage ${stage.shortId} is shuffled in full every night, because $why."
    case None =>
      s"Stage ${stage.shortId} can be kept, so that later nights shuffle only its new rows. " +
        "The figures above are for all of them."
  }

  /** As a driver would choose them. Of a later stage, whose input is not known yet, none merge. */
  private def sharesOf(stage: Stage): Shares = {
    val chunks = stage.scans.flatMap(_.snapshot.chunks)
    val isMirrored = loaded
      .flatMap(_.segments.asScala.flatMap(_.layouts.asScala))
      .exists(_.family == Family.MIRRORED)
    val pairs = if (isMirrored) pool.spec.pairsOf(pod).asScala.toSeq else Nil
    val rules = new ShareRules(
      pool.spec.nodesOf(pod).asScala.toSeq.map(_.member),
      pairs.map(_.members.asScala.toSeq.map(_.node))
    )
    if (chunks.isEmpty) Shares.unmerged(stage.partitions)
    else
      rules.choose(
        stage,
        chunks.size,
        chunks.map(_.rows).sum.toDouble,
        Destinations.usual(stage.partitions)
      )
  }

  private def decide(tables: Seq[Snapshot]) =
    new Decisions(
      Indexes.partitionsFor(tables, Snapshot.partitionsFor(tables, cores), indexes),
      "",
      JobPlan.segmentsOf(tables)
    )

  /** A job goes to the outputs that it needs, if that pod has its tables too. */
  private def nodesFor(job: Job, plan: JobPlan): Seq[NodeSpec] = {
    val read = plan.decisions.tableSegments.keySet.asScala.diff(job.needs.keySet.asScala)
    val tables = stored.filter(table => read(table.name))
    val home = PartCopies
      .bestPod(pool.spec, pool.journal.inputs.outputsFor(job).asScala.toSeq)
      .filter(home => tables.forall(_.inPod(pool.spec, home).isPresent))
    pool.spec.nodesOf(home.getOrElse[Int](pod)).asScala.toSeq
  }

  private def forecast(
      stage: Stage,
      nodes: Seq[NodeSpec],
      outputs: Seq[ExpectedOutput]
  ): Forecast.Shuffle = {
    val rules = new CodingRules(nodes)
    val estimate = estimator.of(stage)
    val segments = stage.scans.flatMap(_.snapshot.table.segments.asScala)
    val ofParts = stage.parts.flatMap(new PartCopies(nodes).layoutOf)
    val layout = (segments.flatMap(_.layouts.asScala.headOption) ++ ofParts).maxByOption(_.r)
    val tableBytes = stage.scans.map(_.snapshot.bytes).sum
    val coding = rules
      .withoutTrial(stage, layout, tableBytes, forced, hasMulticast, prices)
      .getOrElse {
        val chunks = stage.scans.map(_.snapshot.chunks.size).sum
        val fixedCosts = FixedCosts(nodes.size, chunks, sharesOf(stage).count)
        val size = CodingRules.Size(
          estimate.bytes,
          estimate.cpuSeconds,
          fixedCosts,
          CostEstimate.scanned(stage)
        )
        CodingRules.cheapest(layout.get, rules.load(stage, layout.get), size, outputs, prices)
      }
    // No row of a multicast stays only on the node that made it.
    def load(r: Int) =
      if (isMulticast(stage, nodes)) 1.0
      else layout.fold(movedShare(rules))(rules.load(stage, _)(r))
    new Forecast.Shuffle(
      stage.shortId,
      s"$stage",
      layout.filter(_ => coding.r > 1).map(_.family.toString.toLowerCase).orNull,
      coding.r,
      coding.uncodedReason.orNull,
      (estimate.bytes * load(1)).round,
      (estimate.bytes * load(coding.r)).round,
      estimate.isRough
    )
  }

  private def isMulticast(rows: Stage, nodes: Seq[NodeSpec]): Boolean = {
    val inputs = rows.scans.map(_.snapshot.chunks.size).sum + rows.inputs.map(_.partitions).sum
    hasMulticast && Audiences.mayMulticast(rows) && !SharedExecutor.serves(
      poolDir,
      nodes.head.pod
    ) &&
    estimator.of(rows).bytes >= Audiences.minMulticastBytes(nodes.size, inputs)
  }

  /**
   * Unless the rows were multicast, each executor fetches a copy. As in the report, that of one on the
   * driver's own machine is not counted.
   */
  private def broadcastsTo(stage: Stage, nodes: Seq[NodeSpec]): Seq[Forecast.Shuffle] =
    stage.plan.collect {
      case StageBroadcast(rows, _, _) if !isMulticast(rows, nodes) =>
        val copies =
          if (SharedExecutor.serves(poolDir, nodes.head.pod)) 1
          else if (nodes.forall(_.isOnLoopback)) nodes.size
          else nodes.size - 1
        val estimate = estimator.of(rows)
        val bytes = (estimate.bytes * copies).round
        val description = s"${rows.shortId} broadcast to $copies executor(s)"
        val why = "each executor needs all its rows"
        new Forecast.Shuffle(
          rows.shortId,
          description,
          null,
          1,
          why,
          bytes,
          bytes,
          estimate.isRough
        )
    }

  /** Of rows that are made, and are wanted, on each node in proportion to its cores. */
  private def movedShare(rules: CodingRules) =
    1 - rules.keyShares.values.asScala.map(share => share * share).sum
}
