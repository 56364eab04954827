package carpool.spark.sim

import scala.collection.mutable
import scala.util.Random

import carpool.link.Digest
import carpool.shuffle.health.Loop

/** Simulated time, and the one source of chance. Events that are due together run in order. */
private final class Events(seed: Long) {
  val random = new Random(Digest.hasher.putLong(seed).finish.low)

  /** What has happened, in words. The same seed must give the same. */
  val trace = mutable.ArrayBuffer.empty[String]

  private val queue = mutable.TreeMap.empty[(Long, Long), Runnable]
  private var scheduled = 0L
  @volatile var nowMillis = 0L

  /** A task's thread may call this too, while the simulation waits for that task. */
  def after(delayMillis: Long)(action: => Unit): Unit = synchronized {
    scheduled += 1
    queue((nowMillis + delayMillis, scheduled)) = () => action
  }

  def note(what: String): Unit = trace += s"$nowMillis $what"

  def runFor(millis: Long): Unit = {
    var isOver = false
    after(millis) { isOver = true }
    while (!isOver) synchronized {
      nowMillis = queue.firstKey._1
      queue.remove(queue.firstKey).get
    }.run()
  }

  def runUntil(what: String)(condition: => Boolean): Unit = {
    val limitMillis = nowMillis + Events.HangMillis
    while (!condition) {
      assert(nowMillis < limitMillis, s"it waits for ever for $what")
      runFor(250)
    }
  }
}

private object Events {
  private val HangMillis = 600_000L
}

/** One life of a process. What it has scheduled waits while it is paused, and dies with it. */
private final class Process(events: Events, val node: Int) extends Loop {
  var isAlive = true
  var pausedUntilMillis = 0L

  def isRunning: Boolean = isAlive && nowMillis() >= pausedUntilMillis

  override def nowMillis(): Long = events.nowMillis

  override def execute(action: Runnable): Unit = schedule(0, action)

  override def schedule(delayMillis: Long, action: Runnable): Unit = events.after(delayMillis) {
    if (isRunning) action.run() else if (isAlive) schedule(pausedUntilMillis - nowMillis(), action)
  }
}
