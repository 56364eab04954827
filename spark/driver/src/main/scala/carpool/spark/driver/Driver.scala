package carpool.spark.driver

import java.io.IOException
import java.net.InetAddress
import java.nio.file.Path
import java.util.concurrent.{Executors, TimeUnit}

import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration.Duration

import carpool.link.Calls
import carpool.metadata.Pool
import carpool.metadata.client.FencedException
import carpool.metadata.common.{UnavailableException, Variable}
import carpool.metadata.journal.Attempt
import carpool.metadata.membership.DriverAddress
import carpool.metadata.spec.{NodeSpec, SparkSite}
import carpool.node.client.MulticastCheck
import carpool.node.process.ExitStatus
import carpool.node.store.StoreClient
import carpool.shuffle.health.ExclusiveTurns
import carpool.spark.common.Failures
import carpool.spark.executors.ExecutorSets
import carpool.spark.host.{ProgramDaemons, ProgramPlaces, ProgramProcesses}
import carpool.spark.night.{CrashSuspectQueue, Leader, NightRunner, WarmUp}
import carpool.spark.stage.KeptStage
import org.apache.spark.carpool.BlockFolders
import org.apache.spark.internal.Logging
import org.apache.spark.scheduler.carpool.{PinnedCluster, StartingDriver}
import org.apache.spark.sql.SparkSession

/** One Spark driver, and what its pods have in common. Only a crew's has more than one pod. */
final class Driver(
    val poolDir: Path,
    val pool: Pool,
    val site: SparkSite,
    epoch: Long,
    val session: SparkSession,
    val calls: Calls,
    private[spark] val executorSets: ExecutorSets
) extends Logging {
  private val address = InetAddress.getByName(site.address)
  private val threads = ExecutionContext.fromExecutor(Executors.newCachedThreadPool())
  private val blockFolders = new BlockFolders(session.sparkContext)

  private[spark] val turns = new CrashSuspectQueue
  private[spark] val exclusiveTurns = new ExclusiveTurns
  val store = new StoreClient(calls)

  /** The node that it runs on, unless it is a crew's. */
  val home: Option[NodeSpec] = Some(site).collect { case node: NodeSpec => node }

  private[spark] val programPlaces = new ProgramPlaces(pool, home, giveUpSeat)
  private[spark] val programProcesses = new ProgramProcesses(
    new ProgramDaemons(pool, site, epoch, calls)
  )

  val multicast: MulticastCheck = home
    .map(MulticastCheck.inPodOf(_, () => pool.spec, pool.secret))
    .getOrElse(new MulticastCheck(() => pool.spec, pool.secret, address))

  every(MulticastCheck.CHECK_MILLIS)(multicast.check())

  /** Runs the jobs of the pods that it has taken over. Never returns. */
  def serve(attempts: Seq[(Int, Attempt)]): Unit = {
    every(Driver.ScratchCheckMillis)(blockFolders.loss.foreach(endForItsDisk))
    every(ExecutorSets.TickMillis)(executorSets.tick())
    val url = PinnedCluster.driverUrl(session.sparkContext)
    val clusters = attempts.map { case (pod, attempt) => new PodContext(this, pod, attempt) }
    clusters.foreach(new HealthMonitor(_).start())
    val keepsIndexesCurrent =
      KeptStage.isOn && Variable.CARPOOL_INDEX_UPKEEP.value.orElse("") != "0"
    val runners = clusters.map(new NightRunner(_, keepsIndexesCurrent))
    new DriverStatusServer(this, clusters.zip(runners)).serve(url)
    clusters
      .lazyZip(runners)
      .map((podContext, runner) => background(PodStartup.await(podContext, runner)))
      .foreach(Await.result(_, Duration.Inf))
    if (WarmUp.isWanted(clusters.head)) programProcesses.keepASpare(pool)
    every(Driver.IdleCheckMillis)(programProcesses.closeUnused())
    runners.head.warmUp()
    runners.foreach(_.serve())
    new Leader(clusters.head, clusters.map(_.podId).toSet).serve()
    attempts.foreach { case (pod, attempt) => pool.membership.drive(pod, attempt.epoch) }
    attempts.foreach { case (_, attempt) => Driver.publish(site, attempt, ready = true) }
    Thread.currentThread().join()
  }

  /** From any thread. A driver that is deposed, or cut off from the journal, ends here. */
  def background[T](body: => T): Future[T] = Future {
    try body
    catch {
      case e @ (_: FencedException | _: UnavailableException) => PodContext.abandon(e)
      case e: StackOverflowError => throw new IllegalStateException("the query is too deep", e)
    }
  }(threads)

  /** Ends this driver, and has its daemon leave the pod to another node. A crew's has no rival. */
  def giveUpSeat(reason: String): Unit = home.foreach { node =>
    logWarning(s"This driver gives up its seat, since ${node.name} is unfit for it: $reason")
    Runtime.getRuntime.halt(ExitStatus.TRY_ELSEWHERE)
  }

  /** Ends this driver if its own disk may have caused a job's failure. Its successor resumes the job. */
  def endIfItsDiskMayExplain(failure: Throwable): Unit = {
    val isOfFiles = Failures.causes(failure).exists(_.isInstanceOf[IOException])
    blockFolders.loss.orElse(if (isOfFiles) blockFolders.refusal else None).foreach(endForItsDisk)
  }

  private def endForItsDisk(reason: String): Unit = {
    giveUpSeat(reason)
    PodContext.abandon(new IOException(reason))
  }

  /** From any thread. Runs `body` on a thread of its own, again and again. */
  def every(millis: Long)(body: => Unit): Unit = {
    val guarded: Runnable = () =>
      try body
      catch { case e: Throwable => PodContext.abandon(e) }
    Executors
      .newSingleThreadScheduledExecutor()
      .scheduleWithFixedDelay(guarded, 0, millis, TimeUnit.MILLISECONDS)
  }
}

private[spark] object Driver {
  private val IdleCheckMillis = 30000L
  private val ScratchCheckMillis = 500L

  /** Tells the pod's daemons where their driver listens, or soon will. */
  def publish(site: SparkSite, attempt: Attempt, ready: Boolean): Unit = {
    val node = site match {
      case home: NodeSpec => home.id
      case _ => DriverAddress.CREW
    }
    val url = StartingDriver.url(site.address, site.driverPort)
    attempt.publishDriver(new DriverAddress(attempt.epoch, node, url, ready))
  }
}
