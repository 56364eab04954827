package carpool.spark.program.compat

import carpool.metadata.jobs.SparkSettings
import carpool.metadata.jobs.SparkSettings.Scope
import org.apache.spark.SparkContext
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.SQLExecution

/**
 * The local properties of the thread that starts a stage. Its tasks can read them, as on any Spark
 * cluster.
 *
 * @param own those that the program has made up. A task's rows may depend on them, so they are part
 *   of the stage's id.
 * @param labels the job's group, description, tags and scheduler pool. They often hold a time or a
 *   run's id, so they are part of a stage's id only if the program's own functions could read them.
 */
final case class LocalProperties(own: Seq[(String, String)], labels: Map[String, String]) {
  import LocalProperties._

  /** The labels without what Spark and the pool make up anew in each try. */
  def chosenLabels: Seq[(String, String)] = (labels - WatchedPaths).toSeq.sorted.flatMap {
    case (Tags, all) =>
      val chosen = all.split(',').toSeq.filterNot(tag => tag.isEmpty || SparksTag.matches(tag))
      chosen.map(ThreadPrefix.replaceFirstIn(_, "")).sorted.map(Tags -> _)
    case label => Seq(label)
  }
}

object LocalProperties {

  /** The id of a sink's write, and the paths at which its tasks may leave no files. */
  val WatchedPaths = "carpool.sink.watchedPaths"

  private val Tags = "spark.job.tags"
  private val Uuid = "[-0-9a-f]{36}"

  /** Spark tags a query with its session and its number, and a broadcast with an id. */
  private val SparksTag =
    s"spark-session-$Uuid(-execution-root-id-[0-9]+)?|broadcast exchange .runId $Uuid.".r

  /** It comes before a tag that was added to the session. */
  private val ThreadPrefix = s"^spark-session-$Uuid-thread-$Uuid-".r

  val Labels: Set[String] = Set(
    WatchedPaths,
    "spark.jobGroup.id",
    "spark.job.description",
    "spark.job.interruptOnCancel",
    Tags,
    "spark.scheduler.pool"
  )

  /** Spark numbers its queries and its RDD operations in these. */
  private val Counters = Set(
    SQLExecution.EXECUTION_ID_KEY,
    SQLExecution.EXECUTION_ROOT_ID_KEY,
    "spark.rdd.scope",
    "spark.rdd.scope.noOverride"
  )

  def of(sc: SparkContext): LocalProperties = {
    val all = Internals.localPropertiesOf(sc)
    val (labels, others) = all.partition { case (key, _) => Labels(key) }
    val context = Internals.settingsOf(sc)
    val query =
      SparkSession.getActiveSession.filter(_ => all.contains(SQLExecution.EXECUTION_ID_KEY))

    // During a query Spark copies its settings here, with ports and ids that differ in each try.
    def isCopiedSetting(key: String, value: String) =
      key.startsWith("spark.") && SparkSettings.ruleFor(key).scope != Scope.USER_DEFINED &&
        (context.getOption(key).contains(value) || query.exists { session =>
          context.contains(key) || key.startsWith("spark.sql.") && session.sessionState.conf
            .contains(key)
        })

    val own = others.filterNot { case (key, value) =>
      Counters(key) || key.startsWith("callSite.") || isCopiedSetting(key, value)
    }
    LocalProperties(own.toSeq.sorted, labels)
  }
}
