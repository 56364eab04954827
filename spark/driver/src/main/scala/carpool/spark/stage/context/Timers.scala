package carpool.spark.stage.context

import scala.concurrent.{ExecutionContext, Future}

import carpool.shuffle.health.Loop

/**
 * A pod's clock and threads. The driver keeps a pod's state on one event loop, so methods are called
 * there unless they say otherwise, and whatever blocks goes to the [[background]].
 */
trait Timers {

  /** The event loop, which also tells the time. */
  def loop: Loop

  /** Runs callbacks on the loop. A failure that is reported to it ends the driver. */
  implicit def onLoop: ExecutionContext

  /** From any thread. Runs `body`, which may block, on another thread. */
  def background[T](body: => T): Future[T]

  /** From any thread. Runs `body` off the loop, at once and then after each pause of `millis`. */
  def every(millis: Long)(body: => Unit): Unit
}
