package org.apache.spark.scheduler.carpool

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.rpc.RpcTimeout
import org.apache.spark.scheduler.Task
import org.apache.spark.util.ShutdownHookManager

/** An executor's last message, if the code of these tasks has called `System.exit`. */
private final case class ExitingTasks(executorId: String, taskIds: Set[Long])

private object ExitingTasks {
  private val TaskIdInThreadName = """\(TID (\d+)\)""".r

  /** So that the driver need not hold the executor's end against every task that ran in it. */
  def reportAtShutdown(backend: CoarseGrainedExecutorBackend, executorId: String): Unit = {
    val beforeTheExecutorStops = ShutdownHookManager.DEFAULT_SHUTDOWN_PRIORITY + 1
    ShutdownHookManager.addShutdownHook(beforeTheExecutorStops) { () =>
      val tasks = for {
        (thread, stack) <- Thread.getAllStackTraces.asScala.toSeq if isExitingInATask(stack)
        name <- TaskIdInThreadName.findFirstMatchIn(thread.getName)
      } yield name.group(1).toLong
      for (driver <- backend.driver if tasks.nonEmpty) {
        val timeout = new RpcTimeout(10.seconds, "an executor's last message")
        driver.askSync[Boolean](ExitingTasks(executorId, tasks.toSet), timeout)
      }
    }
  }

  /** Spark too exits on a task's thread, after a fatal error, but outside `Task.run`. */
  private def isExitingInATask(stack: Array[StackTraceElement]): Boolean = {
    def isIn(owner: Class[_], method: String) =
      stack.exists(frame => frame.getClassName == owner.getName && frame.getMethodName == method)
    isIn(classOf[Runtime], "exit") && isIn(classOf[Task[_]], "run")
  }
}
