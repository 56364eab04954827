package org.apache.spark.carpool

import java.nio.ByteBuffer

import scala.collection.mutable
import scala.util.control.NonFatal

import org.apache.spark.{Aggregator, SparkEnv}
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.util.collection.SizeTracker

/**
 * Gives what [[StableRecords.combineValues]] gives, for a program that may fill one object again for
 * each value.
 *
 * While the totals are small, each value is added at once, as in Spark. Later values wait in a sorter,
 * which can spill, each with its bytes as it arrived. They are then added to the same totals, so the
 * result does not show where the change came.
 */
private final class ArrivalFold(
    stably: StableRecords,
    env: SparkEnv,
    by: Aggregator[Any, Any, Any]
) {
  import ArrivalFold._

  private lazy val serializer = env.serializer.newInstance()

  def apply(records: Iterator[Product2[Any, Any]]): Iterator[(Any, Any)] = {
    val (input, early) = (records.buffered, new Held)
    val room = MostHeldBytes.min(env.memoryManager.maxOnHeapStorageMemory / 16)
    while (input.hasNext && early.estimateSize() < room) early.add(input.next(), by)
    if (!input.hasNext) early.inOrder
    else {
      val folded = foldLater(early, input)
      if (!input.hasNext) folded
      else {
        // A value that cannot be serialised can neither be copied nor spilled.
        val all = new Held
        folded.foreach { case (key, total) => all.start(key, total) }
        input.foreach(all.add(_, by))
        all.inOrder
      }
    }
  }

  /**
   * Reads up to the first value that cannot be serialised. The sorter gets plain pairs, since Kryo may
   * refuse other classes: the place of an early total with null, or a value's bytes with the value.
   */
  private def foldLater(
      early: Held,
      input: collection.BufferedIterator[Product2[Any, Any]]
  ): Iterator[(Any, Any)] = {
    val places = early.cells.iterator.zipWithIndex.map { case (cell, at) => (cell.key, (at, null)) }
    val later = Iterator.unfold(()) { _ =>
      input.headOption.flatMap(record => withBytes(record._2)).map(v => ((input.next()._1, v), ()))
    }
    stably.fold[Any](places ++ later)(
      {
        case (at: Int, _) => early.cells(at).total
        case value => by.createCombiner(asItArrived(value))
      },
      {
        // Only a key that has changed since it arrived can have two totals.
        case (total, (at: Int, _)) => by.mergeCombiners(total, early.cells(at).total)
        case (total, value) => by.mergeValue(total, asItArrived(value))
      }
    )
  }

  private def withBytes(value: Any): Option[(Array[Byte], Any)] =
    if (isImmutable(value)) Some((null, value)) else bytesOf(value).map((_, value))

  /** Prefers the object itself if it has not changed, since a copy loses its transient fields. */
  private def asItArrived(kept: Any): Any = {
    val (bytes, value) = kept.asInstanceOf[(Array[Byte], Any)]
    if (bytes == null || bytesOf(value).exists(java.util.Arrays.equals(_, bytes))) value
    else serializer.deserialize[Any](ByteBuffer.wrap(bytes))
  }

  private def bytesOf(value: Any): Option[Array[Byte]] =
    try Some(JavaUtils.bufferToArray(serializer.serialize[Any](value)))
    catch { case NonFatal(_) | _: StackOverflowError => None }
}

private object ArrivalFold {
  private val MostHeldBytes = 64L << 20

  private def isImmutable(value: Any): Boolean = value match {
    case null | _: String | _: Int | _: Long | _: Double | _: Float | _: Short | _: Byte | _: Char |
        _: Boolean | _: BigInt | _: BigDecimal | _: java.math.BigInteger |
        _: java.math.BigDecimal =>
      true
    case tuple: Product if tuple.getClass.getName.startsWith("scala.Tuple") =>
      tuple.productIterator.forall(isImmutable)
    case _ => false
  }

  private final class Cell(val key: Any, var total: Any)

  /** Totals in memory, in the order in which their keys first came. */
  private final class Held extends SizeTracker {
    val cells = mutable.ArrayBuffer.empty[Cell]
    private val byKey = new java.util.HashMap[Any, Cell]

    def start(key: Any, total: Any): Unit = {
      cells += new Cell(key, total)
      byKey.put(key, cells.last): Unit
    }

    def add(record: Product2[Any, Any], by: Aggregator[Any, Any, Any]): Unit = {
      byKey.get(record._1) match {
        case null => start(record._1, by.createCombiner(record._2))
        case cell => cell.total = by.mergeValue(cell.total, record._2)
      }
      afterUpdate()
    }

    /** The order of [[StableRecords.fold]]. */
    def inOrder: Iterator[(Any, Any)] =
      cells.sortBy(cell => java.util.Objects.hashCode(cell.key)).iterator.map(c => (c.key, c.total))
  }
}
