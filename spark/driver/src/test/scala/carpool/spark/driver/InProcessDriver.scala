package carpool.spark.driver

import java.nio.file.Path
import java.util.concurrent.ConcurrentLinkedQueue

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.Pool
import carpool.metadata.journal.Attempt
import carpool.metadata.spec.{NodeSpec, SparkSite}
import carpool.node.store.StoreClient
import carpool.shuffle.health.{Loop, NodeTracker}
import carpool.spark.host.{ProgramDaemons, ProgramPlaces, ProgramProcesses}
import carpool.spark.night.{
  CrashLoopGuard,
  CrashSuspectQueue,
  Leader,
  NightContext,
  NightRunner,
  OutputWatch
}
import carpool.spark.stage.context.{StageFiles, StageJournal, TaskLauncher}
import org.apache.spark.sql.SparkSession

/**
 * A driver for the first pod of a pool whose nodes run in this JVM. Unlike a real one it can be closed,
 * and it collects the errors for which a real one would end its process.
 */
private[spark] final class InProcessDriver(
    override val poolDir: Path,
    override val session: SparkSession,
    override val tasks: TaskLauncher,
    runtime: DriverRuntime
) extends NightContext
    with AutoCloseable {
  @volatile private var isClosed = false

  val fatalErrors = new ConcurrentLinkedQueue[Throwable]

  override val podId = 0
  override val pool: Pool = Pool.connect(poolDir)
  override val attempt: Attempt = pool.journal.takeOver(podId)
  override val nodes: Seq[NodeSpec] = pool.spec.nodesOf(podId).asScala.toSeq
  override val home: Option[NodeSpec] = nodes.headOption
  override val site: SparkSite = nodes.head

  override val loop: Loop = new Loop {
    override def nowMillis(): Long = runtime.loop.nowMillis
    override def execute(action: Runnable): Unit = schedule(0, action)
    override def schedule(delayMillis: Long, action: Runnable): Unit =
      runtime.loop.schedule(delayMillis, () => guarded(action.run()))
  }

  override implicit val onLoop: ExecutionContext =
    ExecutionContext.fromExecutor(loop, fatalErrors.add(_))

  private val calls = pool.newCalls(null)

  override val pod: NodeTracker = new NodeTracker(
    nodes.map(node => new NodeTracker.Node(node.member, node.name, node.host)).asJava,
    attempt.epoch,
    loop,
    runtime.toWorkers(calls),
    runtime.random
  )

  override val store = new StoreClient(runtime.toStores(calls))
  override val stageJournal: StageJournal = new FencedStageJournal(attempt, podId)
  override val files: StageFiles = new PoolStageFiles(pool.holdings, store)
  override private[spark] val turns = new CrashSuspectQueue
  override private[spark] val crashLoopGuard = new CrashLoopGuard(this)
  override private[spark] val programPlaces = new ProgramPlaces(pool, home, sys.error)
  override private[spark] lazy val programProcesses = new ProgramProcesses(
    new ProgramDaemons(pool, site, attempt.epoch, calls)
  )

  ask(nodes.foreach(node => pod.executors.setPresent(node.id, true)))
  runtime.await(ask(pod.availableMembers.size) == nodes.size)

  /** Runs the pod's unfinished jobs, and those that are submitted later. */
  def serve(outputLimits: OutputWatch.Limits = OutputWatch.Limits()): Unit = {
    pool.membership.drive(podId, attempt.epoch)
    new Leader(this, Set(podId), outputLimits).serve()
    runtime.awaitWatches(2) // By one of them the leader learns that it leads.
    new NightRunner(this).serve()
  }

  /** Evaluates `value` on the loop. */
  def ask[T](value: => T): T = runtime.resultOf(Future(value))

  override def background[T](body: => T): Future[T] =
    Future(body)(ExecutionContext.fromExecutor(runtime))

  override def every(millis: Long)(body: => Unit): Unit =
    runtime.every(millis, () => guarded(body))

  override def nodesWithExecutors: Set[Int] = nodes.map(_.id).toSet
  override def refreshPairs(): Unit = ()
  override def hasMulticast: Boolean = runtime.hasMulticast
  override def linkBytesPerSecond(bytesToRead: Long): Future[Double] = Future.successful(1e8)
  override def useLink(share: Option[Double], bytesToRead: Long): Future[Double] = {
    pod.setLink(share.getOrElse(1e8))
    Future.successful(pod.transferLimiter.linkBytesPerSecond)
  }
  override def endIfItsDiskMayExplain(failure: Throwable): Unit = ()

  private def guarded(body: => Unit): Unit =
    if (!isClosed) Try(body).failed.filter(_ => !isClosed).foreach(fatalErrors.add)

  /** Stops without tidying up, as a driver that is killed does. */
  override def close(): Unit = if (!isClosed) {
    isClosed = true
    runtime.close()
    calls.close()
    pool.close()
  }
}
