package org.apache.spark.carpool.task

import java.util.Properties
import java.util.concurrent.atomic.AtomicLong

import org.apache.spark.{SparkEnv, TaskContext, TaskContextImpl}

/** Spark's file readers close what they opened when their task ends, so they need one. */
object InlineTask {

  /** The scheduler's ids count up from zero. */
  private val nextId = new AtomicLong(Long.MaxValue)

  /** Runs `body` on this thread as if it were a task, without a job around it. */
  def run[T](body: => T): T = {
    val env = SparkEnv.get
    val id = nextId.getAndDecrement()
    val context = new TaskContextImpl(
      stageId = 0,
      stageAttemptNumber = 0,
      partitionId = 0,
      taskAttemptId = id,
      attemptNumber = 0,
      numPartitions = 1,
      taskMemoryManager = null,
      localProperties = new Properties(),
      metricsSystem = env.metricsSystem
    )
    env.blockManager.registerTask(id)
    TaskContext.setTaskContext(context)
    try body
    finally
      try context.markTaskCompleted(None)
      finally {
        env.blockManager.releaseAllLocksForTask(id)
        TaskContext.unset()
      }
  }
}
