package org.apache.spark.scheduler.carpool

import org.apache.spark.{TaskContext, TaskContextImpl}

/**
 * A part of a task's work that has a context of its own, and so its own ids and listeners.
 *
 * @param check operators call it often, and it may throw
 */
final class Subtask(
    task: TaskContext,
    partition: Int,
    partitions: Int,
    attempt: Subtask.Attempt,
    check: () => Unit
) {
  val context: TaskContext = new TaskContextImpl(
    task.stageId(),
    task.stageAttemptNumber(),
    partition,
    attempt.id,
    attempt.number,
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

  /** Runs one step in this context. If it throws, the listeners hear of that, and the part ends. */
  def run[T](step: => T): T = {
    TaskContext.setTaskContext(context)
    try step
    catch {
      case failure: Throwable =>
        for (tell <- Seq[Throwable => Unit](context.markTaskFailed, completeAfter))
          try tell(failure)
          catch { case more: Throwable => if (more ne failure) failure.addSuppressed(more) }
        throw failure
    } finally TaskContext.setTaskContext(task)
  }

  /** Calls the completion listeners, unless the part has ended already. */
  def complete(): Unit = run(context.markTaskCompleted(None))

  private def completeAfter(failure: Throwable): Unit = context.markTaskCompleted(Some(failure))
}

object Subtask {

  /** What Spark calls `taskAttemptId` and `attemptNumber`. */
  final case class Attempt(id: Long, number: Int)

  def attemptOf(task: TaskContext): Attempt = Attempt(task.taskAttemptId(), task.attemptNumber())

  /** One that differs from the task only in that it can end first. At the latest it ends with it. */
  def within(task: TaskContext): Subtask = within(task, task.partitionId(), task.numPartitions())

  /** The same, but for another partition. */
  def within(task: TaskContext, partition: Int, partitions: Int): Subtask = {
    val part = new Subtask(task, partition, partitions, attemptOf(task), () => ())
    task.addTaskFailureListener((_, failure) => part.context.markTaskFailed(failure))
    task.addTaskCompletionListener[Unit](_ => part.complete())
    part
  }
}
