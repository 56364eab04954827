package carpool.spark.driver

import scala.util.control.NonFatal

import carpool.planner.Prices
import carpool.pool.Night
import carpool.spark.plan.{JobPlan, SharedScans, Stage}
import org.slf4j.LoggerFactory

/** How the jobs that were submitted together are run: their stages, in what order, and where. */
private final class NightPlan(
    night: Night,
    jobs: Seq[(String, JobPlan)],
    prices: Prices,
    mayShare: Boolean
) {
  private val shared =
    try Option.when(mayShare)(new SharedScans(jobs.map(_._2)))
    catch {
      case NonFatal(e) =>
        LoggerFactory.getLogger(getClass).error("Sharing failed, so every job runs by itself", e)
        None
    }

  /** Each job's last stage, in the order that jobs start. */
  val lastStages: Seq[(String, Stage)] =
    NightPlan.inOrder(jobs).sortBy(job => -night.priority(job._1)).map { case (name, plan) =>
      name -> shared.fold(plan.cut(s"${plan.decisions.salt} $name", _ => None))(_.stagesOf(plan))
    }

  /** Bands keep the users' priorities in force between jobs that were planned apart. */
  private val priorities = lastStages
    .flatMap { case (name, last) => last.lineage.map(_.id -> night.priority(name)) }
    .distinctBy(_._1)
    .zipWithIndex
    .map { case ((id, priority), index) =>
      id -> (NightPlan.firstOfBand(priority) + index)
    }
    .toMap
  private val users = lastStages
    .flatMap { case (job, last) => last.lineage.map(_.id -> job) }
    .groupMap(_._1)(_._2)
  private val joined = lastStages
    .flatMap(_._2.lineage)
    .filter(_.inputs.size > 1)
    .flatMap(_.inputs.map(_.id))
    .toSet

  def tactics(stage: Stage): Tactics =
    Tactics(
      priorities(stage.id),
      !joined(stage.id) && stage.sample.isEmpty,
      night.coding,
      prices,
      users(stage.id),
      users(stage.id).exists(night.isNeeded)
    )
}

private object NightPlan {
  private val StagesInBand = 1000

  /** A job that is guessed to send under this share of the mean job's bytes is light. */
  private val LightShare = 0.1

  /**
   * Light jobs go first, since they hold up nobody. Of the rest, those that load the link most
   * start first, so that it is never left with a backlog when the cores are done. The lightest go
   * between them, and use the cores meanwhile.
   */
  private def inOrder(jobs: Seq[(String, JobPlan)]): Seq[(String, JobPlan)] = {
    val weighed = jobs.map(job => job -> job._2.stages.lineage.map(shuffledBytes).sum).sortBy(-_._2)
    val mean = weighed.map(_._2).sum / jobs.size
    val (rest, light) = weighed.toIndexedSeq.span(_._2 >= mean * LightShare)
    val inTurn = rest.indices.map(i => rest(if (i % 2 == 0) i / 2 else rest.size - 1 - i / 2))
    (light.reverse ++ inTurn).map(_._1)
  }

  /** A guess from the plan alone: the columns scanned, far less if few rows are left to travel. */
  def shuffledBytes(stage: Stage): Double = Effort.passedOn(stage, Effort.scanned(stage))

  def firstOfBand(priority: Int): Int = (Night.HIGHEST_PRIORITY - priority) * StagesInBand

  def scannedBytes(jobs: Seq[JobPlan]): Long =
    jobs.flatMap(_.stages.lineage).flatMap(_.scans).map(_.snapshot.bytes).sum
}
