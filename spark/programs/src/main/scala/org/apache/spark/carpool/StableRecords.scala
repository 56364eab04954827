package org.apache.spark.carpool

import scala.jdk.CollectionConverters._

import org.apache.spark.{Aggregator, InterruptibleIterator, TaskContext}
import org.apache.spark.serializer.Serializer
import org.apache.spark.util.collection.ExternalSorter

/**
 * Sorts and groups a task's records, of any number. Spark's own ways give another order, and merge
 * other partial sums, once they spill. These give the same whenever they spill, or if they don't.
 *
 * @param serializer for the spills
 */
final class StableRecords(task: TaskContext, serializer: Serializer) {
  private type Records = Iterator[Product2[Any, Any]]

  /** Equal keys stay in their order of arrival. */
  def sort(records: Records, order: Ordering[Any]): Records = {
    // No two records tie under this order, so it does not matter how the runs are merged.
    val total: Ordering[(Any, Long)] = { (left, right) =>
      val byKey = order.compare(left._1, right._1)
      if (byKey != 0) byKey else java.lang.Long.compare(left._2, right._2)
    }
    val numbered = records.zip(Iterator.iterate(0L)(_ + 1)).map { case (record, arrival) =>
      ((record._1, arrival), record._2)
    }
    val sorted =
      new ExternalSorter[(Any, Long), Any, Any](task, None, None, Some(total), serializer)
        .insertAllAndUpdateMetrics(numbered)
    new InterruptibleIterator(task, sorted.map(record => (record._1._1, record._2)))
  }

  /** Folds each key's values in their order of arrival. Only the result for a key must fit. */
  def fold[C](records: Records)(first: Any => C, next: (C, Any) => C): Iterator[(Any, C)] = {
    val hashed =
      records.map(record => (java.util.Objects.hashCode(record._1), (record._1, record._2)))
    val sorted = sort(hashed, Ordering.Int.asInstanceOf[Ordering[Any]]).buffered
    Iterator.continually(()).takeWhile(_ => sorted.hasNext).flatMap { _ =>
      val (hash, totals) = (sorted.head._1, new Totals(first, next))
      while (sorted.hasNext && sorted.head._1 == hash) {
        totals.add(sorted.next()._2.asInstanceOf[(Any, Any)])
      }
      totals.iterator
    }
  }

  def combineValues(records: Records, by: Aggregator[Any, Any, Any]): Iterator[(Any, Any)] =
    fold(records)(by.createCombiner, by.mergeValue)

  def combineCombiners(records: Records, by: Aggregator[Any, Any, Any]): Iterator[(Any, Any)] =
    fold[Any](records)(identity, by.mergeCombiners)
}

/** A value for each key, in memory, in the order in which the keys first came. */
final class Totals[C](first: Any => C, next: (C, Any) => C) {
  // Java's map, because Scala's takes the keys 1 and 1L for equal, and Spark does not.
  private val totals = new java.util.LinkedHashMap[Any, C]

  def add(record: Product2[Any, Any]): Unit = {
    val (key, value) = (record._1, record._2)
    totals.put(key, if (totals.containsKey(key)) next(totals.get(key), value) else first(value))
  }

  def size: Int = totals.size

  def iterator: Iterator[(Any, C)] = totals.asScala.iterator
}
