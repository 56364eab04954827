package carpool.spark.driver

import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration
import scala.jdk.FutureConverters._

import carpool.spark.night.NightRunner
import org.slf4j.LoggerFactory

/** Decides when a driver that has just taken over a pod may start its jobs. */
private[spark] object PodStartup {
  private val log = LoggerFactory.getLogger(classOf[Driver])
  private val MaxExecutorWaitMillis = 45000L
  private val MinExecutorGraceMillis = 2000L

  /**
   * Blocks until the nodes that are up have executors, or have had their chance. While jobs wait, that
   * chance is short once most nodes are ready: a stage can do without the last few.
   */
  def await(podContext: PodContext, runner: NightRunner): Unit = {
    import podContext.onLoop
    runner.planAhead() // What an earlier driver left is planned meanwhile.
    val start = System.nanoTime()
    def waitedMillis = (System.nanoTime() - start) / 1000000
    def fromLoop[T](value: => T) = Await.result(Future(value), Duration.Inf)
    def jobsWait = fromLoop(runner.hasWaitingJobs)
    var mostReadyMillis = Option.empty[Long]
    def isWorthWaiting = {
      val live = podContext.pool.membership.live
      val expected = fromLoop(
        podContext.nodes.map(_.id).filterNot(podContext.pod.network.isExcluded)
      )
      val (ready, missing) =
        expected.filter(live.contains(_)).partition(podContext.nodesWithExecutors)
      if (ready.size > missing.size) mostReadyMillis = mostReadyMillis.orElse(Some(waitedMillis))
      val isLate = mostReadyMillis.exists(at => waitedMillis > at + MinExecutorGraceMillis.max(at))
      missing.nonEmpty && waitedMillis < MaxExecutorWaitMillis && !(isLate && jobsWait)
    }
    while (podContext.nodesWithExecutors.isEmpty || isWorthWaiting) Thread.sleep(100)
    val present = podContext.nodesWithExecutors
    val absent = podContext.nodes.filterNot(node => present(node.id)).map(_.name)
    if (absent.nonEmpty) {
      log.info(s"After $waitedMillis ms, work starts with no executor on ${absent.mkString(", ")}")
    }
    podContext.multicast.check()
    Thread.sleep(2 * PodContext.ExecutorPollMillis)
    val introduced = Future(podContext.pod.network.introduce().asScala).flatten
    while (!introduced.isCompleted && !jobsWait) Thread.sleep(20)
  }
}
