package carpool.spark.window

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._

/**
 * How a window's hot keys are cut into ranges of its `ORDER BY`. See journal/hot-windows.md.
 *
 * Each row gets the number of a range, and goes to the partition of that number modulo `partitions`.
 * The numbers below `partitions` are for all the other keys, which are hashed and stay whole.
 *
 * @param splitsPeers whether rows with equal `ORDER BY` values may go to several ranges
 */
final case class WindowRanges(partitions: Int, hot: Seq[KeyRanges], splitsPeers: Boolean) {
  override def toString: String = s"${hot.map(_.count).sum} ranges of ${hot.size} keys"
}

/**
 * The consecutive ranges of one key. Keys and bounds are the bytes of unsafe rows.
 *
 * @param first the number of its first range
 * @param cuts the last value of each range but the last
 * @param starts for each cut, the first value that a `RANGE` frame after it can reach. It is empty
 *   if no frame has an offset.
 * @param ends likewise, the last value that a frame before it can reach
 */
final case class KeyRanges(
    key: Array[Byte],
    first: Int,
    cuts: Seq[Array[Byte]],
    starts: Seq[Array[Byte]],
    ends: Seq[Array[Byte]]
) {
  def count: Int = cuts.size + 1
}

/** What a window's rows are routed by. Neither list is empty. */
final case class WindowKeys(keys: Seq[Expression], order: Seq[SortOrder]) {

  /** Compares rows that hold only the values of `order`. */
  def ordering: Ordering[InternalRow] = RowOrdering.create(
    order.zipWithIndex.map { case (key, i) =>
      SortOrder(
        BoundReference(i, key.dataType, nullable = true),
        key.direction,
        key.nullOrdering,
        Nil
      )
    },
    Nil
  )
}

object WindowKeys {
  def of(keys: Seq[Expression], order: Seq[SortOrder]): WindowKeys = WindowKeys(
    if (keys.isEmpty) Seq(Literal(0)) else keys,
    if (order.isEmpty) Seq(SortOrder(Literal(0), Ascending)) else order
  )
}

/**
 * Finds the ranges of one input's rows. It is public because generated code calls it.
 *
 * @param input of `inputs`. Peers are dealt out by it, so the ranges keep their order of arrival.
 */
final class RangeRouter(ranges: WindowRanges, by: WindowKeys, input: Int, inputs: Int) {
  private final class Cuts(plan: KeyRanges) {
    val first: Int = plan.first
    lazy val (cuts, starts, ends) = (rows(plan.cuts), rows(plan.starts), rows(plan.ends))

    private def rows(all: Seq[Array[Byte]]) = all.map(RangeRouter.row(_, by.order.size)).toArray
  }

  private val ordering = by.ordering
  private val hot = new java.util.HashMap[UnsafeRow, Cuts]
  ranges.hot.foreach(plan => hot.put(RangeRouter.row(plan.key, by.keys.size), new Cuts(plan)))
  private var current: Cuts = _

  /** The range that the last row belongs to. */
  var own = 0

  /** The ranges that need it, which include its own. */
  var first, last = 0

  /** Takes the next row's key. If that is hot, it returns true, and [[place]] must be called. */
  def isHot(key: UnsafeRow): Boolean = {
    current = hot.get(key)
    if (current == null) {
      own = Math.floorMod(key.hashCode, ranges.partitions)
      first = own
      last = own
    }
    current != null
  }

  /** @param value the row's `ORDER BY` values */
  def place(value: InternalRow): Unit = {
    val cuts = current.cuts
    var range = countBefore(cuts, value, orEqual = false)
    if (ranges.splitsPeers && range < cuts.length && ordering.equiv(cuts(range), value)) {
      val choices = countBefore(cuts, value, orEqual = true) - range + 1
      range += (choices.toLong * input / inputs).toInt
    }
    own = current.first + range
    val isCopied = current.starts.length > 0
    first = if (isCopied) current.first + countBefore(current.ends, value, orEqual = false) else own
    last = if (isCopied) current.first + countBefore(current.starts, value, orEqual = true) else own
  }

  private def countBefore(bounds: Array[UnsafeRow], value: InternalRow, orEqual: Boolean): Int = {
    val limit = if (orEqual) 1 else 0
    var low = 0
    var high = bounds.length
    while (low < high) {
      val middle = (low + high) >>> 1
      if (ordering.compare(bounds(middle), value) < limit) low = middle + 1 else high = middle
    }
    low
  }
}

object RangeRouter {
  private def row(bytes: Array[Byte], fields: Int): UnsafeRow = {
    val row = new UnsafeRow(fields)
    row.pointTo(bytes, bytes.length)
    row
  }
}
