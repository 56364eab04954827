package carpool.spark.task

import carpool.spark.columnar.{BatchRow, PartitionedEncoder}
import carpool.spark.sort.{Page, PageRow}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet}
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{LongType, StructType}
import org.apache.spark.sql.vectorized._
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector

/**
 * The top of a map that leaves some of a scan's columns unchanged. Its rows are [[BatchRow]]s, so
 * those columns go from the scan's batches to the encoder without passing any operator.
 *
 * @param batchColumns by field, the scan's column that it copies, or `BatchRow.COMPUTED`
 * @param child the scan itself, or else operators over a [[NumberedBatchesExec]] that give the
 *   computed fields and then the row's number. None of them may read a batch ahead.
 */
final case class ColumnarMapExec(output: Seq[Attribute], batchColumns: Seq[Int], child: SparkPlan)
    extends UnaryExecNode {

  override def producedAttributes: AttributeSet = outputSet

  override protected def doExecute(): RDD[InternalRow] = {
    val (fields, columns) = (schema, batchColumns.toArray)
    child match {
      case scan: BlockScanExec =>
        scan.executeColumnar().mapPartitions(new ColumnarMapExec.AllRows(fields, columns, _))
      case _ => new ColumnarMapExec.ChosenRows(child.execute(), fields, columns)
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

/** Gives some columns of a scan and then each row's number, to operators under a [[ColumnarMapExec]]. */
final case class NumberedBatchesExec(columns: Seq[Int], number: Attribute, child: SparkPlan)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = columns.map(child.output) :+ number

  override def producedAttributes: AttributeSet = AttributeSet(number)

  override def supportsColumnar: Boolean = true

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = {
    val wanted = columns.toArray
    child.executeColumnar().mapPartitions(ColumnarMapExec.opening.get.numbered(_, wanted))
  }

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("blocks are read as columns")

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

object ColumnarMapExec {

  /** Links the two ends of a map while its input is opened, across the RDDs between them. */
  private[task] val opening = new ThreadLocal[Cursor]

  /** Keeps a [[BatchRow]] on the scan's current batch. */
  private[task] final class Cursor(schema: StructType, batchColumns: Array[Int]) {
    val row = new BatchRow(schema, batchColumns)

    /** The number of the current batch's first row. */
    private var firstNumber = 0L
    var batchRows = 0

    def rowInBatch(number: Long): Int = {
      val row = number - firstNumber
      if (row < 0 || row >= batchRows) throw new IllegalStateException("a map has read ahead")
      row.toInt
    }

    def follow(batches: Iterator[ColumnarBatch]): Iterator[ColumnarBatch] =
      new Iterator[ColumnarBatch] {
        override def hasNext: Boolean = {
          row.releaseBatch()
          // The batch may be gone now, so the number of any row that comes late is refused.
          firstNumber += batchRows
          batchRows = 0
          batches.hasNext
        }

        override def next(): ColumnarBatch = {
          val batch = if (hasNext) batches.next() else Iterator.empty.next()
          batchRows = batch.numRows
          row.setBatch(batch)
          batch
        }
      }

    def numbered(batches: Iterator[ColumnarBatch], columns: Array[Int]): Iterator[ColumnarBatch] = {
      val numbers = new OnHeapColumnVector(0, LongType)
      follow(batches).map { batch =>
        numbers.reserve(batchRows)
        var i = 0
        while (i < batchRows) {
          numbers.putLong(i, firstNumber + i)
          i += 1
        }
        new ColumnarBatch(columns.map(batch.column) :+ numbers, batchRows)
      }
    }
  }

  private final class AllRows(
      schema: StructType,
      batchColumns: Array[Int],
      scan: Iterator[ColumnarBatch]
  ) extends RowsInColumns {
    private val cursor = new Cursor(schema, batchColumns)
    private val batches = cursor.follow(scan)
    private var nextRow = 0

    override def hasNext: Boolean = {
      while (nextRow >= cursor.batchRows && batches.hasNext) {
        batches.next()
        nextRow = 0
      }
      nextRow < cursor.batchRows
    }

    override def next(): InternalRow = {
      if (!hasNext) Iterator.empty.next()
      cursor.row.moveTo(nextRow, null)
      nextRow += 1
      cursor.row
    }

    override def addSomeTo(encoder: PartitionedEncoder): Unit = {
      val first = next()
      val later = if (cursor.row.isDecoded) cursor.batchRows - nextRow else 0
      encoder.addConsecutive(first, 1 + later)
      nextRow += later
    }
  }

  private final class ChosenRows(
      computed: RDD[InternalRow],
      schema: StructType,
      batchColumns: Array[Int]
  ) extends RDD[InternalRow](computed) {
    override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
      val cursor = new Cursor(schema, batchColumns)
      opening.set(cursor)
      val rows =
        try firstParent[InternalRow].iterator(split, task)
        finally opening.remove()
      new NumberedRows(rows, cursor, batchColumns.count(_ == BatchRow.COMPUTED))
    }
  }

  /** @param input unsafe rows, or else the first row of each page */
  private final class NumberedRows(input: Iterator[InternalRow], cursor: Cursor, numberField: Int)
      extends RowsInColumns {
    private val rowsInBatch = new Array[Int](Page.MAX_ROWS)
    private var paged: PageRow = _
    private var index, end = 0

    override def hasNext: Boolean = index < end || input.hasNext

    override def next(): InternalRow =
      if (index < end) {
        cursor.row.moveInPage(rowsInBatch, paged.at(index))
        index += 1
        cursor.row
      } else
        input.next() match {
          case first: PageRow =>
            turnTo(first)
            next()
          case row =>
            cursor.row.moveTo(cursor.rowInBatch(row.getLong(numberField)), row)
            cursor.row
        }

    private def turnTo(first: PageRow): Unit = {
      val numbers = first.page.valuesOf(numberField)
      paged = first
      index = 0
      end = first.page.size
      var i = 0
      while (i < end) {
        rowsInBatch(i) = cursor.rowInBatch(numbers(i))
        i += 1
      }
    }

    override def addSomeTo(encoder: PartitionedEncoder): Unit = {
      val first = next()
      val later = if (cursor.row.isDecoded) end - index else 0
      encoder.addConsecutive(first, 1 + later)
      index += later
    }
  }
}
