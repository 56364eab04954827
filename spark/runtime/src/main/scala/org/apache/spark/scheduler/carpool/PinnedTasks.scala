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
  import scheduler.{runningByNode => running, shares}

  priority = pins.priority

  val claim: CoreClaim = pins.claim

  /** By task id, those that are running. */
  private val holders = mutable.Map.empty[Long, CoreShares.Holder]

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

  def hasReadyTask: Boolean = !isZombie && queues.exists { case (node, waiting) =>
    pins.isReady(node) && waiting.exists(pins.isWaiting)
  }

  /** @param node none for an executor that all nodes share */
  def mayBeAGuestOn(node: Option[Int]): Boolean = shares.admitsGuest(claim, siteOf(node))

  private def siteOf(node: Option[Int]) = shares.siteOf(node, pins.cores(node.get))

  /** Whether the pool's queues let it start a task there. */
  private def isAllowedOn(node: Option[Int]): Boolean =
    if (!shares.isInForce) true
    else if (!readyAmong(Set(node)).hasNext) false
    else if (scheduler.isPlacingGuests) mayBeAGuestOn(node)
    else {
      val isAtCap = shares.isAtCap(claim.queue, siteOf(node)) &&
        !shares.isHeldUpElsewhere(claim.queue, siteOf(node), PinnedScheduler.nowMillis)
      if (isAtCap && hasReadyTask) pins.heldBack()
      !isAtCap
    }

  override def resourceOffer(
      executorId: String,
      host: String,
      locality: TaskLocality.TaskLocality,
      cpus: Int,
      resources: Map[String, Map[String, Long]]
  ): (Option[TaskDescription], Boolean, Int) = {
    val next =
      if (isZombie || !scheduler.serves(executorId, pins.executors)) None
      else Some(PinnedCluster.nodeOf(executorId)).filter(isAllowedOn).flatMap(takeNext)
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

  /** False if another job of its sweep and its queue has a task for a partition that comes sooner. */
  private def hasItsTurnOn(node: Int): Boolean = pins.sweep.forall { sweep =>
    val own = distance(sweep, node, nextOn(node))
    !scheduler.rootPool.schedulableQueue.asScala.exists {
      case other: PinnedTasks =>
        other.pins.sweep.contains(sweep) && other.claim.queue == claim.queue &&
        other.readyAmong(Set(Some(node))).hasNext &&
        other.distance(sweep, node, other.nextOn(node)) < own
      case _ => false
    }
  }

  /** Spark counts the free cores of each executor, and not those of its node. */
  private def takesATask(node: Int): Boolean = queues.contains(node) && pins.isReady(node) &&
    (!scheduler.hasSeveralExecutors(Some(node)) || hasRoomOn(node)) &&
    hasItsTurnOn(node)

  private def hasRoomOn(node: Int) = scheduler.isPlacingGuests || running(node) < pins.cores(node)

  /** So a node whose daemon is stuck holds no more of a shared executor than its own cores. */
  private def leastBusy: Option[Int] = queues.keysIterator
    .filter(node => pins.isReady(node) && hasRoomOn(node) && hasItsTurnOn(node))
    .minByOption(node => running(node).toDouble / pins.cores(node))

  def kill(index: Int): Unit = scheduler.synchronized {
    for (task <- taskAttempts(index) if runningTasksSet(task.taskId)) {
      val killed = new KilledTask(task.taskId, pins.node(index), task.executorId, scheduler)
      scheduler.killed(task.taskId) = killed
      holders.get(task.taskId).foreach(_.isEnding = true)
      killed.kill(interruptsThread = false)
    }
  }

  override def addRunningTask(id: Long): Unit = {
    counting(id)(super.addRunningTask(id))
    val (index, node) = (taskInfos(id).index, PinnedCluster.nodeOf(taskInfos(id).executorId))
    holders(id) = new CoreShares.Holder(claim, siteOf(node), PinnedScheduler.nowMillis) {
      override def isRepeatable: Boolean = pins.isRepeatable
      // A task that ignores its kill costs its executor, and with that a jar's static fields.
      override def isPreemptible: Boolean =
        pins.isRepeatable && pins.isPreemptible(index) && !pins.executors.exists(_.kind.keepsState)
      override def preempt(): Unit = pins.yieldCore(index)
    }
    shares.add(holders(id))
  }

  override def removeRunningTask(id: Long): Unit = {
    scheduler.killed -= id
    holders.remove(id).foreach(shares.remove)
    // Spark offers only this task's core, and the queue's next task may be on another node.
    if (shares.isCapped(claim.queue)) scheduler.backend.reviveOffers()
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
