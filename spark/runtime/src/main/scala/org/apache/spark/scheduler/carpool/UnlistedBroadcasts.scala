package org.apache.spark.scheduler.carpool

import scala.concurrent.Future
import scala.reflect.ClassTag

import org.apache.spark.SparkEnv
import org.apache.spark.rpc.{RpcAddress, RpcEndpointRef, RpcTimeout}
import org.apache.spark.storage.BlockManagerMessages.UpdateBlockInfo

/**
 * Keeps the driver from learning which pieces of broadcasts this executor has, so that no other asks
 * it for them. A program's executor can then listen on any port, even behind a firewall.
 */
private object UnlistedBroadcasts {
  def install(env: SparkEnv): Unit = {
    val master = env.blockManager.master
    val real = master.driverEndpoint
    master.driverEndpoint = new RpcEndpointRef(env.conf) {
      override def address: RpcAddress = real.address
      override def name: String = real.name
      override def send(message: Any): Unit = real.send(message)
      override def ask[T: ClassTag](message: Any, timeout: RpcTimeout): Future[T] = message match {
        case news: UpdateBlockInfo if news.blockId.isBroadcast =>
          Future.successful(true.asInstanceOf[T])
        case _ => real.ask[T](message, timeout)
      }
    }
  }
}
