package carpool.spark.driver

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.spark.scheduler.carpool.{LeaseGrants, NodeExecutor}
import org.slf4j.LoggerFactory

import carpool.metadata.membership.HealthReport.Ailment

/**
 * Pings a pod's executors, whose connections can be stuck while their daemons answer. Spark would
 * notice after two minutes. Used on the pod's loop.
 *
 * After a partition, TCP waits about as long again before it resends, whereas daemons reconnect at
 * once. Spark cannot reconnect, so an executor that stays silent when its node is back is replaced.
 * That waits for the end of its lease, since its tasks are then run again at once.
 *
 * A ping waits behind the driver's other messages, so an executor is judged against the others.
 * It is not judged while its daemon's answers are late too, since both wait in the same queue.
 */
private final class ExecutorMonitor(podContext: PodContext) {
  import ExecutorMonitor._
  import podContext.{onLoop, pod}

  /** Time is counted in ticks, so that a stall of the driver is not held against executors. */
  private final class Watched(val executor: NodeExecutor) {
    var isPinging = false
    var restedTicks = 0
    var silentTicks = 0
    var outages: Int = pod.network.outages(executor.node)
    var ticksSinceReturn = 0
    var isDropped = false
    var answerTicks = 0
    var isSilent = false

    def hadOutage: Boolean = pod.network.outages(executor.node) != outages
    def delayMillis: Long = silentTicks.max(answerTicks) * HealthMonitor.TickMillis
  }

  private val leases = LeaseGrants.ofThisDriver
  private val watched = mutable.Map.empty[String, Watched]

  /** The nodes whose executors were dropped, until they have new ones. */
  private val replacing = mutable.Set.empty[Int]

  /** The nodes whose executors were silent at the last tick. */
  private var silent = Set.empty[Int]

  /** Call every [[HealthMonitor.TickMillis]], with the executors that are registered. */
  def tick(registered: Seq[NodeExecutor]): Unit = {
    val nodes = podContext.nodes.map(_.id).toSet
    nodes.foreach(node => leases.setReachable(node, pod.isReachable(node) || pod.isOnlySlow(node)))
    val ours = registered.filter(executor => nodes(executor.node))
    val ids = ours.map(_.id).toSet
    watched.filterInPlace((id, _) => ids(id))
    for (executor <- ours if !watched.contains(executor.id)) {
      if (executor.isResident) {
        // A node has one at a time, so an earlier one has ended without our hearing of it.
        for (its <- watched.values if its.executor.isResident && its.executor.node == executor.node)
          drop(its, "it was replaced")
        replacing -= executor.node
      }
      watched(executor.id) = new Watched(executor)
    }
    val kept = watched.values.filterNot(_.isDropped)
    val inTouch = kept.filter(its => pod.isReachable(its.executor.node) && !its.hadOutage)
    val delays = inTouch.groupMapReduce(_.executor.node)(_.delayMillis)(_ min _)
    pod.executors.recordDelays(delays.values.map(Long.box).asJavaCollection)
    kept.foreach(check)
    silent = watched.values.filter(its => its.isSilent && !its.isDropped).map(_.executor.node).toSet
    nodes.foreach(node => pod.executors.setSilent(node, ailment(node).nonEmpty))
  }

  /** The node's executor was dropped. Its daemon is to kill it, in case it does not exit by itself. */
  def expectReplacement(node: Int): Unit = replacing += node

  def ailment(node: Int): Option[Ailment] =
    if (replacing(node)) Some(Ailment.EXECUTOR_DROPPED)
    else Option.when(silent(node))(Ailment.EXECUTOR_SILENT)

  private def check(its: Watched): Unit = {
    val node = its.executor.node
    if (!its.isPinging) {
      its.restedTicks += 1
      if (its.restedTicks >= (if (pod.isIdle) IdleRestTicks else RestTicks)) ping(its)
    } else if (!pod.network.isSuspect(node)) {
      its.silentTicks += 1
      val excusedTicks = if (its.hadOutage) 0 else 2 * ticks(pod.executors.sharedDelayMillis)
      if (!its.isSilent && its.silentTicks >= SilentTicks + excusedTicks) {
        log.warn(s"The executor of ${name(node)} does not answer")
        its.isSilent = true
      }
      val hasReturned = pod.isReachable(node) && its.hadOutage
      its.ticksSinceReturn = if (hasReturned) its.ticksSinceReturn + 1 else 0
      if (its.isSilent && its.ticksSinceReturn >= ReturnTicks && !leases.isGranted(node)) {
        drop(its, "it stayed silent when its node was back")
        if (its.executor.isResident) replacing += node
      }
    }
  }

  private def ping(its: Watched): Unit = {
    its.isPinging = true
    its.restedTicks = 0
    its.executor.ping().onComplete { _ =>
      its.isPinging = false
      its.isSilent = false
      its.answerTicks = if (its.hadOutage) 0 else its.silentTicks
      its.silentTicks = 0
      its.ticksSinceReturn = 0
      its.outages = pod.network.outages(its.executor.node)
    }
  }

  private def drop(its: Watched, reason: String): Unit = if (!its.isDropped) {
    log.warn(s"An executor of ${name(its.executor.node)} is dropped: $reason")
    its.isDropped = true
    its.executor.drop(reason)
  }

  private def name(node: Int) = podContext.nodes.find(_.id == node).fold(s"node $node")(_.name)
}

private object ExecutorMonitor {
  private val log = LoggerFactory.getLogger(classOf[ExecutorMonitor])

  private def ticks(millis: Long) = (millis / HealthMonitor.TickMillis).toInt
  private val RestTicks = ticks(1000)
  private val IdleRestTicks = ticks(5000)
  private val SilentTicks = ticks(4000)
  private val ReturnTicks = ticks(2000)
}
