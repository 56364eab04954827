package carpool.spark.driver

import carpool.exchange.driver.Seating
import carpool.pool.Night
import carpool.spark.plan.{JobPlan, Stage}

/** How the jobs that were submitted together are run: their stages, in what order, and where. */
private final class NightPlan(night: Night, jobs: Seq[(String, JobPlan)]) {

  /** Each job's last stage, in the order that jobs start. */
  val lastStages: Seq[(String, Stage)] = jobs.map { case (name, plan) =>
    name -> (if (night.share) plan.stages else plan.cut(s"${plan.decisions.salt} $name", _ => None))
  }

  private val stages = lastStages.map(_._2).flatMap(_.lineage).distinctBy(_.id)
  private val priorities = stages.map(_.id).zipWithIndex.toMap
  private val joined = stages.filter(_.inputs.size > 1).flatMap(_.inputs).map(_.id).toSet

  def tactics(stage: Stage): Tactics = {
    val seating = new Seating.Policy(!joined(stage.id) && stage.sample.isEmpty, false)
    Tactics(priorities(stage.id), seating, night.coding)
  }
}
