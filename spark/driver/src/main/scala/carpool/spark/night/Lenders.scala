package carpool.spark.night

import scala.concurrent.duration.Deadline
import scala.ref.SoftReference

import carpool.spark.plan.Stage
import carpool.spark.stage.{KeptStage, UnusedStages}

/**
 * Remembers the nights whose shared scans left rows on the nodes. A job that runs without its former
 * companions finds those rows only if it is laid out with them. Forgetting a night costs only a
 * shuffle. Thread-safe.
 */
private[spark] final class Lenders {
  import Lenders._

  private var withKeptRuns = Seq.empty[SoftReference[NightPlan]]

  /** By the name of a job that failed or was cancelled. Its map outputs stay until the deadline. */
  private var withMapOutputs = Map.empty[String, (SoftReference[NightPlan], Deadline)]

  def add(night: NightPlan): Unit = synchronized {
    if (KeptStage.isOn && night.sharedStages.values.flatten.exists(KeptStage.isCandidate))
      withKeptRuns = (SoftReference(night) +: withKeptRuns).take(MaxWithKeptRuns)
  }

  def noteEnd(job: String, night: NightPlan, isComplete: Boolean): Unit = synchronized {
    withMapOutputs = withMapOutputs.filter { case (_, (_, deadline)) => deadline.hasTimeLeft() }
    if (isComplete) withMapOutputs -= job
    else if (night.sharedStages(job).nonEmpty)
      withMapOutputs += job -> (SoftReference(night) -> UnusedStages.KeptFor.fromNow)
  }

  def remembers(job: String, night: String): Boolean = synchronized {
    lenderOf(job).exists(_.night.id == night)
  }

  private def lenderOf(job: String) =
    withMapOutputs.get(job).filter(_._2.hasTimeLeft()).flatMap(_._1.get)

  def offersTo(jobs: Seq[String]): Seq[Offer] = synchronized {
    val ofEarlierTries = for {
      job <- jobs
      night <- lenderOf(job)
    } yield night -> night.sharedStages(job).map(_.id).toSet
    withKeptRuns.flatMap(_.get).map(Offer(_, KeptStage.isCandidate)) ++
      ofEarlierTries.groupMapReduce(_._1)(_._2)(_ ++ _).map { case (night, ids) =>
        Offer(night, stage => ids(stage.id))
      }
  }
}

private[spark] object Lenders {
  private val MaxWithKeptRuns = 3

  /** @param hasRows whether the nodes should still have the rows of one of the night's scans */
  final case class Offer(night: NightPlan, hasRows: Stage => Boolean)
}
