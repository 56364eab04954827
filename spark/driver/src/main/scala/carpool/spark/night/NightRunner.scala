package carpool.spark.night

import scala.collection.mutable
import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success}

import carpool.metadata.jobs.{Decisions, JobRecord, Night, Preparation, Redactor}
import carpool.metadata.journal.CrashMarkers.Phase
import carpool.metadata.queues.{Queues, Wait}
import carpool.planner.Prices
import carpool.spark.common.RedactedConsole
import carpool.spark.host.ApplicationRun
import carpool.spark.kept.{DroppedRows, DroppedTables}
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.stage._
import carpool.spark.stage.job.JobRun

/**
 * Runs whatever the journal says is unfinished and posted to its pod, whoever submitted it and whether or not a client
 * is still waiting. A new night and one that an earlier driver left take the same path.
 */
final class NightRunner(podContext: NightContext, keepsIndexesCurrent: Boolean = false) {
  import NightRunner._
  import podContext.{onLoop, crashLoopGuard}

  private val journal = podContext.pool.journal
  private val planner = new JobPlanner(podContext)
  private val register = new NightIndexes(podContext.pool)
  private val turns = podContext.turns
  private val runs = new StageRuns(podContext)
  private val inCare = mutable.Map.empty[String, Submission]
  private val latestEfforts = mutable.Map.empty[String, Double]
  private val waiting = mutable.LinkedHashMap.empty[Submission, CrashSuspicion]
  private val running = mutable.Set.empty[Submission]
  private val admission = new JobAdmission(podContext, runs)
  private val upkeep =
    new IndexUpkeep(podContext, runs)(() => inCare.values.forall(_.isServer) && !runs.hasActions)
  private val droppedTables = new DroppedTables(podContext.pod)
  private val droppedRows = new DroppedRows(podContext.pod, () => podContext.files.tables())

  /** Jobs that the disks may be too small for. They go first, so that a refusal comes at once. */
  private val doubtful = mutable.Set.empty[Submission]
  @volatile private var queues = Queues.NONE
  private var isServing = false
  private var hasReadTheJournal = false
  private val reading = new Reading(podContext)(() => read())

  /** From any thread. Plans the unfinished jobs. None starts before [[serve]] is called. */
  def planAhead(): Unit = reading.request()

  def hasWaitingJobs: Boolean = waiting.nonEmpty

  /** Blocks. The pod that is likely to lead also gauges the link. */
  def warmUp(): Unit = {
    if (podContext.podId == podContext.pool.spec.pods.get(0)) {
      Await.ready(Future(podContext.linkBytesPerSecond(0)).flatten, Duration.Inf)
    }
    if (WarmUp.isWanted(podContext)) new WarmUp(podContext, runs).run()
  }

  /** The part of each unfinished job that is done. A waiting job may share stages that have run. */
  def workDone: Map[String, Double] = ofEach(_.workDone)

  /** Of each unfinished program. */
  def stagesDone: Map[String, Double] = ofEach(_.stagesDone)

  private def ofEach(figure: Submission => Option[Double]) =
    inCare.flatMap { case (name, job) => figure(job).map(name -> _) }.toMap

  /** Of finished jobs too, for they are part of what is done. */
  def efforts: Map[String, Double] = latestEfforts.toMap

  def serve(): Unit = {
    podContext.loop.execute { () =>
      isServing = true
      podContext.pod.setIdleWhen(() => running.isEmpty && !upkeep.isAtWork)
      startMore()
    }
    turns.onVacancy(() => podContext.loop.execute(() => startMore()))
    journal.watch(() => reading.request())
    podContext.every(ProgressMillis)(
      podContext.loop.execute { () =>
        running.foreach(_.showProgress())
        if (waiting.nonEmpty) measureDisks()
      }
    )
    podContext.every(WaitsMillis) {
      val forCores = podContext.coreWaits
      podContext.loop.execute { () =>
        for (job <- inCare.values)
          job.observeWait(
            if (waiting.contains(job)) Some(Wait.ADMISSION) else forCores.get(job.name)
          )
      }
    }
    podContext.every(SweepMillis) {
      podContext.attempt.requireCurrent()
      podContext.pool.catalog.endLeasesOfEndedTries()
      reading.request()
      podContext.loop.execute(() => runs.unusedStages.sweepPeriodically())
      if (keepsIndexesCurrent) podContext.loop.execute(() => upkeep.look())
      podContext.background(podContext.files.tables()).foreach { tables =>
        droppedTables.keepOnly(tables.map(_.name).toSet)
        droppedRows.look(tables)
      }
      if (podContext.podId == podContext.spec.pods.get(0))
        podContext.background(register.tidy())
    }
  }

  /** A reading that overlaps the end of a job could still show it unfinished, and is discarded. */
  private def read(): Future[Unit] = {
    val before = inCare.values.toSet
    podContext.background(readJournal()).map { case (records, nights) =>
      if (before.forall(job => inCare.get(job.name).contains(job))) admit(records, nights)
      else reading.request()
    }
  }

