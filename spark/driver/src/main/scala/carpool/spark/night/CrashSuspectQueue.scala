package carpool.spark.night

import scala.collection.mutable

/** Keeps suspects apart, among the jobs of all the pods that one driver serves. Thread-safe. */
private[spark] final class CrashSuspectQueue {
  private val running = mutable.Map.empty[AnyRef, CrashSuspicion]
  private var listeners = List.empty[() => Unit]

  /** Whether the job may start now. If so, it has a turn until it gives that back. */
  def take(job: AnyRef, suspicion: CrashSuspicion): Boolean = synchronized {
    // So slight goes with none, and grave with nothing.
    val mayStart =
      running.values.forall(_.crashes + suspicion.crashes < CrashSuspicion.Grave.crashes)
    if (mayStart) running(job) = suspicion
    mayStart
  }

  /** Says whether the job had a turn. */
  def giveBack(job: AnyRef): Boolean = {
    val had = synchronized(running.remove(job).nonEmpty)
    if (had) synchronized(listeners).foreach(_())
    had
  }

  /** The listener must not block. */
  def onVacancy(listener: () => Unit): Unit = synchronized(listeners ::= listener)
}
