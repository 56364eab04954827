package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.{BinaryExecNode, SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{IntegerType, LongType, StructType}

/** Heads a stage that only looks at rows, which another stage then computes again. */
trait Sampler extends SparkPlan

object Sampler {

  /** An input gives so few rows that generating code for them would cost more than it saves. */
  def toUnsafe(columns: StructType): UnsafeProjection =
    InterpretedUnsafeProjection.createProjection(columns.zipWithIndex.map { case (field, i) =>
      BoundReference(i, field.dataType, nullable = true)
    })
}

/**
 * Draws `total` of the child's rows by their numbers, counted over all its inputs. So the same rows
 * give the same sample, wherever one input ends and the next begins. The columns are those of
 * [[KeySampleExec]].
 *
 * @param counts the number of rows in each of the child's inputs
 */
final case class RowSampleExec(total: Int, weight: Attribute, counts: Seq[Long], child: SparkPlan)
    extends UnaryExecNode
    with Sampler {
  override def output: Seq[Attribute] = child.output :+ weight

  override def producedAttributes: AttributeSet = AttributeSet(weight)

  override protected def stringArgs: Iterator[Any] = Iterator(total)

  override protected def doExecute(): RDD[InternalRow] = {
    val all = counts.toArray
    RowSample.draw(child.execute(), total, output, () => all)
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

/** A [[RowSampleExec]] of `left`, where `right` broadcasts the rows of an [[InputCountExec]]. */
final case class CountedRowSampleExec(
    total: Int,
    weight: Attribute,
    left: SparkPlan,
    right: SparkPlan
) extends BinaryExecNode
    with Sampler {
  override def output: Seq[Attribute] = left.output :+ weight

  override def producedAttributes: AttributeSet = AttributeSet(weight)

  override protected def doExecute(): RDD[InternalRow] = {
    val rows = left.execute()
    val (inputs, counted) = (rows.getNumPartitions, right.executeBroadcast[Array[InternalRow]]())
    val counts = () => {
      // `explain` counts only some of the inputs.
      val all = new Array[Long](inputs)
      counted.value.foreach(row => all(row.getInt(0)) = row.getLong(1))
      all
    }
    RowSample.draw(rows, total, output, counts)
  }

  override protected def withNewChildrenInternal(l: SparkPlan, r: SparkPlan): SparkPlan =
    copy(left = l, right = r)
}

/** One row for each of the child's inputs: its index, and how many rows it has. */
final case class InputCountExec(
    child: SparkPlan,
    output: Seq[Attribute] = Seq(
      AttributeReference("input", IntegerType, nullable = false)(),
      AttributeReference("rows", LongType, nullable = false)()
    )
) extends UnaryExecNode
    with Sampler {
  override def producedAttributes: AttributeSet = outputSet

  override protected def doExecute(): RDD[InternalRow] = {
    val columns = schema
    child.execute().mapPartitionsWithIndex { (input, rows) =>
      val count = rows.foldLeft(0L)((n, _) => n + 1)
      Iterator(Sampler.toUnsafe(columns)(InternalRow(input, count)))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

private[spark] object RowSample {

  /**
   * The numbers from `from` until `until` that are drawn, in order. The rows are divided into
   * `total` equal runs, and one is drawn from each. A fixed place in the run would keep meeting the
   * same key in data that repeats with a period.
   */
  def numbers(rows: Long, total: Int, from: Long, until: Long): Iterator[Long] = {
    val runs = math.min(rows, total.toLong)
    def start(run: Long) = (BigInt(run) * rows / runs).toLong
    val firstRun = if (rows == 0) 0L else (BigInt(from) * runs / rows).toLong
    (firstRun until runs).iterator
      .map(run => new java.util.SplittableRandom(run).nextLong(start(run), start(run + 1)))
      .dropWhile(_ < from)
      .takeWhile(_ < until)
  }

  /** A count that is wrong, as after a random filter, only makes the sample less even. */
  def draw(
      rows: RDD[InternalRow],
      total: Int,
      columns: Seq[Attribute],
      counts: () => Array[Long]
  ): RDD[InternalRow] = rows.mapPartitionsWithIndex { (input, all) =>
    val each = counts()
    val from = each.iterator.take(input).sum
    val wanted = numbers(each.sum, total, from, from + each(input)).buffered
    val toUnsafe = Sampler.toUnsafe(DataTypeUtils.fromAttributes(columns))
    val weight = InternalRow(1.0)
    var number = from - 1
    all
      .filter { _ =>
        number += 1
        wanted.hasNext && wanted.head == number && wanted.next() == number
      }
      .map(row => toUnsafe(new JoinedRow(row, weight)))
  }
}
