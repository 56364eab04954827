package carpool.spark.host

import java.io.IOException
import java.util.UUID

import scala.concurrent.duration.Duration
import scala.concurrent.{Await, ExecutionContext, Promise}
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Try, Using}

import carpool.link.Threads
import carpool.metadata.common.{Json, UserError}
import carpool.metadata.jobs.{ApplicationSpec, Decisions, JobRecord, Output, ProgramState, Redactor}
import carpool.metadata.journal.{Consoles, Recomputation}
import carpool.metadata.membership.DriverAddress
import carpool.metadata.queues.Wait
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

/**
 * One try at an application, until it has an output that is fit to commit. It starts the try's
 * process, or takes over the one that an earlier driver has left running.
 */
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

  /** The search begins at once, since it takes long if the try's node is lost. */
  private val search = podContext.background(tries.recover(record))

  /** These three block until that has ended. */
  private def inherited = Await.result(search, Duration.Inf)
  private lazy val tryId =
    inherited.fold(UUID.randomUUID.toString.replace("-", ""))(_ => record.program.tryId)
  private lazy val mandate = podContext.attempt.mandate(name, tryId)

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
      indexes,
      mayRepeatFunctions = record.program.restartable || stageOptions.coding > 1
    )

  /** Jobs that may share kept runs may share the stages that they hand over as plans too. */
  private def planSalt = s"${decided.salt} plans ${stageOptions.keeping.fold(name)(_.scope)}"

  private def indexes: IndexSource =
    if (!KeptStage.isOn || !stageOptions.keeping.exists(_.scope.isEmpty)) IndexSource.Absent
    else
      ProgramIndexes.of(
        podContext,
        found,
        launch.mandate.filter(_ => !ApplicationSpec.isServer(job))
      )

  /** A server that starts again resumes nothing: its queries are new ones. */
  private def functionSalt =
    if (ApplicationSpec.isServer(record.job)) tryId else record.program.functionSalt

  /** What it is waiting for, until it has a process. */
  @volatile private var obstacle =
    Option(record.program.runningAt).map(_ => "once its earlier try has been found, or has stopped")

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

  override def waitsFor: Option[Wait] =
    if (obstacle.nonEmpty) Some(Wait.PROCESS)
    else
      Option.when(
        hasProcess && podContext.waitsForExecutors(programService.executorsWithHooks.id)
      )(Wait.EXECUTORS)

  override def progress: String = obstacle.getOrElse {
    val waits = waitsFor.nonEmpty
    host.progress + (if (waits) ", and waits until the nodes have room for its executors" else "")
  }

  override def isRepeatable: Boolean =
    super.isRepeatable && !(hasProcess && programService.variedEarlier)

  private def isRestart = inherited.isEmpty && !found.writes.isEmpty

  /** A script says for itself where it went on. */
  override def notes: Seq[String] =
    programService.notes ++ Option.when(isRestart && found.script == null) {
      s"it was started again, as it is restartable, after it had written:\n${found.writes.describe}"
    }

  /** It is called once the journal has the outcome. Until then the driver must stay. */
  override def deleteData(): Unit = {
    ended.trySuccess(())
    super.deleteData()
  }

  /** Programs are started by priority, so each joins the queue for a place before the next starts. */
  override def start(): Unit = {
    // If that fails, it does so again in `work`.
    Try(if (tries.mayBeRunning(record)) ticket.takeAt(remoteOfEarlierTry) else ticket)
    super.start()
  }

  /** The node of that try, unless it is this driver's. */
  private def remoteOfEarlierTry: Option[NodeSpec] = Some(record.program.runningAt.node)
    .filter(id => podContext.spec.has(id) && !podContext.home.exists(_.id == id))
    .map(podContext.spec.node(_))

  override protected def work(): Output = {
    // It must hold up no other while it waits for an earlier try to stop.
    if (record.program.runningAt != null && !tries.mayBeRunning(record)) ticket.release()
    val files =
      try
        inherited.fold(runNewTry()) { child =>
          val remote = remoteOfEarlierTry
          found = record.program
          podContext.programPlaces.inherit(record, remote, ended.future)
          host.log(s"its process on ${child.daemon.name} goes on under this driver")
          runTry(new ApplicationProcess(child, isInherited = true), remote)
        }
      catch {
        case failure: Throwable =>
          Try(ticket.release())
          throw blamed(failure)
      }
    programService.output.withFiles(files.asJava)
  }

  private def blamed(failure: Throwable): Throwable = failure match {
    case _: NodeFault | _: IOException if !output.isCompleted =>
      if (isFirstKillOfAScript(failure)) podContext.programPlaces.excuse(name)
      val blame = if (anotherNodeMayDo) FailureKind.HOME else FailureKind.POD
      new StageFailure(blame, Failures.explain(failure))
    case _ => failure
  }

  private def runNewTry(): Seq[StoredFile] = {
    if (!ProgramTries.mayStart(record)) throw new ProgramTries.Lost
    if (tries.mayBeRunning(record)) ticket.release()
    def waiting(reason: String): Unit = {
      requireWanted()
      obstacle = Some(reason)
    }
    def runInItsPlace(): Option[Seq[StoredFile]] = {
      val remote = podContext.programPlaces.await(record, ticket, ended.future, waiting)
      requireWanted() // It may have been cancelled while it waited.
      val shape = ProgramChild.shapeOf(
        record.job,
        ProgramChild.inheritedBy(record.job, podContext.pool, () => requireWanted())
      )
      remote.fold(Option(processes.here(shape, kind)))(processes.on(_, shape)).map { process =>
        mayStay = remote.isEmpty && kind.nonEmpty && ProcessKind.mayComeBack(job) &&
          process.runs + 1 < ProgramProcesses.MaxRuns
        try found = tries.begin(record, tryId, remote)
        catch { case refusal: Throwable => Try(letGo(process, remote)); throw refusal }
        remote.foreach(node => Try(host.log(s"its process runs on ${node.name}")))
        runTry(process, remote)
      }
    }
    runInItsPlace().getOrElse {
      ticket.release()
      ticket.mayLeave = false
      runInItsPlace().get
    }
  }

  /**
   * A try that ends well stays on record, and its daemon keeps all that is known of it, until the
   * journal has the job's outcome. So the next driver can commit the job if this one is lost.
   */
  private def runTry(process: ApplicationProcess, remote: Option[NodeSpec]): Seq[StoredFile] = {
    obstacle = None
    var hasEndedWell = false
    try
      Using.resources(programService.transcript, repairOfOutput(process)) { (transcript, repair) =>
        transcript.console = console
        // Its process is unlikely to come back, so the next is prepared meanwhile.
        if (!mayStay || processes.lastHasEnded) kind.foreach(processes.startSpare)
        hasProcess = true
        awaitEnd(process, remote)
        hasEndedWell = true
        endWhatTasksLeft(hasEndedWell)
        tries.undoUnfinishedSaves(record.job, tryId)
        if (!journalOfTry.isCurrent) throw new ProgramTries.Superseded
        val files = confirm(repair, transcript.standardOutput.map(store))
        ended.future.foreach(_ => podContext.background(tidyUp(process, remote)))(
          ExecutionContext.parasitic
        )
        files
      }
    catch {
      case failure: Throwable =>
        val isOurs = stop(process, endsTasks = !hasEndedWell)
        throw if (isOurs) failure else new ProgramTries.Superseded
    }
  }

  private def awaitEnd(process: ApplicationProcess, remote: Option[NodeSpec]): Unit = {
    val watch = remote.map(new SickNodeWatch(podContext, _, process.isInherited))
    try process.run(job, mandate, programService, unwanted)
    catch {
      case own: UserError if !own.isInstanceOf[NodeFault] && watch.exists(_.wasSickLately) =>
        throw new NodeFault(s"while ${remote.get.name} was in trouble, ${own.getMessage}")
    } finally watch.foreach(_.close())
  }

  /** A driver that has been replaced sees failures that the next will not, and must kill nothing. */
  private def unwanted = output.failed.flatMap(_ => podContext.background(host.requireInCharge()))(
    ExecutionContext.parasitic
  )

  private def journalOfTry = podContext.pool.journal.under(mandate)

  private def repairOfOutput(process: ApplicationProcess) = new OutputRepair(
    podContext,
    () => programService.output.files.asScala.toSeq,
    moved => {
      programService.noteRepaired(moved)
      process.saveRecords()
    }
  )

  /** Blocks until the try cannot be running. False if the job has been submitted anew meanwhile. */
  private def stop(process: ApplicationProcess, endsTasks: Boolean): Boolean = {
    host.requireInCharge()
    val isClosed = Try(process.close()).isSuccess
    val wasOurs = !isClosed && tries.giveUp(record, tryId, Some(process.child.daemon))
    kind.foreach(processes.startSpare)
    if (endsTasks && hasProcess) endWhatTasksLeft(hasEndedWell = false)
    if (isClosed) tries.undoUnfinishedSaves(record.job, tryId)
    if (isClosed) journalOfTry.end() else wasOurs
  }

  private def tidyUp(process: ApplicationProcess, remote: Option[NodeSpec]): Unit = {
    Try(process.release())
    val isLetGo = Try(letGo(process, remote)).isSuccess
    ticket.release()
    if (isLetGo) journalOfTry.end() // The commit has done that, unless the job was cancelled.
  }

  private def letGo(process: ApplicationProcess, remote: Option[NodeSpec]): Unit =
    if (remote.isEmpty && !process.isInherited) processes.giveBack(process, kind)
    else process.close()

  private def console: Option[ConsoleFeed] = {
    val journal = podContext.pool.journal
    def earlierErrors = inherited
      .flatMap(_ => journal.consoles.read(name).toScala)
      .collect { case shown if shown.tryId == tryId => shown.err }
    Option.when(journal.night(record.night).filter(_.attended).isPresent && !record.hasCompleted) {
      val errors = earlierErrors.getOrElse(Consoles.Tail.EMPTY)
      new ConsoleFeed(
        record.firstNight,
        tryId,
        Redactor.of(job),
        journal.consoles.put(name, _),
        errors
      )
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
