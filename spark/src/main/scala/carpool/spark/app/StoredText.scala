package carpool.spark.app

import carpool.spark.load.Splits
import carpool.spark.plan.Snapshot
import org.apache.spark.carpool.TextSplits

/** An RDD of text files that were loaded as a table. In a stage, `reader` takes its place. */
private final class StoredText(table: Snapshot, val reader: TextSplits.Reader) {
  private val chunksOf = Splits.of(table.chunks)

  def reads(partition: Int): Seq[Wanted] = chunksOf(partition).zipWithIndex.map { case (chunk, n) =>
    new Wanted.Chunk(reader.key(partition, n), table, chunk)
  }
}
