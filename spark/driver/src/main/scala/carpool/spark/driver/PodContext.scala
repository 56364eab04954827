package carpool.spark.driver

import java.io.IOException
import java.nio.file.Path

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.metadata.Pool
import carpool.metadata.client.FencedException
import carpool.metadata.common.UnavailableException
import carpool.metadata.journal.Attempt
import carpool.metadata.queues.{Queues, Wait}
import carpool.metadata.spec.{NodeSpec, PoolSpec, SharedExecutor, SparkSite}
import carpool.node.client.MulticastCheck
import carpool.node.process.{ExitStatus, FenceCommand, Jvm}
import carpool.node.store.StoreClient
import carpool.shuffle.health.{LinkGauge, LinkRate, Loop, NodeTracker}
import carpool.spark.common.Failures
import carpool.spark.night.{CrashLoopGuard, NightContext}
import carpool.spark.stage.context.{StageFiles, StageJournal, TaskLauncher}
import org.apache.spark.scheduler.carpool.{CoreSharing, PinnedCluster}
import org.apache.spark.internal.Logging
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.sql.SparkSession

/** Connects one pod's jobs and stages to the real Spark, ZooKeeper and nodes. */
final class PodContext(val driver: Driver, val podId: Int, val attempt: Attempt)
    extends NightContext {
  override val pool: Pool = driver.pool
  override val session: SparkSession = driver.session
  override val store: StoreClient = driver.store
  val multicast: MulticastCheck = driver.multicast

  private var followed = pool.spec
  @volatile private var members = followed.nodesOf(podId).asScala.toSeq

  override def nodes: Seq[NodeSpec] = members

  override val loop: Loop = Loop.onThread(s"pod-$podId")
  override val pod: NodeTracker = new NodeTracker(
    nodes.map(seen).asJava,
    Neighbours.of(followed, podId).map(seen).asJava,
    attempt.epoch,
    loop,
    driver.calls,
    new java.security.SecureRandom
  )

  override implicit val onLoop: ExecutionContext =
    ExecutionContext.fromExecutor(loop, PodContext.abandon)

  override val tasks: TaskLauncher =
    new SparkTaskLauncher(session.sparkContext, driver.executorSets, () => nodesWithExecutors)
  override val stageJournal: StageJournal = new FencedStageJournal(attempt, podId)
  override val files: StageFiles = new PoolStageFiles(pool.holdings, store)

  private val link = new LinkRate(
    followed.linkBytesPerSecond,
    () => loop.nowMillis,
    LinkGauge.measure(pod, _),
    rate => {
      if (!sharesTheLink) pod.setLink(rate)
      background(pool.journal.noteLink(rate))
    }
  )
  private var sharesTheLink = false
  loop.execute(() => followLink())

  private val pairs = new MirroredPairs(pool, podId, pod)
  override private[spark] val crashLoopGuard = new CrashLoopGuard(this)

  override def poolDir: Path = driver.poolDir
  override def site: SparkSite = driver.site
  override def home: Option[NodeSpec] = driver.home
  override private[spark] def turns = driver.turns
  override private[spark] def programPlaces = driver.programPlaces
  override private[spark] def programProcesses = driver.programProcesses

  override private[spark] def endExecutorsOf(run: Long, awaited: Set[String]) =
    driver.executorSets.end(run, awaited)
  override private[spark] def stateOf(need: ExecutorNeed) = driver.executorSets.stateOf(need)
  override private[spark] def waitsForExecutors(run: Long) = driver.executorSets.isWaiting(run)
  override def background[T](body: => T): Future[T] = driver.background(body)

  override def every(millis: Long)(body: => Unit): Unit = driver.every(millis)(body)

  private val sharing = new CoreSharing(session.sparkContext)
  every(HealthMonitor.TickMillis)(sharing.preempt())

  override def shareCores(queues: Queues): Unit = sharing.configure(
    queues,
    driver.site match {
      case crew: SharedExecutor => crew.cores
      case _ => cores
    }
  )

  override def coreWaits: Map[String, Wait] = sharing.waits

  override def refreshPairs(): Unit = pairs.refresh()

  override def hasMulticast: Boolean = multicast.works

  override def linkBytesPerSecond(bytesToRead: Long): Future[Double] =
    link.bytesPerSecond(bytesToRead).asScala.map(_.doubleValue)

  override def useLink(share: Option[Double], bytesToRead: Long): Future[Double] = {
    sharesTheLink = share.nonEmpty
    share.fold(linkBytesPerSecond(bytesToRead))(Future.successful).map { rate =>
      pod.setLink(rate)
      rate
    }
  }

  /** What a pod achieves while others send too says nothing of the whole link. */
  private def followLink(): Unit = {
    loop.schedule(LinkRate.OBSERVE_MILLIS, () => followLink())
    if (!sharesTheLink) link.observe(pod.network.sentBytesPerSecond, pod.network.hasOverdueTransfer)
  }

  override def endIfItsDiskMayExplain(failure: Throwable): Unit =
    driver.endIfItsDiskMayExplain(failure)

  override def nodesWithExecutors: Set[Int] = {
    val hasExecutor = PinnedCluster.hasExecutor(session.sparkContext)
    nodes.map(_.id).filter(hasExecutor).toSet
  }

  private def seen(node: NodeSpec) =
    new NodeTracker.Node(node.member, node.name, followed.failureDomain(node.id))

  /** The nodes that are about to be restarted. Only the loop uses it. */
  private var cordoned = java.util.Set.of[Integer]()

  private def follow(spec: PoolSpec): Unit = {
    // Nodes that change their racks change their partners too. No job is running then.
    if (followed.nodes.asScala.exists(old => spec.node(old.id).rack != old.rack)) {
      PodContext.abandon(new UnavailableException("the pool's racks have changed", null))
    }
    followed = spec
    val now = spec.nodesOf(podId).asScala.toSeq
    now.foreach(node => pod.admit(seen(node)))
    Neighbours.of(spec, podId).foreach(node => pod.befriend(seen(node)))
    pod.membership.membersAndNeighbours.forEach { node =>
      if (spec.has(node))
        pod.membership.setDraining(node, !spec.takesWork(node) || cordoned.contains(node))
      else pod.retire(node)
    }
    pod.membership.setFailureDomains(spec.failureDomain(_), spec.changes.awaited)
    members = now
    noteHeaps()
  }

  private def noteHeaps(): Unit = {
    val url = PinnedCluster.driverUrl(session.sparkContext)
    val crew = driver.site match {
      case crew: SharedExecutor => Some(crew)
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
  loop.execute(() => pod.network.setHasQuorumWhen(() => pool.membership.hasQuorum))
  FenceCommand.ofThisPool.ifPresent { command =>
    def switchOff(node: Int) = background[Void] {
      command.switchOff(pool.spec.node(node))
      null
    }
    loop.execute(() => pod.fencing.use(switchOff(_).asJava.toCompletableFuture))
  }
  pool.specStore.follow(spec => loop.execute(() => follow(spec)))
  pool.membership.watchCordoned { () =>
    val latest = pool.membership.cordoned
    loop.execute { () =>
      cordoned = latest
      follow(followed)
    }
  }
  loop.execute(() =>
    driver.home.fold(pod.shareAnExecutor(driver.exclusiveTurns))(node => pod.setHome(node.id))
  )
  if (driver.home.exists(!_.isOnLoopback)) loop.execute(() => pod.keepHomeOffTheLink())

  every(PodContext.ExecutorPollMillis)(loop.execute(() => pod.setMulticast(multicast.works)))

  every(PodContext.ExecutorPollMillis) {
    val present = nodesWithExecutors
    loop.execute(() => nodes.foreach(node => pod.executors.setPresent(node.id, present(node.id))))
  }
}

object PodContext extends Logging {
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
