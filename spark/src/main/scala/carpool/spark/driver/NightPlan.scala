package carpool.spark.driver

import scala.util.control.NonFatal

import carpool.pool.Night
import carpool.spark.plan.{JobPlan, SharedScans, Stage}
import org.slf4j.LoggerFactory

/** How the jobs that were submitted together are run: their stages, in what order, and where. */
private final class NightPlan(night: Night, jobs: Seq[(String, JobPlan)], prices: Prices) {
  private val shared =
    try Option.when(night.share)(new SharedScans(jobs.map(_._2)))
    catch {
      case NonFatal(e) =>
        LoggerFactory.getLogger(getClass).error("Sharing failed, so every job runs by itself", e)
        None
    }

  /** Each job's last stage, in the order that jobs start. */
  val lastStages: Seq[(String, Stage)] = jobs.map { case (name, plan) =>
    name -> shared.fold(plan.cut(s"${plan.decisions.salt} $name", _ => None))(_.stagesOf(plan))
  }

  private val stages = lastStages.map(_._2).flatMap(_.lineage).distinctBy(_.id)
  private val priorities = stages.map(_.id).zipWithIndex.toMap
  private val joined = lastStages
    .flatMap(_._2.lineage)
    .filter(_.inputs.size > 1)
    .flatMap(_.inputs.map(_.id))
    .toSet

  def tactics(stage: Stage): Tactics =
    Tactics(priorities(stage.id), !joined(stage.id) && stage.sample.isEmpty, night.coding, prices)
}
