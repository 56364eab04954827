package org.apache.spark.scheduler.carpool

import org.apache.spark.SparkEnv
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv}

/**
 * Lets every task of a program's write commit. Spark's own coordinator expects one partition for
 * each task of a Spark stage. Here a task runs any partitions, so it would refuse them or fail.
 */
private final class UncoordinatedCommits(override val rpcEnv: RpcEnv) extends RpcEndpoint {
  override def receive: PartialFunction[Any, Unit] = { case _ => stop() }

  override def receiveAndReply(call: RpcCallContext): PartialFunction[Any, Unit] = { case _ =>
    call.reply(true)
  }
}

private object UncoordinatedCommits {

  /** Call in the driver, before any executor has registered. */
  def install(env: SparkEnv): Unit = env.outputCommitCoordinator.coordinatorRef.foreach { stock =>
    env.rpcEnv.stop(stock)
    env.rpcEnv.setupEndpoint(stock.name, new UncoordinatedCommits(env.rpcEnv))
  }
}
