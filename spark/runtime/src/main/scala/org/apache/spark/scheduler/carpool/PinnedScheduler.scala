package org.apache.spark.scheduler.carpool

import java.util.concurrent.ConcurrentHashMap

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.SparkContext
import org.apache.spark.scheduler._

/** Spark's task scheduler, with what its pinned jobs have in common. Its lock guards that too. */
private class PinnedScheduler(context: SparkContext) extends TaskSchedulerImpl(context) {

  /** Counts each node's tasks, of all jobs. */
  val runningByNode: mutable.Map[Int, Int] = mutable.Map.empty[Int, Int].withDefaultValue(0)

  val shares = new CoreShares

  /** While this is true, the cores on offer do not exist. See [[CoreShares]]. */
  var isPlacingGuests = false

  def pinned: Iterable[PinnedTasks] =
    rootPool.schedulableQueue.asScala.collect { case tasks: PinnedTasks => tasks }

  /** By task id, those that were killed and are still running. */
  val killed = mutable.Map.empty[Long, KilledTask]

  /** The executors that are being replaced, and must be given no task. */
  val closed = mutable.Set.empty[String]

  /** The executors that have said [[HoldsState]]. It needs no lock. */
  val withState: java.util.Set[String] = ConcurrentHashMap.newKeySet[String]

  /** The set of each executor that a program has asked for, by its id. */
  private val sets = mutable.Map.empty[String, String]

  /** How many of those each node has, or a crew. */
  private val programExecutors = mutable.Map.empty[Option[Int], Int]

  def enrol(executorId: String, set: String): Unit = {
    closed -= executorId // Ids are drawn at random, so an earlier executor may have had this one.
    withState.remove(executorId)
    sets(executorId) = set
    programExecutors.updateWith(PinnedCluster.nodeOf(executorId))(it => Some(it.fold(1)(_ + 1)))
  }

  def forget(executorId: String): Unit = for (_ <- sets.remove(executorId)) {
    withState.remove(executorId)
    programExecutors.updateWith(PinnedCluster.nodeOf(executorId))(_.map(_ - 1).filter(_ > 0))
    backend.reviveOffers()
  }

  def serves(executorId: String, need: Option[ExecutorNeed]): Boolean =
    !closed(executorId) &&
      need.fold(PinnedCluster.isResident(executorId))(it => sets.get(executorId).contains(it.set))

  /** Whether the node's cores, or with none a crew's, are shared by several executors. */
  def hasSeveralExecutors(node: Option[Int]): Boolean = programExecutors.contains(node)

  /** The nodes whose cores are on offer just now. A shared executor's are those of no one node. */
  var offered: Set[Option[Int]] = Set.empty

  /**
   * Spark would offer every executor to every job, under this lock. While a wide pod waits for its
   * rows, it has hundreds of idle executors and thousands of jobs. So Spark sees only the executors
   * that have a task to start, and new ones, which it learns of here.
   */
  override def resourceOffers(
      offers: IndexedSeq[WorkerOffer],
      isAllFreeResources: Boolean
  ): Seq[Seq[TaskDescription]] = synchronized {
    // Spark offers a finished task's core to the same executor. The node's most urgent task may be
    // waiting for another, so all are asked.
    val (contended, free) = offers.filter(_.cores > 0).partition { offer =>
      !isAllFreeResources && hasSeveralExecutors(PinnedCluster.nodeOf(offer.executorId))
    }
    if (contended.nonEmpty) backend.reviveOffers()
    offered = if (isBehind) Set.empty else withTasksToStart(free.map(nodeOf).toSet)
    val useful = free.filter(it => offered(nodeOf(it)) || !isExecutorAlive(it.executorId))
    if (shares.isInForce || isRanked) rankByQueue()
    val launched = super.resourceOffers(useful, isAllFreeResources)
    if (!shares.isInForce || isBehind) launched
    else launched ++ placeGuests(offers.diff(contended))
  }

  private def nodeOf(offer: WorkerOffer) = PinnedCluster.nodeOf(offer.executorId)

  /** Whether any job's priority has its queue's rank in it. */
  private var isRanked = false

  private def rankByQueue(): Unit = {
    isRanked = shares.isInForce
    val ranks = shares.ranks(pinned.map(_.claim.queue).toSet)
    for (tasks <- pinned) {
      val rank = if (isRanked) ranks(tasks.claim.queue) else 0
      tasks.priority = rank * PinnedScheduler.PrioritiesInRank + tasks.pins.priority
    }
  }

