package carpool.spark.host

import scala.concurrent.duration._
import scala.util.Try

import carpool.link.Threads

/**
 * Waits for work on a file system, for as long as that file system answers. Use it once.
 *
 * One call may rightly take long and show no progress: an object store copies a large file within a
 * single request. So while the work takes no step, the file system is asked something else.
 *
 * @param silence for how long the file system may answer neither the work nor that question
 * @param longestStep ends the wait even if the question is answered
 */
private final class StallTimeout(silence: FiniteDuration, longestStep: FiniteDuration) {
  @volatile private var worker: Thread = _
  @volatile private var question = Option.empty[() => Unit]
  @volatile private var steppedAt, answeredAt = Deadline.now

  /** Another thread's steps, such as a lock's heartbeat, do not count. */
  def step(): Unit = if (Thread.currentThread eq worker) steppedAt = Deadline.now

  /** `ask` must be a cheap call of the file system that `body` works on. */
  def asking[T](ask: () => Unit)(body: => T): T = {
    step()
    question = Some(ask)
    try body
    finally question = None
  }

  /** Runs `work` on a thread of its own. False if it has stalled, and goes on unwatched. */
  def await(name: String)(work: => Unit): Boolean = {
    val thread = Threads.start(name, () => { worker = Thread.currentThread; work })
    val pauseMillis = (silence / 6).toMillis.max(1)
    Threads.start(
      s"$name-probe",
      () =>
        while (thread.isAlive && !hasStalled) {
          thread.join(pauseMillis)
          for (ask <- question if Try(ask()).isSuccess) answeredAt = Deadline.now
        }
    )
    while (thread.isAlive && !hasStalled) thread.join(pauseMillis)
    !thread.isAlive
  }

  private def hasStalled: Boolean =
    (Seq(steppedAt, answeredAt).max + silence).isOverdue() || (steppedAt + longestStep).isOverdue()
}
