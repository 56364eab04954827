package org.apache.spark.scheduler.carpool

import org.apache.spark.{TaskContext, TaskContextImpl}
import org.apache.spark.executor.CoarseGrainedExecutorBackend

/** What an executor needs of Spark's internals. */
object Tasks {

  /**
   * Registers with the driver and runs tasks until it goes away. A crew's has no node.
   *
   * @param beforeTasks runs once Spark has read its settings
   */
  def serve(driverUrl: String, node: Option[Int], address: String, cores: Int)(
      beforeTasks: => Unit
  ): Unit = {
    val id = PinnedCluster.executorId(node)
    val options = Array(
      "--driver-url" -> driverUrl,
      "--executor-id" -> id,
      "--hostname" -> address,
      "--cores" -> cores.toString,
      "--app-id" -> PinnedCluster.Master
    ).flatMap { case (option, value) => Seq(option, value) }
    CoarseGrainedExecutorBackend.run(
      CoarseGrainedExecutorBackend.parseArguments(options, getClass.getName),
      (rpc, parsed, env, profile) => {
        beforeTasks
        val bound = parsed.bindAddress
        val backend = new CoarseGrainedExecutorBackend(
          rpc,
          driverUrl,
          id,
          bound,
          address,
          cores,
          env,
          None,
          profile
        )
        ExitingTasks.reportAtShutdown(backend, id)
        backend
      }
    )
    sys.exit(0)
  }

  /** Throws if the task was killed, or its `check` fails. From any thread. */
  def throwIfStopped(task: TaskContext): Unit = task.killTaskIfInterrupted()

  /**
   * Runs `body` as if it were a task of its own for that partition. So an input sees the same
   * partition id on every holder, however inputs are packed into tasks, and its operators give back
   * their memory before the next input begins. Operators call `check` often, and it may throw.
   */
  def asPartition[T](task: TaskContext, partition: Int, partitions: Int, check: () => Unit)(
      body: TaskContext => T
  ): T = {
    val own = new TaskContextImpl(
      task.stageId(),
      task.stageAttemptNumber(),
      partition,
      task.taskAttemptId(),
      task.attemptNumber(),
      partitions,
      task.taskMemoryManager(),
      task.getLocalProperties,
      null,
      task.taskMetrics(),
      task.cpus(),
      task.resources()
    ) {
      override def isInterrupted(): Boolean = task.isInterrupted()
      override def killTaskIfInterrupted(): Unit = {
        task.killTaskIfInterrupted()
        check()
      }
    }
    TaskContext.setTaskContext(own)
    try {
      task.killTaskIfInterrupted()
      body(own)
    } finally {
      try own.markTaskCompleted(None)
      finally TaskContext.setTaskContext(task)
      task.taskMemoryManager().cleanUpAllAllocatedMemory()
    }
  }

  /** Adds to what Spark's UI and event log show as the task's input. */
  def countInput(task: TaskContext, bytes: Long): Unit =
    task.taskMetrics().inputMetrics.incBytesRead(bytes)
}
