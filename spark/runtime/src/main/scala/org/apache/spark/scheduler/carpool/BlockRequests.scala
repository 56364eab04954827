package org.apache.spark.scheduler.carpool

import scala.concurrent.Future
import scala.reflect.ClassTag

import org.apache.spark.SparkEnv
import org.apache.spark.rpc.{RpcAddress, RpcEndpointRef, RpcTimeout}

/** What this process asks of the driver's record of Spark's blocks. */
private object BlockRequests {

  /** From now on, the requests that have such an answer are not sent. */
  def answerHere(env: SparkEnv)(answers: PartialFunction[Any, Any]): Unit = {
    val master = env.blockManager.master
    val real = master.driverEndpoint
    master.driverEndpoint = new RpcEndpointRef(env.conf) {
      override def address: RpcAddress = real.address
      override def name: String = real.name
      override def send(message: Any): Unit = real.send(message)
      override def ask[T: ClassTag](message: Any, timeout: RpcTimeout): Future[T] = answers
        .lift(message)
        .fold(real.ask[T](message, timeout))(answer => Future.successful(answer.asInstanceOf[T]))
    }
  }
}
