package carpool.spark.operators

import carpool.metadata.common.UserError
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.catalyst.plans.{FullOuter, LeftExistence, RightOuter}
import org.apache.spark.sql.execution.aggregate.UpdatingSessionsExec
import org.apache.spark.sql.execution.joins.{CartesianProductExec, SortMergeJoinExec}
import org.apache.spark.sql.execution.python.ArrowWindowPythonExec
import org.apache.spark.sql.execution.window.WindowExec
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/**
 * Some of Spark's operators collect all the rows of one key in a buffer that counts them in an
 * unchecked int, and that silently drops the rows beyond 2^31. This rule makes the job fail before
 * that happens. It changes no row. See journal/64-bit-counts.md.
 */
object GroupSizeLimits {
  private val WindowError =
    "a window partition has over 2.1 billion rows, which is more than Spark's window operator " +
      "can count. Add a column to PARTITION BY"
  private val SessionError =
    "one key of a session window has over 2.1 billion rows, which is more than Spark can " +
      "count. Add a column to GROUP BY"
  private val ProductError =
    "a partition has over 2.1 billion rows on the right side of a cross join, which is more " +
      "than Spark can count. Give that side more partitions"

  private def joinError(side: String) =
    s"one key has over 2.1 billion rows on the $side side of a join, which is more than Spark's " +
      "sort-merge join can count. Filter that key out, or join it separately in an inner join " +
      "that has the large table on the left"

  /**
   * @param firstIndex where each key's count of rows starts. Tests start near 2^31, to reach the
   *   limit with a few rows.
   */
  def apply(plan: SparkPlan, firstIndex: Long = 0): SparkPlan =
    plan.transformUp { case operator => guard(operator, firstIndex) }

  /** Puts a limit on the input that this one operator buffers, if there is any. */
  def guard(operator: SparkPlan, firstIndex: Long): SparkPlan = {
    def limit(input: SparkPlan, keys: Seq[Expression], error: String, skipsNulls: Boolean = false) =
      GroupSizeLimitExec(keys, skipsNulls, Int.MaxValue - firstIndex, error, input)

    operator match {
      case window: WindowExec =>
        window.copy(child = limit(window.child, window.partitionSpec, WindowError))
      case window: ArrowWindowPythonExec =>
        window.copy(child = limit(window.child, window.partitionSpec, WindowError))
      case sessions: UpdatingSessionsExec =>
        val keys =
          sessions.groupingExpression.filterNot(_.semanticEquals(sessions.sessionExpression))
        sessions.copy(child = limit(sessions.child, keys, SessionError))
      case product: CartesianProductExec =>
        product.copy(right = limit(product.right, Nil, ProductError))
      case join: SortMergeJoinExec =>
        join.joinType match {
          // A full join buffers on the heap, so it runs out of memory long before the limit.
          case FullOuter => join
          // These buffer only the first row of each key.
          case LeftExistence(_) if join.condition.isEmpty => join
          case RightOuter =>
            join.copy(left = limit(join.left, join.leftKeys, joinError("left"), skipsNulls = true))
          case _ =>
            join.copy(right =
              limit(join.right, join.rightKeys, joinError("right"), skipsNulls = true)
            )
        }
      case _ => operator
    }
  }
}

/**
 * Passes on rows that are sorted by `keys`, and throws `error` before one key has had more than
 * `maxRows`. To be cheap it reads the key of only one row in 1,024, so it may also throw for a key
 * that is within 2,048 rows of the limit.
 *
 * @param skipsNulls whether a key that contains a null may have any number of rows
 */
case class GroupSizeLimitExec(
    keys: Seq[Expression],
    skipsNulls: Boolean,
    maxRows: Long,
    error: String,
    child: SparkPlan
) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering
  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def stringArgs: Iterator[Any] = Iterator(keys)

  override protected def doExecute(): RDD[InternalRow] = {
    val bound = BindReferences.bindReferences(keys, output)
    val limit = new GroupSizeLimit(bound, skipsNulls, maxRows, error)
    child.execute().mapPartitions(limit.enforce)
  }

  override protected def withNewChildInternal(newChild: SparkPlan): GroupSizeLimitExec =
    copy(child = newChild)
}

private[operators] final class GroupSizeLimit(
    keys: Seq[Expression],
    skipsNulls: Boolean,
    maxRows: Long,
    error: String
) extends Serializable {
  private final val StrideRows = 1024

  def enforce(rows: Iterator[InternalRow]): Iterator[InternalRow] = new Iterator[InternalRow] {
    private val ordering = new InterpretedOrdering(keys.map(SortOrder(_, Ascending)))
    private var rowsRead = 0L

    /** The first sampled row of the current key, and a row count from before that key began. */
    private var sample: InternalRow = _
    private var rowsBeforeKey = 0L

    override def hasNext: Boolean = rows.hasNext

    override def next(): InternalRow = {
      val row = rows.next()
      rowsRead += 1
      if (rowsRead % StrideRows == 0) check(row)
      row
    }

    private def check(row: InternalRow): Unit = {
      if (sample == null || ordering.compare(sample, row) != 0) {
        sample = row.copy()
        rowsBeforeKey = rowsRead - StrideRows
      }
      val mayPassLimit = rowsRead + StrideRows - rowsBeforeKey > maxRows
      if (mayPassLimit && !(skipsNulls && keys.exists(_.eval(row) == null)))
        throw new UserError(error)
    }
  }
}
