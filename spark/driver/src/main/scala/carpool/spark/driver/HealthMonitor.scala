package carpool.spark.driver

import java.util.concurrent.TimeoutException

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import org.apache.spark.scheduler.carpool.{KilledTask, NodeExecutor, PinnedCluster}

import carpool.metadata.membership.HealthReport
import carpool.metadata.membership.HealthReport.Ailment
import carpool.shuffle.health.{HandoverPolicy, NodeTracker}
import org.slf4j.LoggerFactory

/**
 * Publishes which of a pod's live nodes the driver cannot use, for `carpool status`, the daemons and
 * the next driver. It ends the driver if the fault lies with the driver's own node.
 */
final class HealthMonitor(podContext: PodContext) {
  import HealthMonitor._
  import podContext.{onLoop, pod}

  private val membership = podContext.pool.membership
  private val home = podContext.driver.home.map(_.id)
  private val inherited = membership.health(podContext.podId)
  private val executors = new ExecutorMonitor(podContext)
  private val reaper = new TaskReaper(podContext, executors)
  private val policy = new HandoverPolicy(pod, inherited.handovers)
  private var published =
    new HealthReport(podContext.attempt.epoch, java.util.Map.of(), inherited.handovers)
  private var publishing: Future[Unit] = Future.unit
  private var schedulerEcho: Future[Any] = Future.unit
  private var isSchedulerBehind = false
  private var isEnding = false

  /** Stale while ZooKeeper is out of reach, which is then no reason to stay. */
  @volatile private var live = membership.live

  private var isReadingLive = false

  /** Not on the loop. */
  def start(): Unit = {
    podContext.loop.execute { () =>
      // Finding out again what is already known would hold up a night that is under way.
      for (node <- podContext.nodes.map(_.id) if !home.contains(node)) {
        if (!live.contains(node)) pod.network.assumeDown(node)
        else if (inherited.ailments.get(node) == Ailment.SLOW) pod.network.assumeSlow(node)
        else if (inherited.ailments.get(node) == Ailment.CUT_OFF) pod.network.assumeCutOff(node)
      }
    }
    podContext.loop.execute(() => watchScheduler())
    val stalls = new StallLogger(podContext.loop, MaxStallMillis, log.warn(_))
    podContext.every(TickMillis) {
      stalls.check()
      val registered = NodeExecutor.all(podContext.session.sparkContext)
      val killed = KilledTask.all(podContext.session.sparkContext)
      // Waits, so that ticks do not pile up behind a busy loop.
      Await.result(Future(tick(registered, killed)), Duration.Inf)
    }
  }

  /** While Spark's scheduler is behind, tasks neither start nor end, and no node is to blame. */
  private def watchScheduler(): Unit = {
    podContext.loop.schedule(TickMillis, () => watchScheduler())
    isSchedulerBehind = !schedulerEcho.isCompleted
    pod.clock.setHeld(isSchedulerBehind)
    if (!isSchedulerBehind) schedulerEcho = PinnedCluster.catchUp(podContext.session.sparkContext)
  }

  private def tick(registered: Seq[NodeExecutor], killed: Seq[KilledTask]): Unit = if (!isEnding) {
    executors.tick(registered)
    if (!isSchedulerBehind) reaper.tick(killed)
    if (podContext.nodes.exists(node => ailment(node.id).nonEmpty)) readLive()
    val reason = home.flatMap(_ => policy.check(live).toScala)
    val ailments = for {
      node <- podContext.nodes.map(_.id) if live.contains(node)
      its <- ailment(node).orElse(reason.filter(_ => home.contains(node)).map(_ => Ailment.CUT_OFF))
    } yield Int.box(node) -> its
    val report = new HealthReport(podContext.attempt.epoch, ailments.toMap.asJava, policy.handovers)
    if (report != published && (publishing.isCompleted || reason.nonEmpty)) {
      published = report
      publishing = publishing.transformWith(_ =>
        podContext.background(podContext.attempt.publishHealth(report))
      )
    }
    reason.foreach(end(_, publishing))
  }

  /** Read only while some node ails: a watch would tell every driver of every node in the pool. */
  private def readLive(): Unit = if (!isReadingLive) {
    isReadingLive = true
    podContext.background { live = membership.live }.onComplete { _ =>
      podContext.loop.schedule(TickMillis, () => isReadingLive = false)
    }
  }

  private def ailment(node: Int): Option[Ailment] =
    networkAilment(pod, node).orElse(executors.ailment(node))

  private def end(reason: String, reported: Future[Unit]): Unit = {
    isEnding = true
    podContext.background {
      try Await.ready(reported, 2.seconds)
      catch { case _: TimeoutException => }
      podContext.driver.giveUpSeat(reason)
    }
  }
}

private object HealthMonitor {
  private val log = LoggerFactory.getLogger(classOf[HealthMonitor])

  val TickMillis = 500L
  private val MaxStallMillis = 1000L

  /** The pod also takes a node for slow if it is cut off in the middle of a speed test. */
  def networkAilment(pod: NodeTracker, node: Int): Option[Ailment] =
    if (pod.network.isSlowButAnswers(node)) Some(Ailment.SLOW)
    else Option.when(pod.network.isExcluded(node))(Ailment.UNREACHABLE)
}
