package org.apache.spark.scheduler.carpool

import scala.concurrent.duration._
import scala.util.Try

import org.apache.spark.{SecurityManager, SparkConf}
import org.apache.spark.rpc.{RpcEndpointAddress, RpcEnv}
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend

/**
 * Lets executors start while their driver does. Spark's own executor exits if it finds no driver. See
 * journal/fault-costs.md.
 */
object StartingDriver {
  private val MaxWait = 1.minute
  private val PollMillis = 200L

  /** What `PinnedCluster.driverUrl` will be. */
  def url(address: String, port: Int): String =
    RpcEndpointAddress(address, port, CoarseGrainedSchedulerBackend.ENDPOINT_NAME).toString

  /** Blocks until the driver takes executors, or for at most a minute. */
  def await(url: String, ownAddress: String): Unit = {
    val conf = new SparkConf
    val rpc = RpcEnv.create("awaitDriver", ownAddress, -1, conf, new SecurityManager(conf), true)
    val deadline = MaxWait.fromNow
    try
      while (Try(rpc.setupEndpointRefByURI(url)).isFailure && deadline.hasTimeLeft())
        Thread.sleep(PollMillis)
    finally rpc.shutdown()
  }
}
