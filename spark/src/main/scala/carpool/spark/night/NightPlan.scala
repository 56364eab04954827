package carpool.spark.night

import scala.util.control.NonFatal

import carpool.link.Digest
import carpool.metadata.jobs.{Night, Output}
import carpool.planner.Prices
import carpool.spark.plan.{JobPlan, SharedScans, Stage}
import carpool.spark.stage.{CostEstimate, ExpectedOutput, StageOptions}
import org.slf4j.LoggerFactory

/**
 * How the jobs that were submitted together are run: their stages, in what order, and where.
 *
 * @param earlierOutputs by job, what its last run wrote
 */
private[spark] final class NightPlan(
    night: Night,
    jobs: Seq[(String, JobPlan)],
    prices: Prices,
    mayShare: Boolean,
    earlierOutputs: Map[String, Output]
) {
  private val shared =
    try Option.when(mayShare)(new SharedScans(jobs.map(_._2).filter(_.mayShareStages)))
    catch {
      case NonFatal(e) =>
        LoggerFactory.getLogger(getClass).error("Sharing failed, so every job runs by itself", e)
        None
    }

  private val lastStageOf = jobs.map { case (name, plan) =>
    name -> shared
      .filter(_ => plan.mayShareStages && !plan.regroupsPartitions)
      .fold(plan.cut(s"${plan.decisions.salt} $name"))(_.stagesOf(plan))
  }.toMap

  private val order = new NightOrder(jobs.map { case (name, plan) =>
    val stages = lastStageOf(name).lineage
    NightOrder.Job(
      name,
      plan.stages.lineage.map(NightPlan.shuffledBytes).sum,
      stages.map(_.id),
      stages.filter(_.scans.nonEmpty).map(s => s.id -> NightPlan.shuffledBytes(s)).toMap
    )
  })

  /** Each job's last stage, in the order that jobs start. */
  val lastStages: Seq[(String, Stage)] =
    order.starts.map(_.name).sortBy(-night.priority(_)).map(name => name -> lastStageOf(name))

  private val users = lastStages
    .flatMap { case (job, last) => last.lineage.map(_.id -> job) }
    .groupMap(_._1)(_._2)
  private val joined = lastStages
    .flatMap(_._2.lineage)
    .filter(_.inputs.size > 1)
    .flatMap(_.inputs.map(_.id))
    .toSet

  private val readers = lastStages
    .flatMap(_._2.lineage)
    .distinctBy(_.id)
    .flatMap(reader => reader.inputs.map(_.id -> reader))
    .groupMap(_._1)(_._2)

  private val onCores = priorities(order.onCores)
  private val onLink = priorities(order.onLink)

  /** Bands keep the users' priorities in force between jobs that were planned apart. */
  private def priorities(stages: Seq[Digest]): Map[Digest, Int] = {
    def band(id: Digest) = NightPlan.firstOfBand(users(id).map(night.priority).max)
    stages.sortBy(band).zipWithIndex.map { case (id, index) => id -> (band(id) + index) }.toMap
  }

  def stageOptions(stage: Stage): StageOptions =
    StageOptions(
      onCores(stage.id),
      onLink(stage.id),
      !joined(stage.id) && stage.sample.isEmpty,
      night.coding,
      prices,
      users(stage.id),
      users(stage.id).exists(night.isNeeded),
      users(stage.id).flatMap { job =>
        ExpectedOutput.of(stage, lastStageOf(job), earlierOutputs.get(job))
      },
      readers.getOrElse(stage.id, Nil)
    )
}

private[spark] object NightPlan {
  private val StagesInBand = 1000

  /** A guess from the plan alone: the columns scanned, far less if few rows are left to travel. */
  def shuffledBytes(stage: Stage): Double =
    CostEstimate.passedOn(stage, CostEstimate.scanned(stage))

  def firstOfBand(priority: Int): Int = (Night.HIGHEST_PRIORITY - priority) * StagesInBand

  def scannedBytes(jobs: Seq[JobPlan]): Long =
    jobs.flatMap(_.stages.lineage).flatMap(_.scans).map(_.snapshot.bytes).sum
}
