package org.apache.spark.scheduler.carpool

import org.apache.spark.SparkEnv
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.util.RpcUtils

/** A program's executor asks for no more tasks. Once it has none, the driver replaces it. */
final case class Retiring(executorId: String)

object Retiring {

  /** In the executor. When it returns, the driver knows. */
  def announce(): Unit = {
    val env = SparkEnv.get
    RpcUtils
      .makeDriverRef(CoarseGrainedSchedulerBackend.ENDPOINT_NAME, env.conf, env.rpcEnv)
      .askSync[Boolean](new Retiring(env.executorId))
  }
}