  /** Spark lets an executor's free cores fall below zero, and the executor runs all that it is sent. */
  private def placeGuests(offers: IndexedSeq[WorkerOffer]): Seq[Seq[TaskDescription]] = {
    val claims = pinned.map(it => it.claim.queue -> it.claim.priority).toSet
    val nodes = if (claims.size > 1) offers.map(nodeOf).toSet else Set.empty[Option[Int]]
    offered = pinned.flatMap(tasks => tasks.readyAmong(nodes).filter(tasks.mayBeAGuestOn)).toSet
    val extra = offers.filter(it => offered(nodeOf(it))).map(_.copy(cores = PinnedScheduler.Guests))
    isPlacingGuests = true
    try if (extra.isEmpty) Nil else super.resourceOffers(extra, false)
    finally isPlacingGuests = false
  }

  /**
   * Spark gives a core its next task before one thread has read the last one's result, and queues
   * the results without limit. It repeats its offers every second, and may make the first
   * before it has a `dagScheduler`.
   */
  private def isBehind: Boolean =
    dagScheduler != null && unreadEvents.size > PinnedScheduler.MaxUnreadEvents

  private lazy val unreadEvents = FieldUtils
    .readField(dagScheduler.eventProcessLoop, "org$apache$spark$util$EventLoop$$eventQueue", true)
    .asInstanceOf[java.util.Queue[_]]

  private def withTasksToStart(nodes: Set[Option[Int]]): Set[Option[Int]] =
    nodes -- rootPool.schedulableQueue.asScala.foldLeft(nodes) {
      case (idle, tasks: PinnedTasks) => idle -- tasks.readyAmong(idle)
      case _ => Set.empty
    }

  override def createTaskSetManager(tasks: TaskSet, maxFailures: Int): TaskSetManager =
    PinnedCluster.jobOf(tasks).fold(super.createTaskSetManager(tasks, maxFailures)) { job =>
      val pinned = new PinnedTasks(this, tasks, job.pins)
      job.tasks = Some(pinned)
      pinned
    }

  def replace(executorId: String): Boolean = synchronized {
    val others = wantedOn(executorId)
    val mayEnd = !withState.contains(executorId) && others.forall { case (pins, task) =>
      pins.isPreemptible(task.index)
    }
    if (mayEnd && closed.add(executorId)) {
      others.foreach { case (pins, task) => pins.preempted(task.index) }
      backend.asInstanceOf[PinnedBackend].drop(executorId, "a task that was killed did not end")
    }
    mayEnd
  }

  def recordExit(exiting: ExitingTasks): Unit = synchronized {
    closed += exiting.executorId
    for ((pins, task) <- wantedOn(exiting.executorId)) {
      if (exiting.taskIds(task.taskId)) pins.exited(task.index) else pins.preempted(task.index)
    }
  }

  def recordIdle(idle: IdleTask): Unit = synchronized {
    for (executor <- taskIdToExecutorId.get(idle.taskId); (pins, task) <- wantedOn(executor))
      if (task.taskId == idle.taskId) pins.gotStuck(task.index, idle.reason)
  }

  def recordFullHeap(executorId: String): Unit = synchronized {
    closed += executorId
    for ((pins, task) <- wantedOn(executorId)) pins.ranOutOfMemory(task.index)
  }

  /** The tasks that are running there and have not been killed. */
  private def wantedOn(executorId: String): Seq[(Pins, TaskInfo)] = for {
    (id, tasks: PinnedTasks) <- taskIdToTaskSetManager.asScala.toSeq
    task = tasks.taskInfos(id)
    if task.executorId == executorId && tasks.runningTasksSet(id) && !killed.contains(id)
  } yield tasks.pins -> task
}

private object PinnedScheduler {

  /** A wide pod's task reports about 50 kB. */
  val MaxUnreadEvents = 2000

  private val PrioritiesInRank = 1000000

  /** The most that one executor is sent at once. */
  private val Guests = 256

  def nowMillis: Long = System.nanoTime() / 1000000
}

/** A task that was killed and is still running. Its methods may wait for the scheduler's lock. */
final class KilledTask private[carpool] (
    val id: Long,
    val node: Int,
    val executorId: String,
    scheduler: PinnedScheduler
) {
  private[carpool] def kill(interruptsThread: Boolean): Unit =
    scheduler.backend.killTask(id, executorId, interruptsThread, "it was withdrawn")

  def interrupt(): Unit = kill(interruptsThread = true)

  /**
   * Ends its executor, whose other tasks are run again. Does nothing and returns false if this task
   * has ended after all, if one of the others must not be run again, or if it holds a jar's state.
   */
  def replaceExecutor(): Boolean =
    scheduler.synchronized(scheduler.killed.contains(id) && scheduler.replace(executorId))
}

object KilledTask {

  /** May wait for the scheduler's lock. */
  def all(sc: SparkContext): Seq[KilledTask] = {
    val scheduler = sc.taskScheduler.asInstanceOf[PinnedScheduler]
    scheduler.synchronized(scheduler.killed.values.toSeq)
  }
}
