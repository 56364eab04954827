package carpool.spark.task

import carpool.spark.columnar.BatchRow
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeRow}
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
 *   computed fields and then the row's number. None of them may read ahead.
 */
final case class ColumnarMapExec(output: Seq[Attribute], batchColumns: Seq[Int], child: SparkPlan)
    extends UnaryExecNode {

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
    var firstNumber = 0L
    var batchRows = 0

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

  private[task] final class AllRows(
      schema: StructType,
      batchColumns: Array[Int],
      scan: Iterator[ColumnarBatch]
  ) extends Iterator[InternalRow] {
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

    /** The next row, for a caller that takes the rest of its batch too. */
    def nextBatch(): BatchRow = {
      next()
      nextRow = cursor.batchRows
      cursor.row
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
      val numberField = batchColumns.count(_ == BatchRow.COMPUTED)
      new Iterator[InternalRow] {
        override def hasNext: Boolean = rows.hasNext

        override def next(): InternalRow = {
          val row = rows.next().asInstanceOf[UnsafeRow]
          cursor.row.moveTo(Math.toIntExact(row.getLong(numberField) - cursor.firstNumber), row)
          cursor.row
        }
      }
    }
  }
}
