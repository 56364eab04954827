package carpool.spark.driver

import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import carpool.pool.{JobRecord, UserError}

/**
 * Keeps one job's planning from stopping the pool. Spark folds constants while it plans, so a job
 * can exhaust the driver's memory, and would do so to every successor. Jobs that a driver died
 * planning are therefore planned one at a time, and one that keeps killing drivers fails.
 */
private final class Quarantine(cluster: Cluster) {
  import Quarantine._
  import cluster.onLoop

  private val marks = cluster.attempt.planningMarks

  /** Runs `plan`, which blocks, for each job, and gives the outcomes in their order. */
  def each[T](jobs: Seq[JobRecord])(plan: JobRecord => T): Future[Seq[Try[T]]] =
    cluster.background(marks.deaths.asScala.withDefaultValue(Int.box(0))).flatMap { deaths =>
      val (suspects, others) = jobs.partition(job => deaths(keyOf(job)) > 0)
      val turns = suspects.filter(job => deaths(keyOf(job)) < MostDeaths).map(Seq(_)) :+ others
      val outcomes = turns.foldLeft(Future.successful(Map.empty[String, Try[T]])) { (done, turn) =>
        done.flatMap(earlier => together(turn, plan).map(earlier ++ _))
      }
      outcomes.map(byKey => jobs.map(job => byKey.getOrElse(keyOf(job), Failure(deadly))))
    }

  private def together[T](jobs: Seq[JobRecord], plan: JobRecord => T) = {
    val keys = jobs.map(keyOf)
    for {
      _ <- cluster.background(marks.begin(keys.toSet.asJava))
      tries <- Future.traverse(jobs)(job => inTime(plan(job)).transform(Success(_)))
      _ <- cluster.background(marks.end(keys.toSet.asJava))
    } yield keys.zip(tries)
  }

  /** Spark's planner can't be stopped, but the night's other jobs needn't wait for it. */
  private def inTime[T](body: => T): Future[T] = {
    val result = Promise[T]().completeWith(cluster.background(body))
    val tooSlow = new UserError(s"it was still being planned after $MostMinutes minutes: split it")
    val deadline = Timer.schedule(
      (() => result.tryFailure(tooSlow)): Runnable,
      MostMinutes,
      java.util.concurrent.TimeUnit.MINUTES
    )
    result.future.andThen(_ => deadline.cancel(false))
  }
}

private object Quarantine {

  /** The first may be any job's doing, or none's. The next two were with this job alone. */
  private val MostDeaths = 3

  private val MostMinutes = 10L
  private val Timer = java.util.concurrent.Executors.newSingleThreadScheduledExecutor()

  /** A new submission gets a new chance: the driver may have more memory by then. */
  private def keyOf(job: JobRecord) = s"${job.night} ${job.job.name}"

  private def deadly = new UserError(
    s"$MostDeaths drivers ended while they planned it, most likely out of memory. " +
      "Look for a huge constant in it, or give drivers a larger -Xmx in CARPOOL_DRIVER_OPTS"
  )
}
