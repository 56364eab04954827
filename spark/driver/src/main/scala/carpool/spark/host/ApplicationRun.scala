package carpool.spark.host

import java.io.IOException
import java.util.UUID

import scala.concurrent.Promise
import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import carpool.link.Threads
import carpool.metadata.common.{Json, UserError}
import carpool.metadata.jobs.{ApplicationSpec, Decisions, JobRecord, Output, ProgramState, Redactor}
import carpool.metadata.journal.Recomputation
import carpool.metadata.membership.DriverAddress
import carpool.metadata.spec.{NodeSpec, StoredFile}
import carpool.node.client.Uploader
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.spark.common.Failures
import carpool.spark.program.protocol.{
  ApplicationProcess,
  ConsoleFeed,
  IndexSource,
  Interpreter,
  Launch,
  NodeFault,
  OutputSpool,
  ProgramChild,
  ProgramService
}
import carpool.spark.stage.{KeptStage, ReplicaLocator, StageOptions, StageRuns}
import org.apache.spark.scheduler.carpool.PinnedCluster

/** One try at an application: from the start of its process to an output that is fit to commit. */
private[spark] final class ApplicationRun(
    podContext: HostContext,
    runs: StageRuns,
    record: JobRecord,
    decided: Decisions,
    stageOptions: StageOptions,
    priority: Int
) extends HostedRun(
      podContext,
      runs,
      record.job.name,
      decided,
      stageOptions,
      mayResume = !ApplicationSpec.isServer(record.job)
    ) {
  private val name = record.job.name
  private val tries = new ProgramTries(podContext)
  private val tryId = UUID.randomUUID.toString.replace("-", "")
  private val mandate = podContext.attempt.mandate(name, tryId)
  private val ended = Promise[Unit]()

  private lazy val ticket =
    podContext.programPlaces.enqueue(record, priority)(() => podContext.nodesWithExecutors)

  private val processes = podContext.programProcesses
  private lazy val kind = ProcessKind.of(record.job)
  @volatile private var mayStay = false
  @volatile private var hasProcess = false

  /** As this try found it. Until it has begun, nothing may ask for [[desk]] or [[launch]]. */
  @volatile private var found = ProgramState.NONE

  /** With its files where they are when its process starts. From then on a drain waits for it. */
  private lazy val job =
    record.job.withFiles(record.job.files.asScala.map(new ReplicaLocator(podContext).of).asJava)
  private lazy val launch =
    if (Recomputation.replaysProgram(record)) ofThisTry.asReplayOf(record, folder = None)
    else ofThisTry

  private def ofThisTry = Launch(
    Json.toBytes(job),
    decided.partitions,
    tryId,
    DriverAddress.connectAddress(PinnedCluster.driverUrl(podContext.session.sparkContext)),
    pins = None,
    Some(mandate),
    functionSalt = functionSalt,
    neededOutputs = record.identity.neededOutputs.asScala.toSeq.sorted.mkString,
    isNeeded = stageOptions.isNeeded,
    mayStay = mayStay
  )
  private lazy val programService =
    new ProgramService(
      podContext.session,
      host,
      job,
      launch,
      s"${decided.salt} $name",
      planSalt,
      indexes
    )

  /** Jobs that may share kept runs may share the stages that they hand over as plans too. */
  private def planSalt = s"${decided.salt} plans ${stageOptions.keeping.fold(name)(_.scope)}"

  private def indexes: IndexSource =
    if (!KeptStage.isOn || !stageOptions.keeping.exists(_.scope.isEmpty)) IndexSource.Absent
    else
      ProgramIndexes.of(
        podContext.pool,
        found,
        launch.mandate.filter(_ => !ApplicationSpec.isServer(job))
      )

  /** A server that starts again resumes nothing: its queries are new ones. */
  private def functionSalt =
    if (ApplicationSpec.isServer(record.job)) tryId else record.program.functionSalt

  /** What it is waiting for, until it has a process. */
  @volatile private var obstacle =
    Option(record.program.runningAt).map(_ => "once its earlier try has stopped")

  /** Others share a server, and one's query of a table that is gone must not end their sessions. */
  override protected def abandon(void: StageFailure): Unit = {
    // If the catalog is out of reach, the next run that meets the loss tries again.
    void.missingFile.ifPresent { lost =>
      Threads.start(
        "lost-copies",
        () => Try(LostCopies.dropThoseWith(lost, podContext.pool.catalog))
      )
    }
    if (void.blame != FailureKind.POD || !ApplicationSpec.isServer(record.job)) super.abandon(void)
  }

  /** The tables that it reads are known only at its end, and only the reference needs them. */
  override def decisions: Decisions =
    if (!output.value.exists(_.isSuccess)) decided
    else
      new Decisions(
        decided.partitions,
        decided.salt,
        programService.tableSegments,
        null,
        programService.programReads.orNull
      )

  override def progress: String = obstacle.getOrElse {
    val waits = hasProcess && podContext.waitsForExecutors(programService.executorsWithHooks.id)
    host.progress + (if (waits) ", and waits until the nodes have room for its executors" else "")
  }

  /** A script says for itself where it went on. */
  override def notes: Seq[String] =
    programService.notes ++ Option.when(!found.writes.isEmpty && found.script == null) {
      s"it was started again, as it is restartable, after it had written:\n${found.writes.describe}"
    }

  /** It is called once the journal has the outcome. Until then the driver must stay. */
  override def deleteData(): Unit = {
    ended.trySuccess(())
    super.deleteData()
  }

  /** Programs are started by priority, so each joins the queue for a place before the next starts. */
  override def start(): Unit = {
    Try(ticket) // If that fails, it does so again in `work`.
    super.start()
  }

  override protected def work(): Output = {
    if (record.program.runningAt != null) ticket.release() // It must hold up no other meanwhile.
    tries.awaitEarlierTry(record)(requireWanted())
    tries.fenceEarlierTry(record)
    tries.undoSavesOfLostTry(record)
    def waiting(reason: String): Unit = {
      requireWanted()
      obstacle = Some(reason)
    }
    def runInItsPlace(): Option[Seq[StoredFile]] =
      podContext.programPlaces.run(record, ticket, ended.future, waiting) { remote =>
        requireWanted() // It may have been cancelled while it waited.
        obstacle = None
        val shape = ProgramChild.Shape.of(record.job)
        val started =
          remote.fold(Option(processes.here(shape, kind)))(processes.on(_, shape, podContext))
        started.map { process =>
          Using.Manager { closeLater =>
            val repair = runProcess(process, remote, closeLater)
            confirm(repair, programService.transcript.standardOutput.map(store))
          }.get
        }
      }
    val files =
      try
        runInItsPlace().getOrElse {
          ticket.mayLeave = false
          runInItsPlace().get
        }
      catch {
        case fault @ (_: NodeFault | _: IOException) if !output.isCompleted =>
          if (isFirstKillOfAScript(fault)) podContext.programPlaces.excuse(name)
          throw new StageFailure(
            if (anotherNodeMayDo) FailureKind.HOME else FailureKind.POD,
            Failures.explain(fault)
          )
      }
    programService.output.withFiles(files.asJava)
  }

  private def runProcess(
      process: ApplicationProcess,
      remote: Option[NodeSpec],
      closeLater: Using.Manager
  ): OutputRepair = {
    def letGo() = if (remote.isEmpty) processes.giveBack(process, kind) else process.close()
    mayStay = remote.isEmpty && kind.nonEmpty && ProcessKind.mayComeBack(
      job
    ) && process.runs + 1 < ProgramProcesses.MaxRuns
    try found = tries.begin(record, tryId, remote.nonEmpty)
    catch { case refusal: Throwable => letGo(); throw refusal }
    var hasEndedWell = false
    try {
      try {
        closeLater.acquire(programService.transcript)
        programService.transcript.console = console
        remote.foreach(node => host.log(s"its process runs on ${node.name}"))
        val repair = closeLater(
          new OutputRepair(podContext, () => programService.output.files.asScala.toSeq)
        )
        // Its process is unlikely to come back, so the next is prepared meanwhile.
        if (!mayStay || processes.lastHasEnded) kind.foreach(processes.startSpare)
        hasProcess = true
        process.run(job, programService, unwanted = output.failed)
        hasEndedWell = true
        repair
      } finally {
        letGo()
        endWhatTasksLeft(hasEndedWell)
      }
    } finally {
      tries.undoUnfinishedSaves(record.job, tryId)
      if (!podContext.pool.journal.under(mandate).end()) throw new ProgramTries.Superseded
    }
  }

  private def console: Option[ConsoleFeed] = {
    val journal = podContext.pool.journal
    Option.when(journal.night(record.night).filter(_.attended).isPresent && !record.hasCompleted) {
      new ConsoleFeed(record.firstNight, tryId, Redactor.of(job), journal.consoles.put(name, _))
    }
  }

  /** A client that only a shutdown hook flushes has lost its rows if that hook did not run. */
  private def endWhatTasksLeft(hasEndedWell: Boolean): Unit = {
    val form = ApplicationSpec.of(job).form
    // Other scripts may still be running the stages that a script has shared with them.
    val left = TaskLeftovers.end(
      podContext,
      programService,
      inSharedExecutors = form != ApplicationSpec.Form.SQL
    )
    Try(left.lines.foreach(host.log)) // That must not hide why the program failed.
    for (loss <- left.lostHooks if hasEndedWell) {
      // A script would only resume at its end.
      val mayRestart = record.program.restartable && form != ApplicationSpec.Form.SQL
      throw new StageFailure(
        if (mayRestart) FailureKind.IRREPRODUCIBLE else FailureKind.FINAL,
        loss
      )
    }
  }

  private def confirm(repair: OutputRepair, printed: Option[StoredFile]): Seq[StoredFile] =
    try repair.confirmed(printed)
    catch {
      case lost: UserError =>
        val why = lost.getMessage.stripSuffix(Uploader.LOST_ADVICE)
        throw new StageFailure(FailureKind.POD, s"its output could not be kept on two nodes: $why")
    }

  /** A script resumes cheaply, whereas a move of the driver interrupts every job of the pod. */
  private def isFirstKillOfAScript(fault: Throwable): Boolean = fault match {
    case fault: NodeFault =>
      fault.wasKilled && record.posting.formerPods.isEmpty &&
      ApplicationSpec.of(record.job).form == ApplicationSpec.Form.SQL
    case _ => false
  }

  /** A mistyped interpreter must not cost the pod its driver. */
  private def anotherNodeMayDo: Boolean = {
    val spec = ApplicationSpec.of(job)
    val python = spec.python
    spec.form != ApplicationSpec.Form.PYTHON || ApplicationSpec.isShipped(python) ||
    new ExecutorPoll(podContext).mayAny(() => Interpreter.hasPySpark(python))
  }

  private def store(printed: OutputSpool): StoredFile =
    Using.resource(new Uploader(podContext.pool)) { uploader =>
      printed.storeWith(uploader.uploadForJob(ApplicationSpec.PRINTED, _))(_.digest)
    }
}
