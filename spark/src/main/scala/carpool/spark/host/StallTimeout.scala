package carpool.spark.host

import scala.concurrent.duration.FiniteDuration

import carpool.link.Threads

/** Waits for work of any length, as long as it makes progress. */
private object StallTimeout {

  /**
   * Runs `work` on a thread of its own, and gives it a function to call at each step. Returns when the
   * work has ended, or has taken no step for `limit`. In that case the work goes on unwatched.
   */
  def await(name: String, limit: FiniteDuration)(work: (() => Unit) => Unit): Unit = {
    @volatile var deadline = limit.fromNow
    def run(): Unit = {
      val worker = Thread.currentThread
      // Another thread's steps, such as a lock's heartbeat, must not hide that the work hangs.
      work(() => if (Thread.currentThread eq worker) deadline = limit.fromNow)
    }
    val thread = Threads.start(name, () => run())
    while (thread.isAlive && deadline.hasTimeLeft()) thread.join(deadline.timeLeft.toMillis.max(1))
  }
}
