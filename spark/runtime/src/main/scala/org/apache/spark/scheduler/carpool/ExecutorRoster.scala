package org.apache.spark.scheduler.carpool

import org.apache.spark.SparkContext

/** The scheduler's list of programs' executors. Its methods may wait for the scheduler's lock. */
trait ExecutorRoster {

  /** Once it has registered, that executor gets the tasks of this set and no others. */
  def enrol(executorId: String, set: String): Unit

  /** Those that are connected, each with whether it runs tasks or may yet be given some. */
  def connected: Map[String, Boolean]

  /** See [[HoldsState]]. */
  def holdsState(executorId: String): Boolean

  /** It is about to be stopped. It gets no more tasks, and those that it has count as preempted. */
  def dismiss(executorId: String): Unit

  def forget(executorId: String): Unit
}

object ExecutorRoster {
  def of(sc: SparkContext): ExecutorRoster = new ExecutorRoster {
    private val scheduler = sc.taskScheduler.asInstanceOf[PinnedScheduler]
    private val backend = sc.schedulerBackend.asInstanceOf[PinnedBackend]

    override def enrol(executorId: String, set: String): Unit =
      scheduler.synchronized(scheduler.enrol(executorId, set))

    override def connected: Map[String, Boolean] = {
      val registered = backend.getExecutorIds().filterNot(PinnedCluster.isResident)
      scheduler.synchronized {
        registered.map(id => id -> (!scheduler.closed(id) || scheduler.isExecutorBusy(id))).toMap
      }
    }

    override def holdsState(executorId: String): Boolean = scheduler.withState.contains(executorId)

    override def dismiss(executorId: String): Unit = {
      scheduler.recordExit(ExitingTasks(executorId, Set.empty))
      backend.expectEnd(executorId)
    }

    override def forget(executorId: String): Unit = {
      if (backend.getExecutorIds().contains(executorId)) backend.drop(executorId, "it has ended")
      scheduler.synchronized(scheduler.forget(executorId))
    }
  }
}
