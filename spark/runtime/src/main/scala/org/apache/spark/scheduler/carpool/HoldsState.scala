package org.apache.spark.scheduler.carpool

import org.apache.spark.SparkEnv
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.util.RpcUtils

/** A jar's tasks may have set static fields in this executor, so no other can take its place. */
final case class HoldsState(executorId: String)

object HoldsState {
  @volatile private var isAnnounced = false

  /** In the executor, before the task's result leaves. When it returns, the driver knows. */
  def announce(): Unit = if (!isAnnounced) {
    val env = SparkEnv.get
    val wasInterrupted = Thread.interrupted() // A task that was killed may have set them too.
    try
      RpcUtils
        .makeDriverRef(CoarseGrainedSchedulerBackend.ENDPOINT_NAME, env.conf, env.rpcEnv)
        .askSync[Boolean](new HoldsState(env.executorId))
    finally if (wasInterrupted) Thread.currentThread.interrupt()
    isAnnounced = true
  }
}
