package carpool.spark.runs

/**
 * Decides whether a shuffle that is not kept is worth turning into sorted runs. That costs encoding its
 * rows once more. Otherwise each reducer sorts the pieces for itself. See journal/sorted-runs.md.
 */
object SortRule {

  /** What a row takes in a sort, for each byte of its blocks. */
  private val MemoryPerStoredByte = 8

  /** So many jobs that each sort the same rows do more work than one sort and one encoding. */
  private val MinSharers = 4

  /** A smaller partition is sorted within the processor's caches, in no time. */
  private val MinSharedBytes = 1L << 20

  /**
   * @param partitionBytes of the largest, as it was shuffled
   * @param sorters how many of its readers sort by its key
   * @param taskMemoryBytes what a task can count on
   */
  def pays(partitionBytes: Long, sorters: Int, taskMemoryBytes: Long): Boolean =
    Option(java.lang.Long.getLong("carpool.sorted.min.bytes")) match {
      case Some(minBytes) => partitionBytes >= minBytes
      case None =>
        partitionBytes * MemoryPerStoredByte > taskMemoryBytes ||
        sorters >= MinSharers && partitionBytes >= MinSharedBytes
    }
}
