package org.apache.spark.scheduler.carpool

import scala.concurrent.Future
import scala.concurrent.duration._

import carpool.link.Threads
import org.apache.spark.{SparkContext, SparkEnv}
import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.rpc.{RpcCallContext, RpcEndpointRef, RpcTimeout}

/** Runs code in one executor on a thread of its own. Unlike a task, that needs no free core. */
final class ExecutorCall private[carpool] (val executorId: String, endpoint: RpcEndpointRef) {

  /** Fails if the executor's connection closes. */
  def run[T](work: () => T): Future[T] = endpoint
    .ask[Any](ExecutorCall.Work(work), new RpcTimeout(10.minutes, "a call of an executor"))
    .asInstanceOf[Future[T]]
}

object ExecutorCall {
  private final case class Work(run: () => Any)

  /** One for each executor that the driver has now. May wait for the scheduler's lock. */
  def toEach(sc: SparkContext): Seq[ExecutorCall] = sc.schedulerBackend match {
    case backend: PinnedBackend => backend.calls
    case _ => Nil
  }

  def to(sc: SparkContext, executorId: String): ExecutorCall = toEach(sc)
    .find(_.executorId == executorId)
    .getOrElse(throw new java.io.IOException(s"executor $executorId was lost"))

  private[carpool] final case class ToEach(work: () => Any)

  /** In an executor: blocks until all of its driver's executors have run it. Throws if one is silent. */
  def onAllPeers[T](work: () => T): Seq[T] = SparkEnv.get.executorBackend.toSeq.flatMap {
    case backend: CoarseGrainedExecutorBackend =>
      backend.driver.get
        .askSync[Seq[T]](ToEach(work), new RpcTimeout(1.minute, "a call of all executors"))
    case _ => Nil
  }

  /** In the executor. */
  private[carpool] def answer(call: RpcCallContext): PartialFunction[Any, Unit] = {
    case Work(run) =>
      Threads.start(
        "executor-call",
        () =>
          try call.reply(run())
          catch { case failure: Throwable => call.sendFailure(failure) }
      )
  }
}
