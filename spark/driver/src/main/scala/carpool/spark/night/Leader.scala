package carpool.spark.night

import scala.concurrent.Future
import scala.concurrent.duration.NANOSECONDS
import scala.jdk.CollectionConverters._
import scala.util.Success

import carpool.coding.Spread
import carpool.metadata.jobs.{JobAssignment, JobRecord, Night}
import carpool.metadata.journal.AbandonedNights
import carpool.planner.Prices
import carpool.spark.host.ProgramTries
import carpool.spark.plan.{Recursion, Stage}
import carpool.spark.stage.PartCopies
import org.slf4j.LoggerFactory

/**
 * Hands jobs to pods, and moves those whose pod has failed. Every driver has a leader, and the one
 * with the lowest pod acts. It knows of jobs and pods only, and keeps nothing that its successor
 * would miss. See journal/pods.md.
 */
private[spark] final class Leader(
    podContext: NightContext,
    ownPods: Set[Int],
    outputLimits: OutputWatch.Limits = OutputWatch.Limits()
) {
  import Leader._
  import podContext.{onLoop, pool}

  private val planner = new JobPlanner(podContext)
  private val gate = new DependencyGate(pool.journal)
  private val abandoned = new AbandonedNights(pool.journal)
  private val reading = new Reading(podContext)(() => look())
  private var health = PodHealth.Unknown

  /** The work of the jobs that it has posted, while they are unfinished. */
  private var coreSeconds = Map.empty[String, Double]

  @volatile private var driven = Set.empty[Int]

  def serve(): Unit = {
    pool.membership.watchDrivenPods { () =>
      driven = pool.membership.drivenPods.asScala.map(_.toInt).toSet
      reading.request()
    }
    pool.journal.watch(() => reading.request())
    podContext.every(LookMillis)(reading.request())
    val outputs = new OutputWatch(podContext, outputLimits)
    podContext.every(LookMillis)(if (leads) outputs.look())
  }

  private def leads: Boolean = driven.minOption.exists(ownPods)

  private def look(): Future[Unit] =
    if (!leads) rest()
    else
      podContext
        .background {
          val open = gate.openJobs()
          abandoned.look(open.asJava, NANOSECONDS.toMillis(System.nanoTime))
          open
        }
        .flatMap(open => if (open.isEmpty) rest() else examine(open))
        .flatMap(_ => podContext.background(pool.snapshots.releaseUnused(spareBytes)))

  /** For replaced rows that only references need. A node cannot evict them when it needs room. */
  private def spareBytes: Long = pool.spec.nodes.asScala.map(_.diskBytes).sum / 100

  private def rest(): Future[Unit] = {
    health = PodHealth.Unknown
    coreSeconds = Map.empty
    Future.unit
  }

  private def examine(open: Seq[JobRecord]): Future[Unit] =
    if (pool.spec.pods.size == 1) postAll(open.filterNot(_.posting.hasPod), podContext.podId)
    else
      podContext.background(pool.membership.live.asScala.map(_.toInt).toSet).flatMap { live =>
        health = health.after(pool.spec, live, driven, podContext.loop.nowMillis)
        def isStranded(job: JobRecord) =
          health.isToBeLeft(job.posting.pod, ProgramTries.mayStart(job))
        val (toPost, posted) = open.partition(job => !job.posting.hasPod || isStranded(job))
        // One night at a time. Posting changes the journal, which brings the next look.
        toPost.headOption.filter(_ => health.liveCores.nonEmpty).fold(Future.unit) { first =>
          val jobs = toPost.filter(_.night == first.night)
          podContext
            .background(pool.journal.night(first.night).get)
            .flatMap(spread(_, jobs, posted))
            .recoverWith { failure =>
              // Ending would not help, for the next leader would meet the same.
              log.error(
                s"The jobs of night ${first.night} can't be spread, and go to one pod",
                failure
              )
              postAll(jobs, health.fit.minOption.getOrElse(podContext.podId))
            }
        }
      }

  private def postAll(jobs: Seq[JobRecord], pod: Int): Future[Unit] =
    if (jobs.isEmpty) Future.unit else post(jobs.map(_ -> pod), linkShare = 0)

  /** A job that can't be planned goes anywhere, and its pod says what is wrong with it. */
  private def spread(night: Night, jobs: Seq[JobRecord], posted: Seq[JobRecord]): Future[Unit] =
    for {
      tries <- planner.plan(night, jobs)
      plans = jobs.zip(tries).collect { case (job, Success(plan)) => job -> plan }
      rate <- podContext.linkBytesPerSecond(NightPlan.scannedBytes(plans.map(_._2)))
      (nightPlan, _) <- planner.arrange(night, plans, new Prices(rate, podContext.cores))
      pods = health.liveCores.keySet
      storing <- podContext.background(JobPlanner.tablesOfEach(pool, jobs) { table =>
        table.name -> pods.filter(table.inPod(pool.spec, _).isPresent)
      })
      homes <- podContext.background(jobs.map(homeOf(_, new Prices(rate, podContext.cores))))
      lastStages = nightPlan.lastStages.toMap
      demands = jobs.zip(homes).map { case (job, home) =>
        demandOf(job, lastStages.get(job.job.name), storing(job.job.name).toMap, home, rate)
      }
      podOf = Spread.of(demands.asJava, loads(posted).asJava).asScala
      _ = coreSeconds ++= demands.map(demand => demand.name -> demand.coreSeconds)
      busy = podOf.values.map(_.toInt).toSet ++ posted.map(_.posting.pod)
      _ <- post(jobs.map(job => job -> podOf(job.job.name).toInt), rate / busy.size)
    } yield ()

  /** Blocks. The pod with the outputs that it needs, unless they are too small to go there for. */
  private def homeOf(job: JobRecord, prices: Prices): Option[Int] = {
    val outputs = pool.journal.inputs.outputsFor(job.job).asScala.toSeq
    val bytes = outputs.flatMap(_.chunks.asScala).map(_.bytes).sum
    PartCopies.bestPod(pool.spec, outputs).filterNot(_ => prices.isTooSmallToCode(bytes.toDouble))
  }

  private def demandOf(
      job: JobRecord,
      last: Option[Stage],
      storing: Map[String, Set[Int]],
      home: Option[Int],
      linkBytesPerSecond: Double
  ): Spread.Job = {
    val stages = last.toSeq.flatMap(_.lineage)
    val tried = job.posting.recalled.formerPods.asScala.map(_.toInt).toSet
    val mayReadAny = job.job.isProgram || stages.map(_.plan).exists(Recursion.isIn)
    val tables =
      if (mayReadAny) storing.keys.toSeq.sorted
      else stages.flatMap(_.scans).map(_.snapshot.table.name).distinct
    val withItsMaps = Option(job.posting.preferredPod).map(_.toInt)
    val nearInputs = tables.flatMap(storing.get) ++ (withItsMaps ++ home).map(Set(_))
    // Each wish is granted unless it would leave no pod.
    val wishes =
      Seq(health.fit, health.liveCores.keySet -- tried) ++ nearInputs
    val pods = wishes.foldLeft(health.liveCores.keySet) { (left, wish) =>
      Some(left & wish).filter(_.nonEmpty).getOrElse(left)
    }
    val bytes = stages.map(stage => stage.id.hex -> NightPlan.shuffledBytes(stage)).toMap
    new Spread.Job(
      job.job.name,
      MinCoreSeconds + bytes.values.sum / ShuffledBytesPerCoreSecond,
      bytes.view.mapValues(each => Double.box(each / CodingGain / linkBytesPerSecond)).toMap.asJava,
      pods.toSeq.sorted.map(Int.box).asJava
    )
  }

  private def loads(posted: Seq[JobRecord]): Map[Integer, Spread.Pod] =
    health.liveCores.map { case (pod, cores) =>
      val mine = posted.filter(_.posting.pod == pod).map(_.job.name)
      Int
        .box(pod) -> new Spread.Pod(cores, mine.map(coreSeconds.getOrElse(_, MinCoreSeconds)).sum)
    }

  private def post(pods: Seq[(JobRecord, Int)], linkShare: Double): Future[Unit] = {
    val now = System.currentTimeMillis()
    val postings = pods.map { case (job, pod) =>
      if (job.posting.hasPod) {
        log.warn(s"Pod ${job.posting.pod} has failed, so job ${job.job.name} moves to pod $pod")
      }
      job -> new JobAssignment(pod, now, linkShare, job.posting.recalled.formerPods)
    }
    podContext.background {
      pool.journal.post(postings.toMap.asJava)
      for ((job, pod) <- pods if job.posting.hasPod)
        pool.journal.logs.append(job.job.name, Events.moved(job.posting.pod, pod))
    }
  }
}

private[spark] object Leader {
  private val log = LoggerFactory.getLogger(classOf[Leader])
  private val LookMillis = 2000L

  /** Rough figures from the benchmarks. They only decide when sharing gives way to spreading. */
  private val ShuffledBytesPerCoreSecond = 2e6
  private val CodingGain = 3
  private val MinCoreSeconds = 1.0
}
