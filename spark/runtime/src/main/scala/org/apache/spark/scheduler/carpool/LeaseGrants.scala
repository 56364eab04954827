package org.apache.spark.scheduler.carpool

import scala.collection.mutable
import scala.concurrent.duration._

import carpool.shuffle.tasks.Reruns
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv}

/**
 * The driver's side of [[ExecutorLease]]. The driver gives up the tasks of a node whose daemon is
 * silent, even if its executor answers, so a lease must end before that. Thread-safe.
 */
final class LeaseGrants(nowNanos: () => Long) {
  import LeaseGrants._

  private val silentSinceNanos = mutable.Map.empty[Int, Long]
  private val grantedUntilNanos = mutable.Map.empty[Int, Long]

  def setReachable(node: Int, isReachable: Boolean): Unit = synchronized {
    if (isReachable) silentSinceNanos -= node
    else silentSinceNanos.getOrElseUpdate(node, nowNanos())
  }

  /** For how long the tasks of all these nodes may go on. It is negative if their time is up. */
  def grant(nodes: Set[Int]): FiniteDuration = synchronized {
    val now = nowNanos()
    val silences = nodes.flatMap(silentSinceNanos.get).map(since => (now - since).nanos + Slack)
    val left = Length - silences.maxOption.getOrElse(Duration.Zero)
    nodes.foreach(grantedUntilNanos(_) = now + left.toNanos)
    left
  }

  /** Whether a task with side effects may still be running there, by a lease that was granted. */
  def isGranted(node: Int): Boolean =
    synchronized(grantedUntilNanos.get(node).exists(_ - nowNanos() > 0))
}

object LeaseGrants {
  val ofThisDriver = new LeaseGrants(() => System.nanoTime())

  /** It ends before the driver gives the executor's tasks to another. */
  private[carpool] val Length: FiniteDuration = Reruns.LOST_AFTER_MILLIS.millis - 1.second

  /** A stage counts the silence from its last look at the node, which can be this much earlier. */
  private val Slack = 2500.millis

  private[carpool] val EndpointName = "executor-leases"

  private[carpool] final case class Renew(nodes: Set[Int])

  /** Apart from the scheduler's endpoint, which may be far behind in a wide pod. */
  private[carpool] def serve(env: RpcEnv): Unit = env.setupEndpoint(
    EndpointName,
    new RpcEndpoint {
      override val rpcEnv: RpcEnv = env
      override def receiveAndReply(call: RpcCallContext): PartialFunction[Any, Unit] = {
        case Renew(nodes) => call.reply(ofThisDriver.grant(nodes).toNanos)
      }
    }
  )
}
