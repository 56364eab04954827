package carpool.spark.plan

import java.util.concurrent.ConcurrentHashMap

/**
 * What a broadcast puts on the link, which no meter of the shuffle sees. Each executor fetches it
 * once, however many tasks and stages use it there. Thread-safe.
 */
final class BroadcastCost(bytes: Long) {
  private val reached = ConcurrentHashMap.newKeySet[Int]

  /** The bytes to charge for a task in this executor. */
  def ofTaskIn(executor: Int): Long = if (reached.add(executor)) bytes else 0
}
