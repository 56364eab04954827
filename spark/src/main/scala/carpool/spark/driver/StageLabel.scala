package carpool.spark.driver

import carpool.link.Digest
import carpool.spark.plan.Stage

/** What logs and Spark's UI call a stage. */
private object StageLabel {

  /** The label travels with every task, and a shared stage may have dozens of jobs. */
  private val MostJobsNamed = 3

  /** `id` is the name of the stage's data, which is all that daemons' logs can call it. */
  def apply(jobs: Seq[String], id: Digest, stage: Stage): String = {
    val more = Option.when(jobs.size > MostJobsNamed)(s"+${jobs.size - MostJobsNamed}")
    s"job=${(jobs.take(MostJobsNamed) ++ more).mkString(",")} stage=${id.hex.take(8)} ($stage)"
  }
}
