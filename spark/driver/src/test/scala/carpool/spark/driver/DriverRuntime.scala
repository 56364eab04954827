package carpool.spark.driver

import java.util.concurrent.{Executor, Executors, TimeUnit}

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._

import carpool.link.Calls
import carpool.node.TwoNodes
import carpool.shuffle.health.Loop

/** The clock, threads and network of an [[InProcessDriver]]. As an executor, it runs what may block. */
private[spark] trait DriverRuntime extends Executor with AutoCloseable {
  def loop: Loop
  def random: java.util.Random
  def hasMulticast: Boolean
  def toWorkers(real: Calls): Calls
  def toStores(real: Calls): Calls
  def every(millis: Long, action: Runnable): Unit
  def await(condition: => Boolean): Unit

  /** A simulation waits here for the first notifications of so many watches on ZooKeeper. */
  def awaitWatches(count: Int): Unit
  def resultOf[T](onLoop: Future[T]): T
}

private[spark] final class RealRuntime extends DriverRuntime {
  private val threads = Executors.newCachedThreadPool()
  private val timers = Executors.newScheduledThreadPool(2)

  override val loop: Loop = Loop.onThread("pod")
  override val random = new java.util.Random
  override def hasMulticast: Boolean = false
  override def toWorkers(real: Calls): Calls = real
  override def toStores(real: Calls): Calls = real
  override def execute(blocking: Runnable): Unit = threads.execute(blocking)

  override def every(millis: Long, action: Runnable): Unit =
    timers.scheduleWithFixedDelay(action, 0, millis, TimeUnit.MILLISECONDS)

  override def await(condition: => Boolean): Unit = TwoNodes.await(() => condition)
  override def awaitWatches(count: Int): Unit = ()
  override def resultOf[T](onLoop: Future[T]): T = Await.result(onLoop, 1.minute)
  override def close(): Unit = timers.shutdownNow()
}
