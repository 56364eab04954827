package carpool.spark.driver

import java.util.concurrent.{Executors, TimeUnit}

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._

import carpool.exchange.driver.{Loop, Pod}
import carpool.node.{MulticastCheck, StoreClient}
import carpool.pool.{Attempt, FencedException, NodeSpec, Pool, UnavailableException}
import org.apache.spark.scheduler.carpool.PinnedCluster
import org.apache.spark.internal.Logging
import org.apache.spark.sql.SparkSession

/**
 * What a driver has to work with. This package keeps its state on the exchange's loop: methods are
 * called there unless they say not, and whatever blocks goes to the [[background]].
 */
final class Cluster(
    val pool: Pool,
    val attempt: Attempt,
    val self: NodeSpec,
    val session: SparkSession
) {
  val nodes: Seq[NodeSpec] = pool.spec.nodes.asScala.filter(_.pod == self.pod).toSeq
  val cores: Int = nodes.map(_.cores).sum

  private val calls = pool.newCalls(self.socketAddress.getAddress)
  private val threads = ExecutionContext.fromExecutor(Executors.newCachedThreadPool())

  val store = new StoreClient(calls)
  val multicast = new MulticastCheck(pool.spec, pool.secret, self.socketAddress.getAddress)
  val loop: Loop = Loop.onThread("exchange")
  val pod = new Pod(
    nodes.map(node => new Pod.Node(node.member, node.name, node.host)).asJava,
    attempt.epoch,
    loop,
    calls,
    new java.security.SecureRandom
  )

  implicit val onLoop: ExecutionContext = ExecutionContext.fromExecutor(loop, Cluster.abandon)

  /** From any thread. A driver that is deposed, or cut off from the journal, ends here. */
  def background[T](body: => T): Future[T] = Future {
    try body
    catch {
      case e @ (_: FencedException | _: UnavailableException) => Cluster.abandon(e)
      case e: StackOverflowError => throw new IllegalStateException("the query is too deep", e)
    }
  }(threads)

  /** From any thread. Runs `body` on a thread of its own, again and again. */
  def every(millis: Long)(body: => Unit): Unit = {
    val guarded: Runnable = () =>
      try body
      catch { case e: Throwable => Cluster.abandon(e) }
    Executors
      .newSingleThreadScheduledExecutor()
      .scheduleWithFixedDelay(guarded, 0, millis, TimeUnit.MILLISECONDS)
  }

  /** From any thread. */
  def nodesWithExecutors: Set[Int] = PinnedCluster.nodesWithExecutors(session.sparkContext)

  every(MulticastCheck.CHECK_MILLIS)(multicast.check())

  loop.execute(() => pod.setHome(self.id))

  every(Cluster.ExecutorPollMillis) {
    val present = nodesWithExecutors
    loop.execute(() => nodes.foreach(node => pod.setHasExecutor(node.id, present(node.id))))
  }
}

object Cluster extends Logging {
  val ExecutorPollMillis = 100L

  def abandon(failure: Throwable): Nothing = {
    logError("This driver is ending, and another will carry on", failure)
    Runtime.getRuntime.halt(1)
    throw failure
  }
}
