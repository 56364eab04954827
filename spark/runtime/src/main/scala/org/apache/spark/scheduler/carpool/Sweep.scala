package org.apache.spark.scheduler.carpool

import scala.collection.mutable

/**
 * Orders the tasks of jobs that read the same partitions. Each node goes round its partitions, and
 * starts every job's task for one before any for the next, so that one read of the disk serves them
 * all. A job that comes late begins where the node is, and takes the earlier partitions on the next
 * round. The scheduler's lock guards it. See journal/sweep.md.
 */
final class Sweep {

  /** By node, the partition of the task that it started last. */
  private val positions = mutable.Map.empty[Int, Int].withDefaultValue(0)

  /** Of the tasks that wait for a node, one with the least distance is next. */
  private[carpool] def distance(node: Int, partition: Int): Int =
    (partition - positions(node)) & Int.MaxValue

  private[carpool] def moveTo(node: Int, partition: Int): Unit = positions(node) = partition
}
