package carpool.spark.stage.job

import scala.collection.concurrent.TrieMap
import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.Success

import carpool.link.Digest
import carpool.metadata.jobs.{Decisions, Output}
import carpool.metadata.metrics.{ActionCost, Adoption, StageReport, StageSize}
import carpool.metadata.spec.StoredFile
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.output.{OutputCommitter, Part}
import carpool.spark.plan.Stage
import carpool.spark.plan.jobs.{Choices, JobPlan}
import carpool.spark.stage.{
  CostEstimate,
  EarlierFiles,
  InputTraffic,
  PartReceipts,
  Printout,
  RoomCheck,
  Run,
  SparkWork,
  StageAccounting,
  StageInputs,
  StageLabel,
  StageOptions,
  StageRuns
}
import carpool.spark.stage.context.StageContext
import carpool.spark.task.{InputWriter, PartWriter, Written}

/**
 * One try at a job: from claiming its stages to an output that is fit to commit.
 *
 * @param isClaimed whether the caller answers for the stages before the last
 * @param remarks for its report. They are worked out while it runs.
 */
private[spark] final class JobRun(
    podContext: StageContext,
    runs: StageRuns,
    plan: JobPlan,
    planned: Stage,
    plannedOptions: Stage => StageOptions,
    isClaimed: Boolean = false,
    remarks: Future[Seq[String]] = Future.successful(Nil)
) extends Run {
  import podContext.onLoop

  private val stages = new JobStages(podContext, runs, planned, plannedOptions, isClaimed)
  import stages.{earlier, last, options => stageOptions}

  private val result = Promise[Output]()
  private var publication = Option.empty[OutputCommitter]
  private var writing = Option.empty[SparkWork[Written, Part]]
  private var printout = Option.empty[Printout]
  private var adoption = Adoption.NONE
  private var seconds = 0.0
  private var size = Option.empty[StageSize]

  override def notes: Seq[String] = remarks.value.flatMap(_.toOption).getOrElse(Nil)

  override def decisions: Decisions = plan.decisions

  override def plannedChunks: Seq[StoredFile] =
    plan.stages.lineage.flatMap(_.scans).flatMap(_.snapshot.chunks)

  override def output: Future[Output] = result.future

  override def start(): Unit = if (!result.isCompleted) {
    val prepared = stages.adapt(output).flatMap(prepare).recoverWith {
      // Its own rows may fit, where those of all the jobs that share a scan do not.
      case _: RoomCheck.Refusal if planned.id != plan.stages.id =>
        stages.adapt(output, plan.stages).flatMap(prepare)
    }
    result.completeWith(prepared.flatMap { case (name, inputs) =>
      output.onComplete(_ => podContext.background(inputs.bound.unpersistBroadcasts()))
      podContext
        .background(inputs.earlierFiles(plan.format))
        .flatMap(publish(name, inputs, _))
        .flatMap(done => remarks.transform(_ => Success(done)))
    })
  }

  private def prepare(stage: Stage) = runs.prepare(stage, stageOptions(stage).keeping)

  /**
   * Whether it will be refused for its size once it starts, unless kept runs or pruning save it. One
   * side of a join may need no shuffle if the other is small, so both must be too large.
   */
  def lacksRoom: Future[Boolean] = {
    val options = plannedOptions(planned).copy(readers = Nil)
    def inputsLackRoom(reader: Stage) =
      Future.traverse(reader.inputs)(runs.lacksRoom(_, options)).map(_.distinct == Seq(true))
    def anyLacksRoom(last: Stage) =
      Future.traverse(last.lineage)(inputsLackRoom).map(_.contains(true))
    anyLacksRoom(planned).flatMap { lacks =>
      if (lacks && planned.id != plan.stages.id) anyLacksRoom(plan.stages)
      else Future.successful(lacks)
    }
  }

  override def progress: String = s"${earlier.count(runs.isReady)} of ${earlier.size + 1} stages"

  /** Its share of each stage's [[CostEstimate]]. */
  private def efforts = (earlier :+ last).map { stage =>
    effortByStage.getOrElseUpdate(
      stage,
      (1 + CostEstimate.of(stage)) / stageOptions(stage).jobs.size
    )
  }

  private val effortByStage = TrieMap.empty[Stage, Double]

  def effort: Double = efforts.sum

  /** From 0 to 1. */
  def workDone: Double = {
    val written = CostEstimate.done(writing.fold(0.0)(_.done), publication.fold(0.0)(_.partSafe))
    val parts = earlier.map(runs.started(_).fold(0.0)(_.workDone)) :+ written
    if (result.isCompleted) 1 else parts.lazyZip(efforts).map(_ * _).sum / effort
  }

  override def takePrinted(): Seq[String] =
    (earlier.flatMap(runs.started).flatMap(_.printout) ++ printout).flatMap(_.take())

  override def isRepeatable: Boolean =
    plan.isRepeatable && !writersDiffered &&
      !earlier.flatMap(runs.started).exists(_.replicasDiffered)

  def writersDiffered: Boolean = publication.exists(_.writersDiffered)

  override def evictionNotes: Seq[String] = earlier.flatMap(runs.started).flatMap(_.evictionNotes)

  override def takeSetbacks(): Seq[Setback] =
    earlier.flatMap(runs.started).flatMap(_.takeSetbacks()) ++
      writing.toSeq.flatMap(_.takeSetbacks())

  override def partsAdopted: Int = publication.fold(0)(_.partsAdopted)

  override def cancel(): Unit =
    result.tryFailure(new StageFailure(FailureKind.FINAL, "the job was replaced"))

  override def deleteData(): Unit = stages.deleteData()

  override def close(keepData: Boolean): Seq[StageReport] = {
    publication.foreach(_.cancel())
    stages.release(keepData) ++ report
  }

  /** Of its last stage alone. */
  def cost: Option[ActionCost] = for (work <- writing; run <- report) yield work.costOf(run)

  private def report: Option[StageReport] = publication.map { written =>
    val figures =
      StageAccounting.of(
        written.tally,
        last,
        podContext.nodes,
        writing.fold(InputTraffic.None)(_.inputTraffic)
      )
    val why = "it writes the output"
    new StageReport(
      last.id.hex,
      s"$last",
      1,
      why,
      1,
      figures,
      seconds,
      size.orNull,
      null,
      adoption
    )
  }

  private def publish(
      name: Digest,
      inputs: StageInputs,
      earlierFiles: Option[EarlierFiles]
  ): Future[Output] =
    if (result.isCompleted) result.future
    else {
      val run = stageOptions(last).run.filter(_ => last.isReusable)
      val receipts = new PartReceipts(podContext.files, run, name, plan.format, earlierFiles)
      val plain = PartWriter(plan.format, inputs.bound.cuts, receipts.list)
      val writer = earlierFiles.fold[InputWriter[Written]](plain)(_.writer(plain))
      val priority = stageOptions(last).priority
      val label = StageLabel(stageOptions(last).jobs, last.id, last)
      val work =
        new SparkWork[Written, Part](podContext, label, priority, inputs, writer, receipts.note)
      writing = Some(work)
      printout = Some(inputs.printout)
      val startMillis = podContext.loop.nowMillis
      publication = Some(
        new OutputCommitter(
          podContext.pod,
          work,
          new ReplicaRows(
            podContext.pod,
            inputs,
            plan.isRepeatable && !last.runsOnce,
            stageOptions(last).pricesOn(podContext.pod)
          ),
          podContext.files,
          receipts,
          stageOptions(last).isNeeded
        )
      )
      publication.get.start().asScala.map { parts =>
        seconds = (podContext.loop.nowMillis - startMillis) / 1000.0
        size = Some(work.size(0))
        work.noteDelivered()
        val committed = parts.asScala.toSeq.map(it => it.input -> it.part)
        adoption = earlierFiles.map(_.adoption(committed)).foldLeft(work.adoption)(_.plus(_))
        manifest(parts.asScala.toSeq, receipts, inputs.bound)
      }
    }

  private def manifest(
      parts: Seq[OutputCommitter.Kept],
      receipts: PartReceipts,
      lastBound: Stage.Bound
  ): Output = {
    val all = parts.flatMap(kept => kept.part.files.asScala.map(kept -> _))
    val numbers = lastBound.cuts.numbers(all.map { case (kept, it) => kept.input -> it.position })
    val files = numbers.zip(all).sortBy(_._1).map { case (number, (kept, it)) =>
      new StoredFile(plan.format.fileName(number), it.digest, it.bytes, it.rows, kept.holders)
    }
    val counts = parts.flatMap(p => receipts.counters(p.input, p.part))
    val totals = counts.groupMapReduce(_._1)(_._2)(_ + _).view.mapValues(Long.box).toMap
    val bound = last.lineage.init.flatMap(s => runs.started(s).flatMap(_.bound).map(s -> _))
    val choices = Choices.of(plan, bound :+ (last -> lastBound))
    new Output(plan.outputId, files.asJava, plan.format.columns.json, totals.asJava, choices)
  }
}
