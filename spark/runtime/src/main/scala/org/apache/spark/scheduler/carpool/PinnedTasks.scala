package org.apache.spark.scheduler.carpool

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.spark.{ExecutorLostFailure, TaskFailedReason}
import org.apache.spark.TaskState.TaskState
import org.apache.spark.scheduler._

/** Launches each task of a Spark job on the node that it is pinned to, at most once. */
private class PinnedTasks(scheduler: PinnedScheduler, all: TaskSet, val pins: Pins)
    extends TaskSetManager(scheduler, all, Int.MaxValue) {
  import scheduler.{runningByNode => running}

  priority = pins.priority

  /** The tasks that have not been launched, by node. No queue is empty. */
  private val queues =
    tasks.indices.groupBy(pins.node).view.mapValues(_.to(mutable.Queue)).to(mutable.Map)

  InlineBinary.putIn(tasks.toSeq)

  override def isSchedulable: Boolean = readyAmong(scheduler.offered).hasNext

  /** Those of the nodes on which a task could start now. None stands for a shared executor. */
  def readyAmong(nodes: Set[Option[Int]]): Iterator[Option[Int]] =
    if (isZombie || queues.isEmpty) Iterator.empty
    else if (nodes.size <= queues.size || nodes(None)) {
      nodes.iterator.filter(_.forall(node => queues.contains(node) && pins.isReady(node)))
    } else queues.keysIterator.filter(pins.isReady).map(Option(_)).filter(nodes)

  override def resourceOffer(
      executorId: String,
      host: String,
      locality: TaskLocality.TaskLocality,
      cpus: Int,
      resources: Map[String, Map[String, Long]]
  ): (Option[TaskDescription], Boolean, Int) = {
    val next =
      if (isZombie || !scheduler.serves(executorId, pins.executors)) None
      else takeNext(PinnedCluster.nodeOf(executorId))
    val now = System.currentTimeMillis()
    val launch = next.map { index =>
      val here = TaskLocality.PROCESS_LOCAL
      prepareLaunchingTask(executorId, host, index, here, false, cpus, resources, now)
    }
    (launch, false, next.getOrElse(-1))
  }

  /** @param executorsNode none for an executor that all nodes share */
  @tailrec private def takeNext(executorsNode: Option[Int]): Option[Int] =
    executorsNode.fold(leastBusy)(Some(_).filter(takesATask)) match {
      case None => None
      case Some(node) =>
        val index = nextOn(node)
        queues(node).dequeueFirst(_ == index)
        if (queues(node).isEmpty) queues -= node
        val isWanted = pins.mayLaunch(index)
        for (sweep <- pins.sweep) {
          if (isWanted) sweep.moveTo(node, pins.partition(index))
          // Spark asks each job once, and may have passed one whose turn has come by this.
          if (!isWanted || running(node) + 1 < pins.cores(node)) scheduler.backend.reviveOffers()
        }
        if (isWanted) Some(index) else takeNext(executorsNode)
    }

  private def nextOn(node: Int): Int =
    pins.sweep.fold(queues(node).head)(sweep => queues(node).minBy(distance(sweep, node, _)))

  private def distance(sweep: Sweep, node: Int, task: Int) =
    sweep.distance(node, pins.partition(task))

  /** False if another job of its sweep has a task for a partition that comes sooner. */
  private def hasItsTurnOn(node: Int): Boolean = pins.sweep.forall { sweep =>
    val own = distance(sweep, node, nextOn(node))
    !scheduler.rootPool.schedulableQueue.asScala.exists {
      case other: PinnedTasks =>
        other.pins.sweep.contains(sweep) && other.readyAmong(Set(Some(node))).hasNext &&
        other.distance(sweep, node, other.nextOn(node)) < own
      case _ => false
    }
  }

  /** Spark counts the free cores of each executor, and not those of its node. */
  private def takesATask(node: Int): Boolean = queues.contains(node) && pins.isReady(node) &&
    (!scheduler.hasSeveralExecutors(Some(node)) || running(node) < pins.cores(node)) &&
    hasItsTurnOn(node)

  /** So a node whose daemon is stuck holds no more of a shared executor than its own cores. */
  private def leastBusy: Option[Int] = queues.keysIterator
    .filter(node => pins.isReady(node) && running(node) < pins.cores(node) && hasItsTurnOn(node))
    .minByOption(node => running(node).toDouble / pins.cores(node))

  def kill(index: Int): Unit = scheduler.synchronized {
    for (task <- taskAttempts(index) if runningTasksSet(task.taskId)) {
      val killed = new KilledTask(task.taskId, pins.node(index), task.executorId, scheduler)
      scheduler.killed(task.taskId) = killed
      killed.kill(interruptsThread = false)
    }
  }

  override def addRunningTask(id: Long): Unit = counting(id)(super.addRunningTask(id))

  override def removeRunningTask(id: Long): Unit = {
    scheduler.killed -= id
    counting(id)(super.removeRunningTask(id))
  }

  private def counting(id: Long)(change: => Unit): Unit = {
    val before = runningTasks
    change
    running(pins.node(taskInfos(id).index)) += runningTasks - before
  }

  override def handleSuccessfulTask(id: Long, result: DirectTaskResult[_]): Unit = {
    pins.answered(taskInfos(id).index)
    super.handleSuccessfulTask(id, result)
  }

  override def handleFailedTask(id: Long, state: TaskState, reason: TaskFailedReason): Unit = {
    val (index, words) = (taskInfos(id).index, reason.toErrorString.linesIterator.next())
    if (reason.isInstanceOf[ExecutorLostFailure]) pins.lostWithExecutor(index, words)
    else pins.lost(index, words)
    super.handleFailedTask(id, state, reason)
  }
}