  /** The pod's records, and their open nights. */
  private def readJournal() = {
    val records = journal.jobs.asScala.toSeq.filter(_.posting.pod == podContext.podId)
    val open = records.filterNot(_.runState.finished).map(_.night).distinct
    val nights = open.map(journal.night(_).get).sortBy(_.submittedAtMillis)
    nights.foreach(journal.clock.follow)
    queues = podContext.pool.queues.read()
    podContext.shareCores(queues)
    (records, nights)
  }

  private def admit(records: Seq[JobRecord], nights: Seq[Night]): Unit = {
    val byName = records.map(record => record.job.name -> record).toMap
    inCare.values
      .filterNot(job =>
        byName.get(job.name).exists(now => now.isSameRunAs(job.record) && !now.runState.finished)
      )
      .foreach(_.cancel())
    nights.foreach { night =>
      val mine =
        night.jobs.asScala.toSeq.flatMap(job => byName.get(job.name)).filter(_.night == night.id)
      mine
        .groupBy(JobPlanner.groupOf)
        .values
        .foreach { all =>
          val fresh =
            all.filter(record => !record.runState.finished && !inCare.contains(record.job.name))
          val (programs, planned) = fresh
            .map(new Submission(podContext, planner, _, night))
            .partition(_.record.job.isProgram)
          takeCareOf(programs)
          if (programs.nonEmpty) beginApplications(night, programs)
          if (planned.nonEmpty) begin(night, all, planned)
        }
    }
    publishClaims()
    val isResuming =
      inCare.values.exists(job => job.record.state == JobRecord.State.RUNNING && !job.isServer)
    runs.unusedStages.follow(records, isResuming)
    hasReadTheJournal = true
  }

  private def publishClaims(): Unit =
    podContext.claims = inCare.view.mapValues(_.claimAmong(queues)).toMap

  private def takeCareOf(jobs: Seq[Submission]): Unit = if (jobs.nonEmpty) {
    upkeep.stop()
    jobs.foreach(job => inCare(job.name) = job)
    val secrets = inCare.values.toSeq.flatMap(_.passwords.secrets.asScala)
    podContext.passwords = new Redactor(secrets.asJava)
    RedactedConsole.hide(podContext.passwords)
  }

  /** Finished jobs are planned too, so that a resumed night has the stages that it began with. */
  private def begin(night: Night, all: Seq[JobRecord], fresh: Seq[Submission]): Unit = {
    all.filter(_.runState.finished).foreach(its => RedactedConsole.hide(Redactor.of(its.job)))
    takeCareOf(fresh)
    measureDisks()
    val isInherited = !hasReadTheJournal
    val roomBytes = podContext.background(podContext.roomBytes())
    val started = for {
      tries <- planner.plan(night, all)
      sound = all.zip(tries).collect { case (record, Success(plan)) => record -> plan }
      prices <- pricesFor(fresh, NightPlan.scannedBytes(sound.map(_._2)))
      ((nightPlan, failures), suspicion) <-
        planner.arrange(night, sound, prices).zip(crashLoopGuard.suspicions(Phase.RUNNING))
      plans = all.map(_.job.name).zip(tries).toMap ++ failures.view.mapValues(Failure(_))
      room <- roomBytes
      oneOff <- podContext.background(OneOff.of(journal, night, all))
      toRun <- Future.traverse(fresh)(job => triage(job, plans(job.name)))
    } yield {
      val byName = toRun.flatten.map { case (job, plan) => job.name -> (job, plan) }.toMap
      for ((name, last) <- nightPlan.lastStages; (job, plan) <- byName.get(name)) {
        job.noteSharedStages(nightPlan.recordOfSharing(name))
        admission.add(job, last, night.coding)
        if (admission.mayExceed(job, room)) doubtful += job
        enqueue(job, suspicion(job.record)) {
          val stageOptions =
            (nightPlan
              .stageOptions(_))
              .andThen(_.copy(run = Some(RunName.of(job.record)), roomBytes = room))
          if (plan.isRecursive) {
            new RecursiveRun(
              podContext,
              runs,
              name,
              plan,
              stageOptions(last).copy(seatsBySize = false)
            )
          } else {
            val served = Preparation.nameServed(job.record.job)
            val keeping = Some(keepingOf(night, served, plan.decisions).copy(oneOff = oneOff))
            val options = stageOptions.andThen(_.copy(keeping = keeping))
            if (Preparation.isOfIndexes(job.record.job))
              PrepareRun.ofIndexes(podContext, runs, plan, last, options)
            else if (Preparation.isOne(job.record.job))
              new PrepareRun(podContext, runs, plan, last, options)
            else {
              val run = new JobRun(
                podContext,
                runs,
                plan,
                last,
                options,
                remarks = podContext.background(register.passedOver(night, plan))
              )
              latestEfforts(name) = run.effort
              if (!isInherited) podContext.loop.execute(() => refuseEarly(job, run))
              run
            }
          }
        }
      }
      startMore()
    }
    started.failed.foreach(failure => fresh.foreach(job => until(job, job.fail(failure))))
  }

