package carpool.spark.programs

import carpool.pool.jobs.SparkSettings
import carpool.pool.jobs.SparkSettings.Scope
import org.apache.spark.SparkContext
import org.apache.spark.carpool.Internals

/**
 * The local properties of the thread that starts a stage. Its tasks can read them, as on any Spark
 * cluster.
 *
 * @param own those that the program has made up. A task's rows may depend on them, so they are part
 *   of the stage's id.
 * @param labels the job's group, description, tags and scheduler pool. They often hold a time or a
 *   run's id, so they are not part of the stage's id, or a restart would reuse nothing.
 */
final case class LocalProperties(own: Seq[(String, String)], labels: Map[String, String])

object LocalProperties {
  val Labels: Set[String] = Set(
    "spark.jobGroup.id",
    "spark.job.description",
    "spark.job.interruptOnCancel",
    "spark.job.tags",
    "spark.scheduler.pool"
  )

  def of(sc: SparkContext): LocalProperties = {
    val (labels, others) = Internals.localPropertiesOf(sc).partition { case (key, _) =>
      Labels(key)
    }
    LocalProperties(others.filter { case (key, _) => isOwn(key) }.toSeq.sorted, labels)
  }

  /** During a query Spark adds its call site and all its settings, with their ports and ids. */
  private def isOwn(key: String): Boolean =
    if (key.startsWith("spark.")) SparkSettings.ruleFor(key).scope == Scope.USER_DEFINED
    else !key.startsWith("callSite.")
}
