package carpool.spark.stage

import carpool.link.Digest
import carpool.spark.plan.Stage

/** What logs and Spark's UI call a stage. */
private[spark] object StageLabel {

  /** The label travels with every task, and a shared stage may have dozens of jobs. */
  private val MaxJobsNamed = 3

  /** `id` is the name of the stage's data, which is all that daemons' logs can call it. */
  def apply(jobs: Seq[String], id: Digest, stage: Stage): String = {
    val more = Option.when(jobs.size > MaxJobsNamed)(s"+${jobs.size - MaxJobsNamed}")
    s"job=${(jobs.take(MaxJobsNamed) ++ more).mkString(",")} stage=${id.hex.take(8)} ($stage)"
  }
}
