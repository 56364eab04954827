package carpool.spark.stage

import carpool.planner.Prices
import carpool.shuffle.health.NodeTracker
import carpool.spark.plan.Stage

/**
 * How a stage is run. None of it can change the stage's bytes.
 *
 * @param coding the r that the user forced, or 0
 * @param priority for cores; lower goes first
 * @param linkPriority the same, for its frames
 * @param jobs those that need it, for the logs
 * @param isNeeded whether another job will read the output, if it writes one
 * @param outputs those that its jobs write straight from its rows
 * @param readers the stages that read its partitions, if they were planned with it
 * @param run for a job's last stage, if a later driver of that run may adopt its finished parts
 * @param keeping present if its runs may be kept for later nights
 * @param roomBytes what the tables leave of the pod's disks
 */
private[spark] final case class StageOptions(
    priority: Int,
    linkPriority: Int,
    seatsBySize: Boolean,
    coding: Int,
    prices: Prices,
    jobs: Seq[String],
    isNeeded: Boolean = false,
    outputs: Seq[ExpectedOutput] = Seq(ExpectedOutput.Unknown),
    readers: Seq[Stage] = Nil,
    run: Option[RunName] = None,
    keeping: Option[KeptStage.Options] = None,
    roomBytes: Long = Long.MaxValue
) {

  /** The prices at the link's present rate, which may have changed since the job was planned. */
  def pricesOn(pod: NodeTracker): Prices =
    Some(pod.transferLimiter.linkBytesPerSecond)
      .filter(_.isFinite)
      .fold(prices)(new Prices(_, prices.cores, prices.diskBytesPerSecond))
}

private[spark] object StageOptions {

  /** Each of the priorities that users can give a job is a band of so many stages' priorities. */
  val PrioritiesInBand = 1000
}

/**
 * The r that a stage runs at, and why if that is 1.
 *
 * @param trialBytes what the stage will shuffle, if a trial has shown that
 */
private[spark] final case class Coding(
    r: Int,
    uncodedReason: Option[String],
    trialBytes: Option[Double] = None
)

private[spark] object Coding {
  def uncoded(reason: String): Coding = Coding(1, Some(reason))
}
