package carpool.spark.task

import java.lang.management.ManagementFactory

/**
 * What a task's operators have to tell besides their rows. Each thread has its own, and none of it
 * can change a job's output.
 */
object TaskNotes {
  private val printed = ThreadLocal.withInitial(() => Vector.empty[String])
  private val outside = ThreadLocal.withInitial(() => 0L)

  /** A line for the job's log. It is sent once the input has succeeded, so keep them few. */
  def print(line: String): Unit = printed.set(printed.get :+ line)

  /** Another process worked for this thread, which the thread's own clock doesn't show. */
  def spentOutside(nanos: Long): Unit = outside.set(outside.get + nanos)

  /** The time spent by and for this thread. */
  def cpuNanos: Long = ManagementFactory.getThreadMXBean.getCurrentThreadCpuTime + outside.get

  /** The lines that were printed since the last call. */
  private[task] def takePrinted(): Seq[String] =
    try printed.get
    finally printed.remove()
}
