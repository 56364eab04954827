package carpool.spark.program.client

import carpool.spark.load.Splits
import carpool.spark.plan.Snapshot
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.carpool.TextSplits
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.vectorized.ColumnarBatch

/** What takes the place of a leaf RDD in a stage. */
private sealed trait StandIn {
  def reader: RDD[_]
}

/** For an RDD of text files that were loaded as a table. */
private final class StoredText(table: Snapshot, val reader: TextSplits.Reader) extends StandIn {
  private val chunksOf = Splits.of(table.chunks)

  def reads(partition: Int): Seq[Wanted] = chunksOf(partition).zipWithIndex.map { case (chunk, n) =>
    new Wanted.Chunk(reader.key(partition, n), table, chunk)
  }
}

/**
 * For the scan of a table whose files have changed since the query was planned.
 *
 * @param files Spark's own scan of them
 * @param partitions how many the table's scan has
 */
private final class ChangedFiles(val files: RDD[ColumnarBatch], partitions: Int) extends StandIn {
  val reader: RDD[_] = {
    val groups = Array.tabulate(partitions)(groupOf(_).map(files.partitions(_)).toArray)
    new ChangedFiles.Reader(files, groups)
  }

  /** The partitions of `files` that are read for one of the table's. */
  def groupOf(partition: Int): Range = {
    def first(n: Int) = (n.toLong * files.getNumPartitions / partitions).toInt
    first(partition) until first(partition + 1)
  }
}

private object ChangedFiles {
  private final class Reader(files: RDD[ColumnarBatch], groups: Array[Array[Partition]])
      extends RDD[ColumnarBatch](files.context, Nil) {
    override protected def getPartitions: Array[Partition] = Array.empty

    override def compute(split: Partition, task: TaskContext): Iterator[ColumnarBatch] =
      groups(split.index).iterator.flatMap(files.iterator(_, task))
  }
}
