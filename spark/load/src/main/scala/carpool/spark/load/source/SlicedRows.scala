package carpool.spark.load.source

import carpool.metadata.catalog.PartitionFolder
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.types.StructType

/** Rows in slices of files, which a load counts and then cuts into chunks. Thread-safe. */
trait SlicedRows {
  def schema: StructType

  /** In the table's order. Each gives the same rows, in the same order, whenever it is read. */
  def slices: IndexedSeq[PartitionedFile]

  def count(slice: PartitionedFile): Long

  /** Hands `consume` the slice's rows, which are reused. It may stop early. */
  def read[T](slice: PartitionedFile)(consume: Iterator[InternalRow] => T): T

  /** The folders that these slices are in, in order. None if the rows have none. */
  def partitionFolders(slices: Seq[CountedSlice]): Seq[PartitionFolder]

  /** Refuses a file that has changed since it was first looked at. */
  def requireUnchanged(): Unit

  /** Whether [[count]] has to read all the slice's rows, so that a task had better do it. */
  private[load] def isSlowToCount(slice: PartitionedFile): Boolean

  /** Gives the same rows in a Spark task. It can be serialised. */
  private[load] def forTasks: PartitionedFile => Iterator[InternalRow]

  private[load] def session: SparkSession
}

private[load] object SlicedRows {
  def countOf(rows: Iterator[InternalRow]): Long = {
    var count = 0L
    rows.foreach(_ => count += 1)
    count
  }
}
