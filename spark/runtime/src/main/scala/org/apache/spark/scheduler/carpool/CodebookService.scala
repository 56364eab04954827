package org.apache.spark.scheduler.carpool

import scala.concurrent.duration._

import carpool.spark.columnar.codebook.Codebook
import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv, RpcTimeout}

/**
 * A task names its codebooks, and an executor asks the driver for each of them once. One can be ten
 * times the size of a task's code, and every job that reads its stage needs it. See
 * journal/driver-at-scale.md.
 */
private object CodebookService {
  private val EndpointName = "codebooks"
  private val Timeout = new RpcTimeout(2.minutes, "a request for a codebook")

  def serve(env: RpcEnv): Unit = env.setupEndpoint(
    EndpointName,
    new RpcEndpoint {
      override val rpcEnv: RpcEnv = env
      override def receiveAndReply(call: RpcCallContext): PartialFunction[Any, Unit] = {
        case id: Long => call.reply(Codebook.withId(id).toBytes)
      }
    }
  )

  def use(backend: CoarseGrainedExecutorBackend): Unit = {
    lazy val service = backend.rpcEnv.setupEndpointRef(backend.driver.get.address, EndpointName)
    Codebook.fetchWith(id => service.askSync[Array[Byte]](id, Timeout))
  }
}
