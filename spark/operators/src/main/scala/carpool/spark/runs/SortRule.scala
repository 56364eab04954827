package carpool.spark.runs

/**
 * Decides whether a shuffle that is not kept is worth turning into sorted runs. That costs encoding its
 * rows once more, which pays only if its reducers would otherwise spill them. A partition that fits in
 * memory is sorted faster by each job for itself, even if six share it. See journal/sorted-runs.md.
 */
object SortRule {

  /** What a row takes in a sort, for each byte of its blocks. */
  private val MemoryPerStoredByte = 8

  /**
   * @param partitionBytes of the largest, as it was shuffled
   * @param taskMemoryBytes what a task can count on
   */
  def pays(partitionBytes: Long, taskMemoryBytes: Long): Boolean = {
    val fittingBytes = taskMemoryBytes / MemoryPerStoredByte
    partitionBytes >= java.lang.Long.getLong("carpool.sorted.min.bytes", fittingBytes)
  }
}
