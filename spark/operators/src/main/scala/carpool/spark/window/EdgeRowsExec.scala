package carpool.spark.window

import scala.reflect.ClassTag

import carpool.spark.sort.{Batches, SortSteps}
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.BindReferences.bindReferences
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.execution.{BinaryExecNode, SparkPlan}
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Adds to each of a partition's [[WindowRanges]] copies of the rows that come just before and after
 * it, for `lag`, `lead` and frames of `ROWS`. The earlier ones go ahead of the partition's rows and
 * the later ones behind, so that a stable sort puts them in their places among their peers.
 *
 * @param left the shuffled rows of a [[RouteToRangesExec]]
 * @param right rows with the same columns, in order: at least each range's last `before` rows and its
 *   first `after`
 */
final case class EdgeRowsExec(
    keys: Seq[Expression],
    order: Seq[SortOrder],
    ranges: WindowRanges,
    before: Int,
    after: Int,
    left: SparkPlan,
    right: SparkPlan
) extends BinaryExecNode {
  override def output: Seq[Attribute] = left.output
  override def outputPartitioning: Partitioning = left.outputPartitioning

  override def requiredChildDistribution: Seq[Distribution] =
    Seq(UnspecifiedDistribution, BroadcastDistribution(IdentityBroadcastMode))

  /** So that the sort above it can still copy the shuffle's columns whole. */
  override def supportsColumnar: Boolean = left.supportsColumnar

  override protected def doExecute(): RDD[InternalRow] = around(left.execute())(identity)

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = {
    val fields = schema
    around(left.executeColumnar()) { rows =>
      val batches = Batches.fromPages(fields, new SortSteps(Nil, fields, 0).ofRows(rows))
      TaskContext.get().addTaskCompletionListener[Unit](_ => batches.close())
      batches
    }
  }

  private def around[T: ClassTag](rows: RDD[T])(convert: Iterator[InternalRow] => Iterator[T]) = {
    val broadcast = right.executeBroadcast[Array[InternalRow]]()
    require(rows.getNumPartitions == ranges.partitions, "a range's number names its partition")
    val by = WindowKeys.of(bindReferences(keys, output), bindReferences(order, output))
    val (plan, columns, counts) = (ranges, output, (before, after))
    rows.mapPartitionsWithIndex { (partition, own) =>
      val edges = new EdgeRows(broadcast.value, plan, by, columns, partition)
      convert(edges.before(counts._1)) ++ own ++ convert(edges.after(counts._2))
    }
  }

  override protected def withNewChildrenInternal(l: SparkPlan, r: SparkPlan): SparkPlan =
    copy(left = l, right = r)
}

/** One partition's part of all the ranges' edge rows. */
private final class EdgeRows(
    all: Array[InternalRow],
    ranges: WindowRanges,
    by: WindowKeys,
    columns: Seq[Attribute],
    partition: Int
) {
  private val (rangeColumn, isCopyColumn) = (columns.size - 2, columns.size - 1)
  private val partitionOf = ranges.partitionOfEach
  private val router = new RangeRouter(ranges, by, 0, 1)
  private val keyOf = UnsafeProjection.create(by.keys)
  private val valueOf = UnsafeProjection.create(by.order.map(_.child))
  private val toUnsafe = UnsafeProjection.create(columns, columns)

  def before(count: Int): Iterator[InternalRow] = forEachRange { (key, range) =>
    val end = startOf(range)
    math.max(startOf(key.first), end - count) until end
  }

  def after(count: Int): Iterator[InternalRow] = forEachRange { (key, range) =>
    val start = startOf(range + 1)
    start until math.min(startOf(key.first + key.count), start + count)
  }

  private def forEachRange(indexes: (KeyRanges, Int) => Range): Iterator[InternalRow] = for {
    key <- ranges.hot.iterator
    range <- Iterator.range(key.first, key.first + key.count) if partitionOf(range) == partition
    index <- indexes(key, range).iterator
    if key.starts.isEmpty || !wasCopied(all(index), range)
  } yield {
    val copy = toUnsafe(all(index))
    copy.setInt(rangeColumn, range)
    copy.setBoolean(isCopyColumn, true)
    copy
  }

  /** Whether the shuffle has brought the row already, for a `RANGE` frame. */
  private def wasCopied(row: InternalRow, range: Int): Boolean = {
    require(router.isHot(keyOf(row)), "only a hot key has edge rows")
    router.place(valueOf(row))
    router.first <= range && range <= router.last
  }

  /** The index of the first row of this range or of a later one. */
  private def startOf(range: Int): Int =
    all.view.map(_.getInt(rangeColumn).toDouble).search(range - 0.5).insertionPoint
}
