package carpool.spark.night

import scala.concurrent.duration._
import scala.concurrent.{ExecutionContext, Future, Promise}
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import carpool.metadata.common.UserError
import carpool.metadata.jobs.JobRecord
import carpool.metadata.journal.CrashMarkers
import carpool.metadata.journal.CrashMarkers.{Mark, Phase}

/**
 * Keeps one job from stopping the pool. Spark folds constants while it plans, and evaluates
 * subqueries' results as it runs, so a job can exhaust the driver's memory, and would do so to every
 * successor. The jobs that a driver died with are therefore kept apart, and one that keeps killing
 * drivers fails. See journal/deadly-jobs.md.
 */
private[spark] final class CrashLoopGuard(podContext: NightContext) {
  import CrashLoopGuard._
  import podContext.onLoop

  private val pen =
    podContext.attempt.pen(CrashMarkers.driver(podContext.site, ProcessHandle.current.pid))
  private var lastNote: Future[Unit] = Future.unit

  /** Runs `plan`, which blocks, for each job, and gives the outcomes in their order. */
  def each[T](phase: Phase, jobs: Seq[JobRecord])(plan: JobRecord => T): Future[Seq[Try[T]]] =
    suspicions(phase).flatMap { suspicion =>
      val (others, suspects) = jobs.partition(suspicion(_) == CrashSuspicion.None)
      val turns = suspects.filter(suspicion(_) != CrashSuspicion.Proven).map(Seq(_)) :+ others
      val outcomes = turns.foldLeft(Future.successful(Map.empty[String, Try[T]])) { (done, turn) =>
        def attempt(job: JobRecord) = inTime(plan(job)).transform(it => Success(job.job.name -> it))
        done.flatMap(earlier =>
          marked(phase, turn)(Future.traverse(turn)(attempt)).map(earlier ++ _)
        )
      }
      outcomes.map(byName =>
        jobs.map(job => byName.getOrElse(job.job.name, Failure(deadly(phase))))
      )
    }

  /** Runs `plan`, which blocks and is for all the jobs at once. Fails if any is a suspect. */
  def all[T](phase: Phase, jobs: Seq[JobRecord])(plan: => T): Future[T] =
    suspicions(phase).flatMap { suspicion =>
      if (jobs.forall(suspicion(_) == CrashSuspicion.None)) marked(phase, jobs)(inTime(plan))
      else Future.failed(new IllegalStateException("a driver died of one of these jobs"))
    }

  def suspicions(phase: Phase): Future[JobRecord => CrashSuspicion] =
    podContext.background(podContext.pool.journal.marks.strikes).map { strikes => job =>
      CrashSuspicion.after(strikes.getOrDefault(Mark.of(phase, job), 0))
    }

  /** The job does not wait for its mark: it will take longer to do any harm. */
  def noteStart(job: JobRecord): Unit = inOrder(pen.begin(marksOf(Phase.RUNNING, Seq(job))))

  def noteEnd(job: JobRecord): Unit = inOrder(pen.end(marksOf(Phase.RUNNING, Seq(job))))

  private def inOrder(note: => Unit): Unit =
    lastNote = lastNote.transformWith(_ => podContext.background(note))

  private def marked[T](phase: Phase, jobs: Seq[JobRecord])(step: => Future[T]): Future[T] = for {
    _ <- podContext.background(pen.begin(marksOf(phase, jobs)))
    outcome <- step.transform(Success(_))
    _ <- podContext.background(pen.end(marksOf(phase, jobs)))
  } yield outcome.get

  private def inTime[T](body: => T): Future[T] =
    within(MaxPlanningTime, podContext.background(body))
}

private[spark] object CrashLoopGuard {
  private val MaxPlanningTime = 10.minutes
  private val Timer = java.util.concurrent.Executors.newSingleThreadScheduledExecutor()

  /** Spark's planner can't be stopped, but the night's other jobs needn't wait for it. */
  private[night] def within[T](limit: FiniteDuration, planning: Future[T])(implicit
      onLoop: ExecutionContext
  ): Future[T] = {
    val result = Promise[T]().completeWith(planning)
    val tooSlow = new UserError(s"it was still being planned after $limit: split it")
    val deadline =
      Timer.schedule((() => result.tryFailure(tooSlow)): Runnable, limit.length, limit.unit)
    result.future.andThen(_ => deadline.cancel(false))
  }

  def deadly(phase: Phase) = new UserError(
    if (phase == Phase.RUNNING)
      s"drivers kept ending while they ran it, the last with no other job, $Cause. " +
        s"Look for a huge subquery result or broadcast in it, $Remedy"
    else
      s"${CrashSuspicion.MaxCrashes} drivers ended while they planned it, $Cause. " +
        s"Look for a huge constant in it, $Remedy"
  )

  private def Cause = "most likely out of memory"
  private def Remedy = "or give drivers a larger -Xmx in CARPOOL_DRIVER_OPTS"

  private def marksOf(phase: Phase, jobs: Seq[JobRecord]) = jobs.map(Mark.of(phase, _)).toSet.asJava
}
