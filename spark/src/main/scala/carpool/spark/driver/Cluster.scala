package carpool.spark.driver

import java.io.IOException

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._

import carpool.node.{ExitStatus, Jvm, MulticastCheck, StoreClient}
import carpool.pool._
import carpool.shuffle.health.{Loop, Pod}
import carpool.spark.Failures
import carpool.spark.scheduler.MirroredPairs
import org.apache.spark.scheduler.carpool.PinnedCluster
import org.apache.spark.internal.Logging
import org.apache.spark.sql.SparkSession

/**
 * What a driver has to work with in one pod. This package keeps its state on the pod's loop: methods
 * are called there unless they say not, and whatever blocks goes to the [[background]].
 */
final class Cluster(val driver: Driver, val podId: Int, val attempt: Attempt) {
  val pool: Pool = driver.pool
  val session: SparkSession = driver.session
  val store: StoreClient = driver.store
  val multicast: MulticastCheck = driver.multicast

  private var followed = pool.spec
  @volatile private var members = followed.nodesOf(podId).asScala.toSeq

  /** From any thread. They change as nodes are added and retired. */
  def nodes: Seq[NodeSpec] = members
  def cores: Int = nodes.map(_.cores).sum

  val loop: Loop = Loop.onThread(s"pod-$podId")
  val pod = new Pod(
    nodes.map(seen).asJava,
    Neighbours.of(followed, podId).map(seen).asJava,
    attempt.epoch,
    loop,
    driver.calls,
    new java.security.SecureRandom
  )

  implicit val onLoop: ExecutionContext = ExecutionContext.fromExecutor(loop, Cluster.abandon)

  val link = new LinkRate(this)
  private[driver] val pairs = new MirroredPairs(pool, podId, pod)
  private[driver] val quarantine = new Quarantine(this)

  def background[T](body: => T): Future[T] = driver.background(body)

  def every(millis: Long)(body: => Unit): Unit = driver.every(millis)(body)

  /** From any thread. */
  def nodesWithExecutors: Set[Int] = {
    val hasExecutor = PinnedCluster.hasExecutor(session.sparkContext)
    nodes.map(_.id).filter(hasExecutor).toSet
  }

  private def seen(node: NodeSpec) =
    new Pod.Node(node.member, node.name, followed.failureDomain(node.id))

  private def follow(spec: PoolSpec): Unit = {
    // Nodes that change their racks change their partners too. No job is running then.
    if (followed.nodes.asScala.exists(old => spec.node(old.id).rack != old.rack)) {
      Cluster.abandon(new UnavailableException("the pool's racks have changed", null))
    }
    followed = spec
    val now = spec.nodesOf(podId).asScala.toSeq
    now.foreach(node => pod.admit(seen(node)))
    Neighbours.of(spec, podId).foreach(node => pod.befriend(seen(node)))
    pod.membersAndNeighbours.forEach { node =>
      if (spec.has(node)) pod.setDraining(node, !spec.takesWork(node)) else pod.retire(node)
    }
    pod.setFailureDomains(spec.failureDomain(_), spec.changes.awaited)
    members = now
    noteHeaps()
  }

  private def noteHeaps(): Unit = {
    val url = PinnedCluster.driverUrl(session.sparkContext)
    val crew = driver.site match {
      case crew: Crew => Some(crew)
      case _ => None
    }
    for (node <- nodes) {
      pod.heaps.setBytes(node.id, crew.fold(Jvm.executorHeapBytes(node, url))(_.executorHeapBytes))
    }
    val largest = nodes.map(_.memoryBytes).maxOption.getOrElse(0L)
    pod.heaps.setLargerElsewhere(
      crew.isEmpty && followed.nodes.asScala.exists(_.memoryBytes > largest)
    )
  }

  loop.execute(() => noteHeaps())
  pool.lineup.follow(spec => loop.execute(() => follow(spec)))
  loop.execute(() => driver.home.fold(pod.shareAnExecutor())(node => pod.setHome(node.id)))

  every(Cluster.ExecutorPollMillis)(loop.execute(() => pod.setMulticast(multicast.works)))

  every(Cluster.ExecutorPollMillis) {
    val present = nodesWithExecutors
    loop.execute(() => nodes.foreach(node => pod.setHasExecutor(node.id, present(node.id))))
  }
}

object Cluster extends Logging {
  val ExecutorPollMillis = 100L

  def abandon(failure: Throwable): Nothing = {
    logError("This driver is ending, and another will carry on", failure)
    val isBlameless = Failures.causes(failure).exists {
      case _: FencedException | _: UnavailableException | _: IOException => true
      case _ => false
    }
    Runtime.getRuntime.halt(if (isBlameless) ExitStatus.BLAMELESS else 1)
    throw failure
  }
}
