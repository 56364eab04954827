package carpool.spark.host

import java.nio.ByteBuffer
import java.util.concurrent.atomic.AtomicLong

import scala.collection.mutable
import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.common.UserError
import carpool.metadata.jobs.{Decisions, Output}
import carpool.metadata.metrics.{ActionCost, CostMetrics, StageReport}
import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.tasks.Reruns
import carpool.spark.plan.Stage
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.program.protocol.{FinishedRows, Host, Request}
import carpool.spark.stage.{
  Fetch,
  KeptStage,
  ReplicaLocator,
  Shuffled,
  StageOptions,
  StageRun,
  StageRuns
}
import carpool.spark.stage.job.JobRun
import carpool.spark.task.{BlockSource, ChunkSource}
import org.apache.spark.scheduler.carpool.ExecutorNeed

/**
 * Runs the stages of one application, or recursive query, on the pod. The methods of [[Host]] are
 * for other threads.
 *
 * @param mayResume whether a later try would begin at the first line, and need the same stages
 * @param onVoid told of a failure that the program must not catch, for all its work is void
 */
private[spark] final class PodHost(
    podContext: HostContext,
    runs: StageRuns,
    job: String,
    decisions: Decisions,
    stageOptions: StageOptions,
    mayResume: Boolean,
    onVoid: StageFailure => Unit
) extends Host {
  import podContext.onLoop

  private val claimed = mutable.LinkedHashSet.empty[Stage]
  private val demoted = mutable.Set.empty[Stage]
  private val publishing = mutable.Map.empty[Stage, JobRun]

  /** The program may be halfway through reading these, so not a byte of them may differ. */
  private val inheritedResults = mutable.Map.empty[Stage, Digest]
  private var reports = Vector.empty[StageReport]
  private val released = mutable.LinkedHashSet.empty[Digest]
  private var earlierEvictionNotes = Seq.empty[String]
  private var earlierSetbacks = Vector.empty[Setback]
  private var earlierPartsAdopted = 0
  private var stagesEnded = 0
  private var wasRepeatable = true
  private var isClosed = false
  private val sentBySaves = new AtomicLong
  private val costs = new ActionCosts(runs)

  override def view(table: Table): Table = podContext.viewOf(table)

  override def source(file: StoredFile): BlockSource =
    ChunkSource(new ReplicaLocator(podContext).of(file))

  override def log(lines: String): Unit = podContext.pool.journal.logs.append(job, lines)

  override def claim(stage: Stage): Unit = claim(stage, stageOptions)

  override def claimSorted(stage: Stage): Boolean = {
    claim(stage, stageOptions.copy(keeping = stageOptions.keeping.map(_.copy(isSorted = true))))
    KeptStage.isCandidate(stage) && KeptStage.whyNot(stage, stageOptions).isEmpty
  }

  private def claim(stage: Stage, options: StageOptions): Unit = await {
    claimed += stage
    Future.successful(runs.claim(Seq(stage), _ => options))
  }

  /** A stage that a later try could reuse is only deleted when the job completes. */
  override def release(stage: Stage): Unit = await {
    val unused = letGo(stage, keepData = false)
    if (!mayResume || !stage.isReusable) runs.delete(unused)
    else if (unused.nonEmpty) {
      released ++= unused
      runs.unusedStages.sweepSoon()
    }
    Future.unit
  }

  override def mayCode(tableBytes: Long): Boolean = await(Future.successful {
    stageOptions.coding == 0 && podContext.hasMulticast &&
    !stageOptions.pricesOn(podContext.pod).isTooSmallToCode(tableBytes.toDouble)
  })

  override def demote(stage: Stage): Unit = await {
    if (claimed(stage) && demoted.add(stage)) runs.countDemotions(stage, 1)
    Future.unit
  }

  override def run(stage: Stage, mostBytes: Long, cancelled: Future[Unit]): Long =
    await(action(stage, cancelled) {
      ready(stage, runs.run(stage), tries = 1).flatMap { done =>
        runs.requireAsInherited(stage, done)
        inheritedResults -= stage
        finalBytes(done, mostBytes, cancelled)
      }
    })

  /** Until results have been read, they may still turn out lost, and come out differently. */
  private def finalBytes(done: Shuffled, mostBytes: Long, cancelled: Future[Unit]): Future[Long] = {
    val gathered =
      if (!done.exchange.outputsMayChange) Future.unit
      else
        Stretches.readAhead(() => done.bytes(0), mostBytes, cancelled) { offset =>
          new Fetch(podContext, done.exchange, offset, Request.StretchBytes).blocks()
        }
    gathered.map { _ =>
      done.exchange.freezeOutputs()
      done.bytes(0)
    }
  }

  private def action[T](last: Stage, cancelled: Future[Unit])(start: => Future[T]): Future[T] = {
    val failure = cancelled.map(_ => throw new UserError("the action was cancelled"))
    costs.begin(last)
    runs.forAction(last)(Future.firstCompletedOf(Seq(start, failure)))
  }

  /**
   * An action's results often differ from run to run: a write's name the files of one attempt. If
   * some are lost before the program has seen any, all can be made again, as far as that is harmless.
   * It is not once tasks with side effects have begun. Their shuffle replaces only the lost results.
   */
  private def ready(stage: Stage, run: StageRun, tries: Int): Future[Shuffled] =
    run.ready.recoverWith {
      case lost: StageFailure
          if lost.blame == FailureKind.IRREPRODUCIBLE && stage.mayRunAnew &&
            (stage.reruns == Reruns.FREELY || run.storedAs.isEmpty) &&
            tries < PodHost.MaxTries && claimed(stage) =>
        ready(stage, runs.runAnew(stage), tries + 1)
    }

  override def stretch(stage: Stage, from: Long): Array[Byte] =
    await(runs.run(stage).ready.flatMap { done =>
      done.exchange.freezeOutputs()
      inheritedResults.get(stage).foreach(StageRuns.requireContents(stage, done, _))
      new Fetch(podContext, done.exchange, from, Request.StretchBytes).blocks()
    })

  override def abandon(why: String): Unit =
    await(Future.failed(new StageFailure(FailureKind.IRREPRODUCIBLE, why)))

  override def stateOf(need: ExecutorNeed): ExecutorNeed.State = podContext.stateOf(need)

  override def requireInCharge(): Unit =
    Await.result(podContext.background(podContext.attempt.requireCurrent()), Duration.Inf)

  override def beforeTasksOf(stage: Stage)(step: () => Unit): Unit =
    await(Future.successful(runs.beforeTasksOf(stage)(() => podContext.background(step()))))

  override def awaitEarlierTasks(): Unit = new ProgramTries(podContext).awaitEarlierTasks()

  override def finishedRows(stages: Seq[Stage]): Map[Stage, FinishedRows] = await {
    val finished = for {
      stage <- stages
      run <- runs.started(stage)
      done <- run.ready.value.flatMap(_.toOption)
    } yield stage -> FinishedRows(done.contentsDigest, run.storedAs.toList)
    Future.successful(finished.toMap)
  }

  override def inherit(stage: Stage, rows: FinishedRows, mayDiffer: Boolean): Unit = await {
    inheritedResults(stage) = rows.contents
    Future.successful(runs.inherit(stage, rows.names, Option.when(mayDiffer)(rows.contents)))
  }

  override def hasVaried: Boolean = await(Future.successful(!isRepeatable))

  override def savesSent(totalBytes: Long): Unit = sentBySaves.accumulateAndGet(totalBytes, _ max _)

  override def missingChunks: Set[Digest] = podContext.missingBlobs.all

  override def stow(bytes: Array[Byte]): BlockSource =
    ChunkSource(
      Using.resource(new Uploader(podContext.pool))(
        _.uploadForJob("a broadcast", ByteBuffer.wrap(bytes))
      )
    )

  override def publish(stage: Stage, cancelled: Future[Unit]): Seq[StoredFile] =
    await(action(stage, cancelled)(write(stage))).files.asScala.toSeq

  /** Writes the stage's rows as files. For other threads. */
  def outputOf(stage: Stage): Output = await(write(stage))

  private def write(stage: Stage): Future[Output] = {
    val plan = JobPlan.ofStage(stage, decisions)
    val run = new JobRun(podContext, runs, plan, stage, _ => stageOptions, isClaimed = true)
    publishing(stage) = run
    run.start()
    run.output
  }

  override def memos(stage: Stage): Seq[Array[Byte]] = await {
    runs.started(stage).fold(Future.successful(Seq.empty[Array[Byte]])) {
      _.ready.map(_.exchange.accumulatorUpdates.asScala.toSeq)
    }
  }

  override def cpuSeconds(stage: Stage): Double =
    await(Future.successful(runs.started(stage).fold(0.0)(_.cpuSeconds)))

  override def takeCost(last: Stage): ActionCost =
    await(Future.successful(costs.take(last, publishing.get(last).flatMap(_.cost))))

  /** All the blocks of a small stage of one partition. For other threads. */
  def fetch(stage: Stage): Array[Byte] = await(runs.run(stage).blocks)

  def progress: String = s"${stagesDone.toInt} stages done"

  /** With a fraction for each that is under way. It ends as the number of its reports. */
  def stagesDone: Double = stagesEnded + claimed.toSeq.flatMap(runs.started).map(_.workDone).sum +
    publishing.values.map(_.workDone).sum

  def isRepeatable: Boolean = wasRepeatable && claimed.forall(isRepeatable)

  def evictionNotes: Seq[String] = withEvictionNotesOf(claimed.toSeq)

  def takeSetbacks(): Seq[Setback] =
    try earlierSetbacks ++ claimed.toSeq.flatMap(takeSetbacksOf)
    finally earlierSetbacks = Vector.empty

  private def takeSetbacksOf(stage: Stage) =
    runs.started(stage).toSeq.flatMap(_.takeSetbacks()) ++
      publishing.get(stage).toSeq.flatMap(_.takeSetbacks())

  def partsAdopted: Int = earlierPartsAdopted + publishing.values.map(_.partsAdopted).sum

  private def withEvictionNotesOf(stages: Seq[Stage]): Seq[String] =
    (earlierEvictionNotes ++ stages.flatMap(runs.started).flatMap(_.evictionNotes)).distinct
      .take(PodHost.MaxEvictionNotes)

  /** Gives all its stages' reports, and the data that may now be deleted. */
  def close(keepData: Boolean): (Seq[StageReport], Seq[Digest]) = {
    isClosed = true
    val unused = claimed.toSeq.flatMap(letGo(_, keepData))
    val saves = Option.when(sentBySaves.get > 0) {
      val figures = CostMetrics.ofOutputCopies(sentBySaves.getAndSet(0))
      new StageReport("saves", "saves to their targets", 1, "it is no shuffle", 1, figures, 0, null)
    }
    (reports ++ saves, if (keepData) unused else (released ++ unused).toSeq)
  }

  private def isRepeatable(stage: Stage): Boolean =
    stage.isDeterministic && !runs.started(stage).exists(_.replicasDiffered) &&
      !publishing.get(stage).exists(_.writersDiffered)

  private def letGo(stage: Stage, keepData: Boolean): Seq[Digest] = {
    wasRepeatable &&= isRepeatable(stage)
    earlierEvictionNotes = withEvictionNotesOf(Seq(stage))
    earlierSetbacks ++= takeSetbacksOf(stage)
    earlierPartsAdopted += publishing.get(stage).fold(0)(_.partsAdopted)
    claimed -= stage
    inheritedResults -= stage
    if (demoted.remove(stage)) runs.countDemotions(stage, -1)
    val written = publishing.remove(stage).toSeq.flatMap { run =>
      run.cancel()
      run.close(keepData)
    }
    val (shuffled, unused) = runs.release(Seq(stage), keepData)
    stagesEnded += shuffled.size + written.size
    reports = PodHost.fewEnough(reports ++ shuffled ++ written)
    unused
  }

  private def await[T](step: => Future[T]): T = {
    val done = Future(if (isClosed) throw new UserError("the job has ended") else step).flatten
    val watched = done.recover {
      case void: StageFailure
          if void.blame == FailureKind.IRREPRODUCIBLE || void.blame == FailureKind.POD =>
        onVoid(void)
        throw void
    }
    Await.result(watched, Duration.Inf)
  }
}

private[spark] object PodHost {
  private val MaxReports = 200
  private val MaxEvictionNotes = 10
  private val MaxTries = 3

  /** A program that loops may run any number of stages, and its record must stay small. */
  private def fewEnough(reports: Vector[StageReport]): Vector[StageReport] =
    if (reports.size <= MaxReports) reports
    else {
      val (old, rest) = reports.splitAt(reports.size - MaxReports + 1)
      val figures = old.map(_.figures).reduce(_.plus(_))
      val (r, seconds) = (old.map(_.coding).max, old.map(_.seconds).sum)
      val why = if (r > 1) null else old.last.uncodedReason
      new StageReport(old.head.id, "earlier stages", r, why, 1, figures, seconds, null) +: rest
    }
}
