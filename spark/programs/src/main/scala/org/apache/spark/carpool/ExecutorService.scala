package org.apache.spark.carpool

import java.io.IOException
import java.util.UUID
import java.util.concurrent.Executors

import scala.concurrent.duration.FiniteDuration
import scala.concurrent.{Await, Promise}
import scala.util.control.NonFatal

import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEndpointRef, RpcEnv, RpcTimeout}
import org.apache.spark.util.RpcUtils
import org.apache.spark.{SparkContext, SparkEnv}

/** Lets a driver call an object in one of its executors, which outlives the task that made it. */
object ExecutorService {

  /** In the executor. */
  trait Handler {

    /** May block. Several calls run at once. */
    def answer(message: Any): Any

    /** Blocks for as long as it should be reachable. */
    def serveUntilDone(): Unit
  }

  /** In the driver. Thread-safe. */
  trait Client {
    def ask(message: Any, limit: FiniteDuration): Any

    /** Later calls fail at once. */
    def close(): Unit
  }

  /** @param runInExecutor runs its argument in a task there, and returns when that has */
  def open(sc: SparkContext, runInExecutor: (() => Unit) => Unit, limit: FiniteDuration)(
      makeHandler: () => Handler
  ): Client = {
    val (name, attached) = (s"service-${UUID.randomUUID}", Promise[RpcEndpointRef]())
    // An executor listens on no port, so it must be called through a reference that it has sent.
    val reception = sc.env.rpcEnv.setupEndpoint(
      name,
      new RpcEndpoint {
        override val rpcEnv: RpcEnv = sc.env.rpcEnv
        override def receiveAndReply(call: RpcCallContext): PartialFunction[Any, Unit] = {
          case service: RpcEndpointRef => call.reply(attached.trySuccess(service))
        }
      }
    )
    try {
      runInExecutor(serving(name, makeHandler))
      new Connection(Await.result(attached.future, limit))
    } finally sc.env.rpcEnv.stop(reception)
  }

  private def serving(name: String, makeHandler: () => Handler): () => Unit = () => {
    val (env, handler, threads) = (SparkEnv.get, makeHandler(), Executors.newCachedThreadPool())
    val service = env.rpcEnv.setupEndpoint(
      s"$name-${UUID.randomUUID}",
      new RpcEndpoint {
        override val rpcEnv: RpcEnv = env.rpcEnv
        override def receiveAndReply(call: RpcCallContext): PartialFunction[Any, Unit] = {
          case message =>
            threads.execute { () =>
              try call.reply(handler.answer(message))
              catch { case NonFatal(e) => call.sendFailure(e) }
            }
        }
      }
    )
    threads.execute { () =>
      try handler.serveUntilDone()
      finally {
        env.rpcEnv.stop(service)
        threads.shutdown()
      }
    }
    RpcUtils.makeDriverRef(name, env.conf, env.rpcEnv).askSync[Boolean](service)
  }

  private final class Connection(service: RpcEndpointRef) extends Client {
    @volatile private var isClosed = false

    override def ask(message: Any, limit: FiniteDuration): Any =
      if (isClosed) throw new IOException("the connection is closed")
      else service.askSync[Any](message, new RpcTimeout(limit, "the time for an executor's answer"))

    override def close(): Unit = isClosed = true
  }
}