  /** Each plans itself, as it runs. They join the queue together, so that their priorities hold. */
  private def beginApplications(night: Night, jobs: Seq[Submission]): Unit = {
    val started = for {
      tries <- Future.traverse(jobs) { job =>
        podContext.background(planner.decideForApplication(night, job.record)).transform(Success(_))
      }
      prices <- pricesFor(jobs, bytesToRead = 0)
      suspicion <- crashLoopGuard.suspicions(Phase.RUNNING)
    } yield {
      jobs.zip(tries).foreach {
        case (job, Failure(failure)) => until(job, job.fail(failure))
        case (job, Success(decisions)) =>
          val priority = NightPlan.firstOfBand(job.priority)
          val stageOptions = StageOptions(
            priority,
            priority,
            seatsBySize = false,
            night.coding,
            prices,
            Seq(job.name),
            night.isNeeded(job.name),
            run = Some(RunName.of(job.record)),
            keeping = Some(keepingOf(night, job.name, decisions))
          )
          enqueue(job, suspicion(job.record))(
            new ApplicationRun(
              podContext,
              runs,
              job.record,
              decisions,
              stageOptions,
              job.priority
            )
          )
      }
      startMore()
    }
    started.failed.foreach(failure => jobs.foreach(job => until(job, job.fail(failure))))
  }

  /** By the share of the link that the leader gave the pod, unless it has the link to itself. */
  private def pricesFor(jobs: Seq[Submission], bytesToRead: Long): Future[Prices] = {
    val share = jobs.map(_.record.posting.linkBytesPerSecond).max
    podContext
      .useLink(Option.when(share > 0)(share), bytesToRead)
      .map(new CodingRules(podContext.nodes).prices)
  }

  /** Ends a job that can't run or need not, and returns any other. */
  private def triage(
      job: Submission,
      planned: scala.util.Try[JobPlan]
  ): Future[Option[(Submission, JobPlan)]] = planned match {
    case Failure(failure) =>
      until(job, job.fail(failure))
      Future.successful(None)
    case Success(plan) =>
      planner.stillHolds(Option(job.record.output), plan).map { holds =>
        if (holds) until(job, job.keepOutput(plan))
        Option.unless(holds)(job -> plan)
      }
  }

  private def enqueue(job: Submission, suspicion: CrashSuspicion)(run: => Run): Unit =
    if (suspicion == CrashSuspicion.Proven) {
      until(
        job,
        job.fail(CrashLoopGuard.deadly(Phase.RUNNING)).map(_ => crashLoopGuard.noteEnd(job.record))
      )
    } else {
      waiting(job) = suspicion
      until(job, job.follow(run))
    }

  private def until(job: Submission, journalled: Future[Unit]): Unit = journalled.onComplete {
    written =>
      written.get
      inCare -= job.name
      waiting -= job
      running -= job
      doubtful -= job
      admission.remove(job)
      if (turns.giveBack(job)) crashLoopGuard.noteEnd(job.record)
      startMore()
      reading.request()
  }

  /** Not for a job that an earlier driver left: if this were what killed it, no job would be blamed. */
  private def refuseEarly(job: Submission, run: JobRun): Unit = if (waiting.contains(job))
    for (lacksRoom <- run.lacksRoom if lacksRoom && waiting.contains(job)) {
      admission.exempt(job)
      startMore()
    }

  private def measureDisks(): Unit = {
    admission.measureDisks()
    podContext.loop.schedule(MeasureMillis, () => startMore())
  }

  private def queueOf(job: Submission) = job.claimAmong(queues).queue

  private def runningBeside(job: Submission) =
    running.filter(other => !other.isServer && queueOf(other) == queueOf(job))

  /** Whether no job of its queue is running that is as urgent. */
  private def isFirstOfItsKind(job: Submission) =
    queues.exist && !job.isServer && runningBeside(job).forall(_.priority < job.priority)

  /**
   * The gravest suspects go first: they must otherwise wait until the driver has nothing else.
   * Programs that are running already come next, so that no other takes their memory. Then come
   * the jobs of the queue that runs the fewest for its share.
   */
  private def startMore(): Unit =
    for {
      (job, suspicion) <- waiting.toSeq.sortBy { case (job, its) =>
        val served = runningBeside(job).size.toDouble / queues.limitsOf(queueOf(job)).sharePercent
        (-its.crashes, job.record.program.tryId == null, served, -job.priority, !doubtful(job))
      }
      if isServing && admission.admits(job, running.toSeq, isFirstOfItsKind(job))
      if job.isServer || turns.take(job, suspicion)
    } {
      waiting -= job
      running += job
      if (!job.isServer) crashLoopGuard.noteStart(job.record)
      job.start()
    }
}

private[spark] object NightRunner {
  private val ProgressMillis = 5000L
  private val SweepMillis = 10000L
  private val WaitsMillis = 500L
  private val MeasureMillis = 500L

  /** A job that is started afresh, by `--again` or after its rows were found to differ, has a new salt. */
  private def keepingOf(night: Night, job: String, decisions: Decisions) = KeptStage.Options(
    scope = if (night.share) "" else job,
    mayReuse = !night.again && !decisions.salt.startsWith(night.id),
    salt = decisions.salt
  )
}
