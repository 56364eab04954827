package org.apache.spark.carpool

import java.util.Objects

import scala.collection.mutable

import carpool.spark.program.compat.TotalsOnDisk
import org.apache.spark.{Aggregator, InterruptibleIterator, SparkEnv, TaskContext}
import org.apache.spark.util.collection.{SizeTracker, Spillable}

/**
 * Adds each value to its key's total as it arrives, and moves the totals to the disk when Spark would
 * spill them. Spark then starts a second total, and merges the two. This reads the first one back, so
 * that the result does not depend on the node's memory.
 */
private final class SpillingTotals(task: TaskContext, env: SparkEnv, by: Aggregator[Any, Any, Any])
    extends Spillable[HeldTotals](task.taskMemoryManager()) {
  private var held = new HeldTotals
  private var hasSpilled = false

  private lazy val disk = {
    val totals = new TotalsOnDisk(env.blockManager.diskBlockManager.createTempLocalBlock()._2)
    task.addTaskCompletionListener[Unit](_ => totals.close())
    totals
  }

  def start(key: Any, total: Any): Unit = changing(key)(held.start(key, total))

  def add(record: Product2[Any, Any]): Unit = changing(record._1)(held.add(record, by))

  /** In the order of [[HeldTotals.inOrder]]. Nothing may be added afterwards. */
  def result(): Iterator[(Any, Any)] = {
    if (hasSpilled) spill(held)
    releaseMemory()
    if (hasSpilled) new InterruptibleIterator(task, disk.inOrder) else held.inOrder
  }

  private def changing(key: Any)(change: => Unit): Unit = {
    if (hasSpilled) held.restore(Objects.hashCode(key))(disk.get)
    change
    addElementsRead()
    maybeSpill(held, held.estimateSize()): Unit
  }

  override protected def spill(full: HeldTotals): Unit = {
    for ((hash, totals) <- full.byHash)
      task.taskMetrics().incDiskBytesSpilled(disk.put(hash, totals))
    held = new HeldTotals
    hasSpilled = true
  }

  /** Another operator may ask while the program's function is changing a total. */
  override protected def forceSpill(): Boolean = false
}

/** Totals in memory, in the order in which their keys first came. */
private final class HeldTotals extends SizeTracker {

  /** @param hash the key's when it first came. That of a copy may differ, as an array's does. */
  final class Cell(val key: Any, val hash: Int, var total: Any)

  val cells: mutable.ArrayBuffer[Cell] = mutable.ArrayBuffer.empty
  private val byKey = new java.util.HashMap[Any, Cell]
  private val restored = mutable.HashSet.empty[Int]

  def start(key: Any, total: Any): Unit = put(new Cell(key, Objects.hashCode(key), total))

  def add(record: Product2[Any, Any], by: Aggregator[Any, Any, Any]): Unit =
    byKey.get(record._1) match {
      case null => start(record._1, by.createCombiner(record._2))
      case cell =>
        cell.total = by.mergeValue(cell.total, record._2)
        afterUpdate()
    }

  /** Takes the earlier totals of the keys with this hash, unless it has them already. */
  def restore(hash: Int)(earlier: Int => Seq[(Any, Any)]): Unit =
    if (restored.add(hash)) for ((key, total) <- earlier(hash)) put(new Cell(key, hash, total))

  def byHash: Iterator[(Int, Seq[(Any, Any)])] = {
    val sorted = cells.sortBy(_.hash).iterator.buffered
    Iterator.continually(sorted.headOption).takeWhile(_.nonEmpty).flatten.map { first =>
      val totals = Seq.newBuilder[(Any, Any)]
      while (sorted.headOption.exists(_.hash == first.hash))
        totals += sorted.head.key -> sorted.next().total
      first.hash -> totals.result()
    }
  }

  /** The order of [[StableRecords.fold]]. */
  def inOrder: Iterator[(Any, Any)] =
    cells.sortBy(cell => Objects.hashCode(cell.key)).iterator.map(cell => (cell.key, cell.total))

  private def put(cell: Cell): Unit = {
    cells += cell
    byKey.put(cell.key, cell)
    afterUpdate()
  }
}
