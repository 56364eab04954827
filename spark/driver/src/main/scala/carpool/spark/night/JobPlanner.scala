package carpool.spark.night

import java.nio.charset.StandardCharsets.UTF_8

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._
import scala.util.{Failure, Success, Try}

import carpool.link.Digest
import carpool.metadata.Pool
import carpool.metadata.catalog.Table
import carpool.metadata.index.TableIndex
import carpool.metadata.jobs._
import carpool.metadata.journal.CrashMarkers.Phase
import carpool.metadata.journal.RetryClock
import carpool.planner.Prices
import carpool.spark.clock.{ChangedDate, ClockUses}
import carpool.spark.common.RedactedConsole
import carpool.spark.plan.Snapshot
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.plan.sharing.{Indexes, SharedSorts}
import carpool.spark.stage.UnusedStages
import org.apache.spark.internal.Logging

/** Plans jobs on the tables as their nights found them, and tells which need not run at all. */
private[spark] final class JobPlanner(podContext: NightContext) extends Logging {
  import podContext.onLoop

  private val journal = podContext.pool.journal
  private val crashLoopGuard = podContext.crashLoopGuard

  private val register = new NightIndexes(podContext.pool)

  /** A job that can't be planned fails alone. */
  def plan(night: Night, records: Seq[JobRecord]): Future[Seq[Try[JobPlan]]] =
    podContext
      .background(JobPlanner.tablesOfEach(podContext.pool, records)(podContext.viewOf))
      .zip(podContext.background(register.listFor(night)))
      .flatMap { case (loaded, indexes) =>
        crashLoopGuard
          .each(Phase.PLANNING, records) { record =>
            journal.inputs.requireOutputsInPool(record.job)
            val tables =
              journal.inputs.tablesOf(record.job, loaded(record.job.name).asJava).asScala.toSeq
            val firstAttempt = record.identity.firstAttemptOf(night)
            val seed = Digest.of(s"$firstAttempt ${record.job.name}".getBytes(UTF_8)).low
            val retry = new RetryClock(journal, night, record)
            val clock = retry.decide()
            def checkDate(sql: JobPlan.Analysed) = for (began <- retry.dateToKeep(clock).toScala)
              ChangedDate.check(began, clock.time) {
                sql.hasReadTheClock || sql.assignments.exists(new ClockUses(_).exist) ||
                new ClockUses(sql.query).areMoreThanStamps
              }
            def decisions(read: Seq[Snapshot]) =
              decide(night, record, JobPlan.segmentsOf(read), read, clock, indexes)
            JobPlan(
              podContext.session,
              record.job,
              tables,
              decisions,
              Some(seed),
              Some(clock),
              record.program.functionSalt,
              checkDate
            )
          }
          .map(_ -> indexes)
      }
      .flatMap { case (tries, indexes) =>
        podContext.background(withRoutings(records, tries, indexes)).recover { failure =>
          logError(s"The sorts of night ${night.id} can't share other jobs' shuffles", failure)
          tries
        }
      }

  /**
   * Stripes change jobs' files. Any job takes those of an index, but new ones are chosen only among jobs
   * that are planned together whatever happens. Timing and faults decide that for jobs that need others,
   * and in a pool of several pods. A job that has run on these tables keeps its files.
   */
  private def withRoutings(
      records: Seq[JobRecord],
      tries: Seq[Try[JobPlan]],
      indexes: Seq[TableIndex]
  ): Seq[Try[JobPlan]] = {
    def isSettled(at: Int) =
      Option(records(at).decisions).exists(_.tableSegments == tries(at).get.decisions.tableSegments)
    val sound = tries.indices.filter(tries(_).isSuccess)
    val following =
      sound.zip(SharedSorts.follow(sound.map(tries(_).get), sound.map(isSettled), indexes)).toMap
    val together =
      sound.filter(at => records(at).job.needs.isEmpty && podContext.spec.pods.size == 1)
    val chosen =
      together.zip(SharedSorts.choose(together.map(following), together.map(isSettled), indexes))
    val all = following ++ chosen
    tries.indices.map { at =>
      tries(at).map(_ => if (isSettled(at)) all(at) else Indexes.withTheirCuts(all(at), indexes))
    }
  }

  /**
   * Lays the jobs out together. If that goes wrong they share nothing, and those that can't be laid
   * out by themselves are left out, and given with their failures by name.
   */
  def arrange(
      night: Night,
      jobs: Seq[(JobRecord, JobPlan)],
      prices: Prices
  ): Future[(NightPlan, Map[String, Throwable])] = {
    val records = jobs.map(_._1)
    val plans = jobs.map { case (record, plan) => record.job.name -> plan }
    lazy val outputs = records.flatMap(its => lastOutputFor(its).map(its.job.name -> _)).toMap
    def apart(isIn: String => Boolean) =
      new NightPlan(night, plans.filter(job => isIn(job._1)), prices, mayShare = false, outputs)
    lendersOf(night, jobs, prices)
      .zip(podContext.background(register.demand(night, jobs)))
      .flatMap { case (lenders, indexes) =>
        crashLoopGuard.all(Phase.ARRANGING, records) {
          new NightPlan(night, plans, prices, night.share, outputs, lenders, indexes)
        }
      }
      .map(_ -> Map.empty[String, Throwable])
      .recoverWith { failure =>
        logError(s"The jobs of night ${night.id} can't be laid out together", failure)
        for {
          tries <- crashLoopGuard.each(Phase.ARRANGING, records)(job => apart(_ == job.job.name))
          failures = plans
            .map(_._1)
            .zip(tries)
            .collect { case (name, Failure(e)) => name -> e }
            .toMap
          rest <- podContext.background(apart(!failures.contains(_)))
        } yield rest -> failures
      }
  }

  /** Blocks. A preparation writes nothing itself, but gets ready for the output of its job. */
  private def lastOutputFor(record: JobRecord): Option[Output] =
    (if (Preparation.isOne(record.job)) journal.job(Preparation.nameServed(record.job)).toScala
     else Some(record)).flatMap(its => Option(its.output))

  /**
   * Plans the earlier nights again in which these jobs shared scans.
   * Such a night lends nothing unless one of its scans comes out with the recorded id.
   */
  private def lendersOf(
      night: Night,
      jobs: Seq[(JobRecord, JobPlan)],
      prices: Prices
  ): Future[Seq[NightPlan.Lender]] = {
    val failed = for {
      (record, plan) <- jobs if night.share && !night.again
      shared <- Option(record.sharedStages)
      if shared.night != night.id
      if night.submittedAtMillis - shared.usedAtMillis < UnusedStages.KeptFor.toMillis
      earlier <- Option(record.decisions).map(_.tableSegments.entrySet)
      if plan.decisions.tableSegments.entrySet.asScala.exists(earlier.contains)
    } yield shared
    val offers = failed.groupBy(it => (it.night, it.member)).values.toSeq.map { same =>
      val ids = same.flatMap(_.stageIds.asScala).toSet
      planAgain(same.head, prices, moreJobsThan = jobs.size)
        .map(_.map(NightPlan.Lender(_, ids)))
        .recover { failure =>
          logWarning(s"The shared scans of night ${same.head.night} can't be found again", failure)
          None
        }
    }
    Future.sequence(offers).map(_.flatten)
  }

  /** None if the journal no longer has the night, or it has too few jobs to lend anything. */
  private def planAgain(
      shared: SharedStages,
      prices: Prices,
      moreJobsThan: Int
  ): Future[Option[NightPlan]] = podContext
    .background(journal.night(shared.night).toScala.map(it => it -> groupIn(it, shared.member)))
    .flatMap {
      case Some((past, records)) if records.size > moreJobsThan =>
        records.foreach(its => RedactedConsole.hide(Redactor.of(its.job)))
        plan(past, records).flatMap { tries =>
          val plans = records.zip(tries).collect { case (its, Success(it)) => its.job.name -> it }
          crashLoopGuard.all(Phase.ARRANGING, records) {
            Some(
              new NightPlan(
                past,
                plans,
                prices,
                mayShare = true,
                Map.empty,
                indexes = register.listFor(past)
              )
            )
          }
        }
      case _ => Future.successful(None)
    }

  /**
   * Blocks. The night's jobs that were planned with `member`. The history has neither the text nor the
   * decisions of a job that was submitted again, but the night and the job's latest record have.
   */
  private def groupIn(past: Night, member: String): Seq[JobRecord] = {
    val texts = past.jobs.asScala.map(job => job.name -> job).toMap
    val decisions = journal.jobs.asScala.map(its => its.job.name -> its.decisions).toMap
    val records = journal.history.jobsOf(past).asScala.toSeq.filterNot(_.job.isProgram).map { its =>
      its.withJob(texts(its.job.name)).withDecisions(decisions(its.job.name))
    }
    val groups = records.groupBy(JobPlanner.groupOf).values
    groups.find(_.exists(_.job.name == member)).getOrElse(Nil)
  }

  /** Blocks. Nobody knows which tables an application will read, so it is sized for any. */
  def decideForApplication(night: Night, record: JobRecord): Decisions = {
    val all = podContext.pool.snapshots.read.tablesFor(record).asScala.toSeq.map(new Snapshot(_))
    val clock = new RetryClock(journal, night, record).decide()
    decide(night, record, java.util.Map.of(), all, clock, register.listFor(night))
  }

  /** Earlier decisions stand while the tables do, so that a second attempt has the same stages. */
  private def decide(
      night: Night,
      record: JobRecord,
      segments: java.util.Map[String, java.util.List[String]],
      tables: Seq[Snapshot],
      clock: Decisions.Clock,
      indexes: Seq[TableIndex]
  ): Decisions = {
    val earlier = Option(record.decisions).filter(_.tableSegments == segments)
    val first =
      if (record.firstNight == night.id) None else journal.night(record.firstNight).toScala
    val again = (night +: first.toSeq).find(_.again).map(_.id)
    val salt =
      earlier.map(_.salt).filter(salt => again.forall(salt.startsWith) || salt.startsWith(night.id))
    val natural = Snapshot.partitionsFor(tables, podContext.cores)
    def lastCuts = lastOutputFor(record).flatMap(it => Option(it.choices)).map(_.cutsTaken).orNull
    new Decisions(
      earlier.fold(Indexes.partitionsFor(tables, natural, indexes))(_.partitions),
      salt.orElse(again).getOrElse(""),
      segments,
      clock
    ).withStripedKey(earlier.map(_.stripedKey).orNull)
      .withoutReply(earlier.exists(_.withoutReply))
      .withCuts(earlier.fold(lastCuts)(_.cuts))
  }

  /** Is the job's last output what this plan would give, and are all its files still safe? */
  def stillHolds(output: Option[Output], plan: JobPlan): Future[Boolean] =
    output.filter(_.fingerprint == plan.outputId).fold(Future.successful(false)) { same =>
      val checks = same.files.asScala.toSeq.map { file =>
        val copies = file.holders.asScala.toSeq.map { node =>
          podContext.store.verify(node, file.digest).asScala.map(_.booleanValue).recover(_ => false)
        }
        Future.sequence(copies).map(_.count(identity) >= 2)
      }
      Future.sequence(checks).map(_.forall(identity))
    }

  /**
   * Blocks. Are the jobs that it needs complete, and their outputs as they were?
   *
   * @param loadedToo whether to ask the same of its other tables
   */
  def inputsAreUnchanged(record: JobRecord, decisions: Decisions, loadedToo: Boolean): Boolean = {
    val job = record.job
    val outputs = journal.inputs.outputsFor(job).asScala.map(_.name).toSet
    job.needs.values.asScala.forall(journal.job(_).get.hasCompleted) &&
    // A program may itself have changed the other tables that it read.
    journal.inputs.areUnchanged(
      job,
      decisions,
      podContext.pool.snapshots.read.tablesFor(record),
      table => outputs(table) || loadedToo && !job.isProgram
    )
  }
}

private[spark] object JobPlanner {

  /**
   * The same for the jobs of a night that are planned together. Jobs that waited for others can share
   * work only with those that were let in with them.
   */
  def groupOf(record: JobRecord): (Int, Option[Long]) =
    record.posting.pod -> Option.unless(record.job.needs.isEmpty)(record.posting.atMillis)

  /**
   * Blocks. By job, what `convert` makes of the loaded tables that it reads. Most jobs read the same
   * ones, and each is converted once.
   */
  def tablesOfEach[A](pool: Pool, records: Seq[JobRecord])(
      convert: Table => A
  ): Map[String, Seq[A]] = {
    val catalog = pool.snapshots.read
    val converted = new java.util.IdentityHashMap[Table, A]().asScala
    records.map { record =>
      val tables = catalog.tablesFor(record).asScala.toSeq
      record.job.name -> tables.map(table => converted.getOrElseUpdate(table, convert(table)))
    }.toMap
  }
}
