package org.apache.spark.scheduler.carpool

import scala.concurrent.duration._

import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.internal.Logging
import org.apache.spark.rpc.RpcTimeout
import org.apache.spark.util.SparkExitCode

/** An executor's last message, if it ends because it does little but collect garbage. */
private final case class FullHeap(executorId: String)

private object FullHeap extends Logging {

  /**
   * Ends this executor once `awaitThrashing` has returned. Nobody knows which task fills the heap,
   * so all count as having run out of memory, and the driver then runs each with more.
   */
  def endExecutorAfter(backend: CoarseGrainedExecutorBackend, executorId: String)(
      awaitThrashing: () => Unit
  ): Unit = {
    val watch: Runnable = () => {
      awaitThrashing()
      try {
        logError("This executor is ending: its heap is full, and it only collects garbage")
        val timeout = new RpcTimeout(10.seconds, "an executor's last message")
        backend.driver.foreach(_.askSync[Boolean](FullHeap(executorId), timeout))
      } finally Runtime.getRuntime.halt(SparkExitCode.OOM)
    }
    val thread = new Thread(watch, "gc-watchdog")
    thread.setDaemon(true)
    thread.start()
  }
}
