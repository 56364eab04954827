package carpool.spark.night

import carpool.planner.Limits
import carpool.shuffle.protocol.PieceCosts
import carpool.spark.columnar.Shares
import carpool.spark.plan.Stage

/**
 * Holds a job back while the driver's or the daemons' heaps have no room for it beside the jobs that
 * are running. It goes by guesses, so it admits any job that would run alone. See journal/admission.md.
 *
 * @param daemonHeapBytes of all the pod's daemons together
 */
private[spark] final class MemoryAdmission(driverHeapBytes: Long, daemonHeapBytes: Long) {

  /** Each map has the [[MemoryAdmission.pieceBytes]] of a job's stages. */
  def admits[S](job: Map[S, Double], running: Seq[Map[S, Double]]): Boolean = {
    val claimed = running.flatten.toMap
    val added = (job -- claimed.keys).values.sum
    def fitsTheDaemons =
      added == 0 || claimed.isEmpty || claimed.values.sum + added <= daemonHeapBytes / 4
    running.size < Limits.jobsAtOnce(driverHeapBytes) && fitsTheDaemons
  }
}

private[spark] object MemoryAdmission {

  /** What the daemons need to know where the stage's pieces are, if it is mapped r times. */
  def pieceBytes(stage: Stage, r: Int, nodes: Int): Double = {
    val inputs = stage.scans.map(_.snapshot.chunks.size.toDouble).sum
    val shares = (stage.partitions / Shares.MAX_PARTITIONS).max(nodes).min(stage.partitions)
    inputs * shares * (r * PieceCosts.MAPPED_BYTES + PieceCosts.RECEIVED_BYTES)
  }
}
