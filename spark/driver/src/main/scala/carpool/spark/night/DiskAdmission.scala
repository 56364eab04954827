package carpool.spark.night

import scala.collection.mutable

/**
 * Holds a job back while the shuffles that it would start do not fit on the disks beside those that
 * are under way. A job that only reads shuffles which have been started always fits, and finishing
 * those jobs is what frees the room. It goes by guesses, so it never refuses a job: one that does not
 * fit starts once no other could free any room. See journal/sorted-runs.md.
 *
 * @tparam S what names a stage
 */
private[spark] final class DiskAdmission[S] {
  private val roomByNode = mutable.Map.empty[Int, Double]

  /** @param share the part of each shuffle's files that the node gets */
  def recordFree(node: Int, freeBytes: Long, share: Double): Unit =
    roomByNode(node) = freeBytes / share

  /**
   * Each map has the bytes that a job's stages will put on the disks.
   *
   * @param isOnDisk whether a stage has been shuffled, so that the free space allows for it
   */
  def admits(job: Map[S, Double], running: Seq[Map[S, Double]], isOnDisk: S => Boolean): Boolean = {
    val claimed = running.flatten.toMap
    val added = job.filter { case (stage, _) => !claimed.contains(stage) && !isOnDisk(stage) }
    val underWay = claimed.filter { case (stage, _) => !isOnDisk(stage) }
    added.isEmpty || claimed.isEmpty || added.values.sum + underWay.values.sum <= roomBytes
  }

  /** The pod works around a few full nodes, so this goes by the fullest of the others. */
  private def roomBytes: Double =
    roomByNode.values.toSeq.sorted.lift((roomByNode.size + 6) / 8).getOrElse(Double.MaxValue)
}
