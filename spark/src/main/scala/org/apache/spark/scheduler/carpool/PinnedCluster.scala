package org.apache.spark.scheduler.carpool

import java.util.concurrent.ConcurrentHashMap

import scala.collection.mutable

import org.apache.spark.{SparkContext, TaskFailedReason}
import org.apache.spark.TaskState.TaskState
import org.apache.spark.rpc.RpcEndpointAddress
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend

/** Where a Spark job's tasks may run, by task index. Called under the scheduler's lock. */
trait Pins {

  /** Jobs with a lower number get free cores first. */
  def priority: Int
  def node(task: Int): Int

  /** How many tasks the node may run at once on an executor that it shares. */
  def cores(node: Int): Int

  /** Asked once, when the task's node has a free core. If not, the task never runs. */
  def mayLaunch(task: Int): Boolean

  /** The task was launched and will give no result. Spark does not try it again. */
  def lost(task: Int, reason: String): Unit
}

/**
 * A Spark cluster without a master: each node's daemon starts an executor, which registers with
 * the driver by itself. Tasks run on the node that they are pinned to, once, or not at all.
 */
object PinnedCluster {
  val Master = "carpool"

  private val MostNodes = 10000
  private val AllNodes = MostNodes - 1
  private val PinsProperty = "carpool.pins"
  private val pending = new ConcurrentHashMap[String, Pins]

  /** Spark wants an int, and a new one for each launch. Its last four digits are the node. */
  def executorId(node: Option[Int]): String = {
    val launch = java.util.concurrent.ThreadLocalRandom.current().nextInt(Int.MaxValue / MostNodes)
    (launch * MostNodes + node.getOrElse(AllNodes)).toString
  }

  /** None for a crew's executor, which serves all of its driver's nodes. */
  private[carpool] def nodeOf(executorId: String): Option[Int] =
    Some(executorId.toInt % MostNodes).filter(_ != AllNodes)

  def driverUrl(sc: SparkContext): String =
    RpcEndpointAddress(sc.env.rpcEnv.address, CoarseGrainedSchedulerBackend.ENDPOINT_NAME).toString

  def hasExecutor(sc: SparkContext): Int => Boolean = {
    val served = sc.getExecutorIds().map(nodeOf).toSet
    node => served(None) || served(Some(node))
  }

  /** Pins the next job that this thread submits, until the returned function is called. */
  def pin(sc: SparkContext, key: String, pins: Pins): () => Unit = {
    pending.put(key, pins)
    sc.setLocalProperty(PinsProperty, key)
    () => pending.remove(key)
  }

  private[carpool] def pinsOf(tasks: TaskSet): Option[Pins] =
    Option(tasks.properties.getProperty(PinsProperty)).flatMap(key => Option(pending.get(key)))
}

/** Found by Spark's service loader. */
class PinnedClusterManager extends ExternalClusterManager {
  override def canCreate(master: String): Boolean = master == PinnedCluster.Master

  override def createTaskScheduler(sc: SparkContext, master: String): TaskScheduler =
    new TaskSchedulerImpl(sc) {
      private val running = mutable.Map.empty[Int, Int].withDefaultValue(0)

      override def createTaskSetManager(tasks: TaskSet, maxFailures: Int): TaskSetManager =
        PinnedCluster
          .pinsOf(tasks)
          .fold(super.createTaskSetManager(tasks, maxFailures))(
            new PinnedTasks(this, tasks, _, running)
          )
    }

  override def createSchedulerBackend(
      sc: SparkContext,
      master: String,
      scheduler: TaskScheduler
  ): SchedulerBackend =
    new PinnedBackend(scheduler.asInstanceOf[TaskSchedulerImpl], sc.env.rpcEnv)

  override def initialize(scheduler: TaskScheduler, backend: SchedulerBackend): Unit = {
    val tasks = scheduler.asInstanceOf[TaskSchedulerImpl]
    UncoordinatedCommits.install(tasks.sc.env)
    tasks.initialize(backend)
  }
}

/** `running` counts each node's tasks, of all jobs. */
private class PinnedTasks(
    scheduler: TaskSchedulerImpl,
    all: TaskSet,
    pins: Pins,
    running: mutable.Map[Int, Int]
) extends TaskSetManager(scheduler, all, Int.MaxValue) {
  priority = pins.priority

  private val queues = tasks.indices.groupBy(pins.node).map { case (node, indices) =>
    node -> indices.to(mutable.Queue)
  }

  override def resourceOffer(
      executorId: String,
      host: String,
      locality: TaskLocality.TaskLocality,
      cpus: Int,
      resources: Map[String, Map[String, Long]]
  ): (Option[TaskDescription], Boolean, Int) = {
    val nodes = if (isZombie) Nil else PinnedCluster.nodeOf(executorId).fold(leastBusy)(Seq(_))
    val next = nodes.iterator
      .flatMap(queues.get)
      .flatMap(_.dropWhileInPlace(index => !pins.mayLaunch(index)).removeHeadOption())
      .nextOption()
    val now = System.currentTimeMillis()
    val launch = next.map { index =>
      val here = TaskLocality.PROCESS_LOCAL
      prepareLaunchingTask(executorId, host, index, here, false, cpus, resources, now)
    }
    (launch, false, next.getOrElse(-1))
  }

  /** So a node whose daemon is stuck holds no more of a shared executor than its own cores. */
  private def leastBusy: Seq[Int] = queues.keys
    .filter(node => queues(node).nonEmpty && running(node) < pins.cores(node))
    .toSeq
    .sortBy(node => running(node).toDouble / pins.cores(node))

  override def addRunningTask(id: Long): Unit = counting(id)(super.addRunningTask(id))

  override def removeRunningTask(id: Long): Unit = counting(id)(super.removeRunningTask(id))

  private def counting(id: Long)(change: => Unit): Unit = {
    val before = runningTasks
    change
    running(pins.node(taskInfos(id).index)) += runningTasks - before
  }

  override def handleFailedTask(id: Long, state: TaskState, reason: TaskFailedReason): Unit = {
    pins.lost(taskInfos(id).index, reason.toErrorString.linesIterator.next())
    super.handleFailedTask(id, state, reason)
  }
}
