package carpool.spark.adaptive

import carpool.spark.window.{KeyRanges, RangeRouter, WindowKeys, WindowRanges}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._

/**
 * Chooses a window's hot keys and their cuts. Any cuts give the same rows: these only even the work.
 *
 * @param samples each has the keys, the `ORDER BY` values, and how many of the sampled rows it stands for
 * @param weight how many of the window's rows each sampled row stands for
 */
private final class WindowCuts(
    samples: Array[InternalRow],
    weight: Double,
    by: WindowKeys,
    needs: WindowNeeds,
    partitions: Int,
    minRows: Long
) {
  import WindowCuts._

  private val ordering = by.ordering
  private val types = (by.keys ++ by.order).map(_.dataType)
  private def columns(from: Int, until: Int) =
    (from until until).map(i => BoundReference(i, types(i), nullable = true))
  private val keyOf = UnsafeProjection.create(columns(0, by.keys.size))
  private val valueOf = UnsafeProjection.create(columns(by.keys.size, types.size))
  private val valueToUnsafe = UnsafeProjection.create(types.drop(by.keys.size).toArray)

  private def rowsOf(sample: InternalRow) = weight * sample.getDouble(types.size)

  private val meanRows = samples.iterator.map(rowsOf).sum / partitions

  /** Largest first. A key that cannot be cut has one range. */
  val hot: Seq[HotKey] = samples
    .groupBy(keyOf(_).copy())
    .toSeq
    .map { case (key, hits) => (key, hits, hits.iterator.map(rowsOf).sum) }
    .filter { case (_, _, rows) => rows > meanRows.max(minRows.toDouble) }
    .map { case (key, hits, rows) =>
      val values =
        hits.map(hit => valueOf(hit).copy() -> rowsOf(hit)).sortBy[InternalRow](_._1)(ordering)
      HotKey(shown(key, by.keys), rows, narrowestThatPay(key, values, rangesFor(rows)))
    }
    .sortBy(key => (-key.rows, key.ranges.key.toSeq.hashCode))

  /** Of the hot keys that could be cut. */
  val ranges: WindowRanges = {
    val cut = hot.map(_.ranges).filter(_.count > 1)
    val firsts = cut.scanLeft(partitions)(_ + _.count)
    val numbered = cut.lazyZip(firsts).map((key, first) => key.copy(first = first))
    WindowRanges(partitions, numbered, !needs.keepsPeersTogether)
  }

  private def rangesFor(rows: Double): Int = {
    val edgeRows = (needs.rowsBefore + needs.rowsAfter).max(1) * partitions
    val perPartition = RangesPerPartition.min(MaxEdgeRowsInAll / edgeRows)
    if (needs.obstacle.nonEmpty) 1 else math.ceil(rows / meanRows * perPartition).toInt
  }

  /** Narrower ranges than a `RANGE` frame would mostly hold copies of each other's rows. */
  private def narrowestThatPay(
      key: UnsafeRow,
      values: Array[(UnsafeRow, Double)],
      count: Int
  ): KeyRanges = {
    val ranges = cutInto(key, values, count)
    if (count <= 1 || ranges.starts.isEmpty) ranges
    else {
      val router = new RangeRouter(WindowRanges(1, Seq(ranges), splitsPeers = false), by, 0, 1)
      router.isHot(key)
      val copies = values.iterator.map { case (value, _) =>
        router.place(value)
        router.last - router.first + 1L
      }.sum
      if (copies <= MaxCopies * values.length) ranges else narrowestThatPay(key, values, count / 2)
    }
  }

  private def cutInto(key: UnsafeRow, values: Array[(UnsafeRow, Double)], count: Int): KeyRanges = {
    val rowsUpTo = values.map(_._2).scanLeft(0.0)(_ + _).tail
    val atQuantiles = (1 until count).map { range =>
      val rows = rowsUpTo.last * range / count
      values(rowsUpTo.search(rows)(Ordering.Double.TotalOrdering).insertionPoint)._1
    }
    val cuts =
      if (!needs.keepsPeersTogether) atQuantiles
      else atQuantiles.distinct.filter(ordering.lt(_, values.last._1))
    if (needs.valueOffsets.isEmpty) KeyRanges(key.getBytes, 0, cuts.map(_.getBytes), Nil, Nil)
    else {
      val reaches = cuts.flatMap(cut => reachOf(cut).map(cut -> _))
      def bytes(row: InternalRow) = valueToUnsafe(row).copy().getBytes
      KeyRanges(
        key.getBytes,
        0,
        reaches.map(_._1.getBytes),
        reaches.map(it => bytes(it._2.min(ordering))),
        reaches.map(it => bytes(it._2.max(ordering)))
      )
    }
  }

  /** A cut and the bounds of its frames. None if one overflows, and then no cut is made there. */
  private def reachOf(cut: UnsafeRow): Option[Seq[InternalRow]] = {
    val bounds = needs.valueOffsets.map(needs.shifted(cut.get(0, by.order.head.dataType), _))
    Option.when(bounds.forall(_.nonEmpty))(cut +: bounds.map(bound => InternalRow(bound.get)))
  }
}

private object WindowCuts {
  final case class HotKey(shown: String, rows: Double, ranges: KeyRanges)

  /** Narrow ranges let each partition take about an equal part of the hot keys' rows. */
  private val RangesPerPartition = 4.0

  private val MaxEdgeRowsInAll = 100000.0
  private val MaxCopies = 4L
  private val MaxShownChars = 40

  private def shown(row: InternalRow, keys: Seq[Expression]): String = keys.zipWithIndex
    .map { case (key, i) =>
      ToPrettyString(BoundReference(i, key.dataType, nullable = true), Some("UTC")).eval(row)
    }
    .mkString(", ")
    .take(MaxShownChars)
}
