package org.apache.spark.carpool.rpc

import java.util.concurrent.TimeUnit

import org.apache.spark.{HeartbeatReceiver, SparkContext}
import org.apache.spark.util.{Clock, SystemClock}

/**
 * Spark times its executors' heartbeats by the wall clock. If the driver's clock is set forwards just
 * before a check, Spark finds that every executor has been silent for that long, and ends them all.
 */
object MonotonicHeartbeats {

  /** Gives the check a clock that cannot jump. Spark has no setting for it. */
  def install(sc: SparkContext): Unit = {
    val receiver = sc.listenerBus.findListenersByClass[HeartbeatReceiver]().head
    val field = classOf[HeartbeatReceiver].getDeclaredFields.find(_.getType == classOf[Clock]).get
    field.setAccessible(true)
    field.set(receiver, new SteadyClock)
  }

  /** It starts at the wall clock's time, since some heartbeats may already have been timed by that. */
  private[carpool] final class SteadyClock extends SystemClock {
    private val startMillis = System.currentTimeMillis()
    private val startNanos = System.nanoTime()

    override def getTimeMillis(): Long =
      startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
  }
}
