package org.apache.spark.carpool

import org.apache.spark.{Aggregator, SparkEnv, TaskContext}

/**
 * Gives what [[StableRecords.combineValues]] gives, for a program that may fill one object again for
 * each value.
 *
 * While the totals are small, each value is added at once, as in Spark. Later values wait in a sorter,
 * which can spill, if they are immutable. They are then added to the same totals, so the result does
 * not show where the change came. From the first other value on, the totals spill instead.
 */
private final class ArrivalFold(
    stably: StableRecords,
    env: SparkEnv,
    by: Aggregator[Any, Any, Any]
) {
  import ArrivalFold._

  def apply(records: Iterator[Product2[Any, Any]]): Iterator[(Any, Any)] = {
    val (input, early) = (records.buffered, new HeldTotals)
    val room = MaxHeldBytes.min(env.memoryManager.maxOnHeapStorageMemory / 16)
    while (input.hasNext && early.estimateSize() < room) early.add(input.next(), by)
    if (!input.hasNext) early.inOrder
    else {
      val folded = foldLater(early, input)
      if (!input.hasNext) folded
      else {
        // Any other value may change while it waits, and a spill loses transient fields and identity.
        val all = new SpillingTotals(TaskContext.get(), env, by)
        folded.foreach { case (key, total) => all.start(key, total) }
        input.foreach(all.add)
        all.result()
      }
    }
  }

  /**
   * Reads up to the first value that may be mutable. The sorter gets plain pairs, since Kryo may
   * refuse other classes: the place of an early total with null, or null with a value.
   */
  private def foldLater(
      early: HeldTotals,
      input: collection.BufferedIterator[Product2[Any, Any]]
  ): Iterator[(Any, Any)] = {
    val places = early.cells.iterator.zipWithIndex.map { case (cell, at) => (cell.key, (at, null)) }
    val later = Iterator.unfold(()) { _ =>
      input.headOption.filter(record => isImmutable(record._2)).map { record =>
        ((input.next()._1, (null, record._2)), ())
      }
    }
    stably.fold[Any](places ++ later)(
      {
        case (at: Int, _) => early.cells(at).total
        case waiting => by.createCombiner(valueOf(waiting))
      },
      {
        // Only a key that has changed since it arrived can have two totals.
        case (total, (at: Int, _)) => by.mergeCombiners(total, early.cells(at).total)
        case (total, waiting) => by.mergeValue(total, valueOf(waiting))
      }
    )
  }
}

private object ArrivalFold {
  private val MaxHeldBytes = 64L << 20

  private def valueOf(waiting: Any): Any = waiting.asInstanceOf[(Any, Any)]._2

  private def isImmutable(value: Any): Boolean = value match {
    case null | _: String | _: Int | _: Long | _: Double | _: Float | _: Short | _: Byte | _: Char |
        _: Boolean | _: BigInt | _: BigDecimal | _: java.math.BigInteger |
        _: java.math.BigDecimal =>
      true
    case tuple: Product if tuple.getClass.getName.startsWith("scala.Tuple") =>
      tuple.productIterator.forall(isImmutable)
    case _ => false
  }
}
