package carpool.spark.night

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.metadata.metrics.{FaultCost, StageReport}
import carpool.metadata.metrics.FaultCost.Kind
import carpool.shuffle.health.{NodeTracker, Setback}

/** Works out what faults have cost one try at a job. Make it as the try starts. Used on the loop. */
private[spark] final class FaultCosts(pod: NodeTracker) {
  private val startMillis = pod.loop.nowMillis

  /** Whether a node has been out of action during the try, even if it failed before that. */
  def lackedANode: Boolean = pod.faultLog.hadFailedNodeSince(startMillis)

  /** The time for which the pod had no driver that ran the job. */
  def ofLostDriver(keptParts: Long): FaultCost = {
    val heardAtMillis = pod.faultLog.formerDriverHeardAtMillis.toScala.getOrElse(startMillis)
    val seconds = math.max(0, startMillis - heardAtMillis) / 1000.0
    new FaultCost(Kind.DRIVER, null, s"driver ${pod.epoch} took over", seconds, 0, 0, 0, keptParts)
  }

  /** One for each node that has failed since the start, or has set the job's tasks back. */
  def ofNodes(ofTasks: Seq[Setback]): Seq[FaultCost] = {
    val all = pod.faultLog.since(startMillis).asScala.toSeq ++ ofTasks
    all.groupBy(_.node).toSeq.sortBy(_._1).map { case (node, its) =>
      new FaultCost(
        Kind.NODE,
        pod.name(node),
        its.head.reason.linesIterator.nextOption().getOrElse("").take(FaultCosts.MaxReasonChars),
        FaultCosts.coveredMillis(its) / 1000.0,
        its.map(_.repeatedInputs.toLong).sum,
        its.map(_.repeatedMaps.toLong).sum,
        its.map(_.lostTaskMillis).sum / 1000.0,
        0
      )
    }
  }

  /** For a try that must be repeated, or that was itself a repetition. */
  def ofWholeTry(kind: Kind, reason: String, reports: Seq[StageReport], parts: Int): FaultCost = {
    val seconds = (pod.loop.nowMillis - startMillis) / 1000.0
    val maps = reports.map(_.figures.mapsRun).sum
    new FaultCost(
      kind,
      null,
      reason.take(FaultCosts.MaxReasonChars),
      seconds,
      maps + parts,
      maps,
      0,
      0
    )
  }
}

private[spark] object FaultCosts {
  private val MaxReasonChars = 200

  /** Time in which several setbacks lasted counts once. */
  private def coveredMillis(setbacks: Seq[Setback]): Long =
    setbacks
      .sortBy(_.beganAtMillis)
      .foldLeft((0L, Long.MinValue)) { case ((total, untilMillis), next) =>
        val more = math.max(0, next.endedAtMillis - math.max(untilMillis, next.beganAtMillis))
        (total + more, math.max(untilMillis, next.endedAtMillis))
      }
      ._1
}
