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
  private val PinsProperty = "carpool.pins"
  private val pending = new ConcurrentHashMap[String, Pins]

  /** Spark wants an int, and a new one for each launch. Its last four digits are the node. */
  def executorId(node: Int): String = {
    val launch = java.util.concurrent.ThreadLocalRandom.current().nextInt(Int.MaxValue / MostNodes)
    (launch * MostNodes + node).toString
  }

  private[carpool] def nodeOf(executorId: String): Int = executorId.toInt % MostNodes

  def driverUrl(sc: SparkContext): String =
    RpcEndpointAddress(sc.env.rpcEnv.address, CoarseGrainedSchedulerBackend.ENDPOINT_NAME).toString

  def nodesWithExecutors(sc: SparkContext): Set[Int] = sc.getExecutorIds().map(nodeOf).toSet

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
      override def createTaskSetManager(tasks: TaskSet, maxFailures: Int): TaskSetManager =
        PinnedCluster
          .pinsOf(tasks)
          .fold(super.createTaskSetManager(tasks, maxFailures))(new PinnedTasks(this, tasks, _))
    }

  override def createSchedulerBackend(
      sc: SparkContext,
      master: String,
      scheduler: TaskScheduler
  ): SchedulerBackend =
    new CoarseGrainedSchedulerBackend(scheduler.asInstanceOf[TaskSchedulerImpl], sc.env.rpcEnv) {
      // Executors authenticate under this name before they have met the driver.
      override def applicationId(): String = PinnedCluster.Master
    }

  override def initialize(scheduler: TaskScheduler, backend: SchedulerBackend): Unit =
    scheduler.asInstanceOf[TaskSchedulerImpl].initialize(backend)
}

private class PinnedTasks(scheduler: TaskSchedulerImpl, all: TaskSet, pins: Pins)
    extends TaskSetManager(scheduler, all, Int.MaxValue) {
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
    val queue = queues.get(PinnedCluster.nodeOf(executorId)).filter(_ => !isZombie)
    val next = queue.flatMap { waiting =>
      waiting.dropWhileInPlace(index => !pins.mayLaunch(index)).removeHeadOption()
    }
    val now = System.currentTimeMillis()
    val launch = next.map { index =>
      val here = TaskLocality.PROCESS_LOCAL
      prepareLaunchingTask(executorId, host, index, here, false, cpus, resources, now)
    }
    (launch, false, next.getOrElse(-1))
  }

  override def handleFailedTask(id: Long, state: TaskState, reason: TaskFailedReason): Unit = {
    pins.lost(taskInfos(id).index, reason.toErrorString.linesIterator.next())
    super.handleFailedTask(id, state, reason)
  }
}
