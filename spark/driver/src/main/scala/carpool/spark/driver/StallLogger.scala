package carpool.spark.driver

import java.util.concurrent.{CompletableFuture, CountDownLatch, Executor, TimeUnit}

/**
 * Reports when a pod's event loop is so busy that the driver is deaf to faults, and where the loop
 * was at the time. Call [[check]] again and again, from a thread of its own.
 */
final class StallLogger(loop: Executor, limitMillis: Long, report: String => Unit) {
  private val thread = CompletableFuture.supplyAsync(() => Thread.currentThread(), loop)

  /** Blocks until the loop has run all that is in its queue. */
  def check(): Unit = {
    val (startNanos, done) = (System.nanoTime(), new CountDownLatch(1))
    loop.execute(() => done.countDown())
    if (!done.await(limitMillis, TimeUnit.MILLISECONDS)) {
      val frames = thread.join().getStackTrace.filter(_.getClassName.startsWith("carpool."))
      done.await()
      val millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
      val where = frames.take(StallLogger.MaxFrames).map(frame => s"\n\tat $frame").mkString
      report(s"The driver's loop did not answer for $millis ms$where")
    }
  }
}

object StallLogger {
  private val MaxFrames = 6
}
