package carpool.spark.driver

import java.util.concurrent.TimeUnit

import scala.concurrent.{Await, Future, Promise}
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.Using

import carpool.planner.Prices
import carpool.pool.Variable
import carpool.shuffle.tasks.SamplingRun
import carpool.spark.plan.{Exercises, Stage}
import carpool.spark.task.ScrapWriter
import org.slf4j.LoggerFactory

/**
 * Runs the [[Exercises]] on an idle pod, so that its first night finds classes loaded and common
 * code compiled. It keeps no output and records no job. See journal/jvm-and-warm-up.md.
 */
private final class WarmUp(cluster: NightContext, runs: StageRuns) {
  import WarmUp._
  import cluster.onLoop

  private val journal = cluster.pool.journal
  private val salt = s"warm-up ${cluster.attempt.epoch}"
  private val tactics =
    Tactics(
      Int.MaxValue,
      Int.MaxValue,
      seatsBySize = false,
      1,
      new Prices(1, cluster.cores),
      Seq("warm-up")
    )

  /** A shared executor is warmed once, however many nodes it stands for. */
  private val cores =
    if (cluster.home.isEmpty) cluster.cores.min(MaxSharedCores) else cluster.cores

  private val ended = Promise[String]()
  private var claims = List.empty[Seq[Stage]]

  /** Not on the loop. Blocks until it is done, fails, runs out of time or a job is submitted. */
  def run(): Unit = if (isIdle) {
    val start = System.nanoTime()
    Using.resource(journal.watch(() => if (!isIdle) ended.trySuccess("jobs are waiting"))) { _ =>
      cluster.loop.schedule(MostMillis, () => ended.trySuccess("its time is up"))
      Future
        .traverse((0 until Exercises.Count).toList)(exercise)
        .onComplete(result => ended.trySuccess(result.fold(e => s"it failed: $e", _ => "done")))
      val outcome = Await.result(ended.future.andThen(_ => cleanUp()), Duration.Inf)
      val millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start)
      log.info(s"The warm-up ended after $millis ms: $outcome")
    }
  }

  private def isIdle: Boolean = journal.jobs.asScala.forall(_.runState.finished)

  private def exercise(index: Int): Future[Any] = for {
    plan <- cluster.background(
      Exercises.plan(cluster.session, index, cores, RowsPerCore, salt)
    )
    last = plan.stages
    (_, inputs) <- unlessEnded {
      runs.claim(last.lineage.init, _ => tactics)
      claims ::= last.lineage.init
      runs.prepare(last)
    }
    writer = ScrapWriter(last.schema)
    work = new SparkWork[Long, Long](cluster, "warm-up", tactics.priority, inputs, writer, identity)
    _ <- unlessEnded(
      SamplingRun.run(cluster.pod, work, (0 until inputs.count).map(Int.box).asJava).asScala
    )
  } yield ()

  private def unlessEnded[T](next: => Future[T]): Future[T] =
    if (ended.isCompleted) Future.never else next

  /** What a straggler writes after this goes with the next sweep. */
  private def cleanUp(): Unit = {
    claims.foreach(stages => runs.delete(runs.release(stages, keepData = false)._2))
    cluster.pod.pardonAll()
  }
}

private object WarmUp {
  private val log = LoggerFactory.getLogger(classOf[WarmUp])
  private val RowsPerCore = 30000
  private val MaxSharedCores = 48
  private val MostMillis = 10000L

  /**
   * Not if the operator says no, nor where the nodes on the driver's machine claim more than twice
   * the processors that it has: it would run out of time with little done.
   */
  def isWanted(cluster: NightContext): Boolean = {
    val claimed = cluster.home.fold(cluster.site.cores) { home =>
      cluster.pool.spec.nodes.asScala.filter(_.host == home.host).map(_.cores).sum
    }
    Variable.CARPOOL_WARM_UP.value.orElse("") != "0" &&
    claimed <= 2 * Runtime.getRuntime.availableProcessors
  }
}
