package carpool.spark.plan

import java.util.Locale

import carpool.metadata.jobs.{MetastoreSettings, SparkSettings}
import carpool.metadata.jobs.SparkSettings.Scope
import carpool.spark.common.Settings
import carpool.spark.plan.rules.DisabledRules
import carpool.spark.plan.sandbox.SqlSandbox
import org.apache.spark.{Partition, SPARK_VERSION_SHORT, TaskContext}
import org.apache.spark.carpool.SettingsRegistry
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.internal.SQLConf

/**
 * What an SQL or streaming job has `SET`, or was given with `--conf`. Spark reads some settings only as a task runs, so a plan doesn't show
 * them: they are part of each stage's id, and go along with its tasks.
 */
private[spark] final case class JobSettings(values: Map[String, String]) {
  def identity: Seq[(String, String)] = values.toSeq.sorted

  def around(rows: RDD[InternalRow]): RDD[InternalRow] =
    if (values.isEmpty) rows else new JobSettings.InForce(rows, values)
}

private[spark] object JobSettings {

  /** In a session, each of the job's own settings is repeated under this. */
  private val Mark = "carpool.set."

  /** A random id for each run of a job that may call Java methods. It is in no stage's id. */
  val CallerKey = "carpool.caller"

  def of(session: SparkSession): JobSettings = JobSettings(session.conf.getAll.collect {
    case (key, value) if key.startsWith(Mark) => key.stripPrefix(Mark) -> value
  })

  private val MaxPartitions = 100000

  /** Hadoop's names for the number of reducers, which Spark's `SET` takes too. */
  private val ReducerKeys = Set("mapred.reduce.tasks", "mapreduce.job.reduces")

  /** Spark knows the settings that start so, but they would have no effect on an SQL job. */
  private val Ineffective = {
    val files = "a job's tables were read when they were loaded, and its output is written by " +
      "Carpool's own Parquet writer, with zstd, as one file for each partition"
    Seq(
      "spark.sql.adaptive." -> "Carpool does not use adaptive execution",
      "spark.sql.files." -> files,
      "spark.sql.legacy.parquet." -> files,
      "spark.sql.parquet." -> files,
      "spark.sql.variable.substitute" -> "a job's variables are always substituted"
    )
  }

  /** Values that ask for what Carpool does anyway. */
  private val InForceAnyway = Set(
    MetastoreSettings.CATALOG -> MetastoreSettings.NO_METASTORE,
    SQLConf.PARQUET_COMPRESSION.key -> "zstd",
    SQLConf.VARIABLE_SUBSTITUTE_ENABLED.key -> "true"
  )

  /**
   * Puts a setting in force, or throws a `UserError` that says why it cannot take effect. A name
   * that is not Spark's is only a variable, and is left to the caller.
   */
  def set(session: SparkSession, key: String, value: String): Unit =
    if (ReducerKeys(key)) set(session, SparkSettings.PARTITIONS, value)
    else if (MetastoreSettings.nameOne(name => Option.when(name == key)(value).orNull))
      throw SparkSettings.refusal(
        key,
        "this job reads the pool's tables. See docs/lake.md for how to name a Hive metastore"
      )
    else if (key == MinRowsToSplitKey) {
      session.conf.set(key, value)
      session.conf.set(Mark + key, s"${minRowsToSplit(session)}")
    } else if (key == RepliesKey || key == StripesKey) {
      session.conf.set(key, value)
      session.conf.set(Mark + key, fromRows(session, key).fold("never")(_.toString))
    } else if (key == DisabledRules.Key) {
      session.conf.set(key, value)
      val names = DisabledRules.in(session.sessionState.conf)
      if (names.isEmpty) session.conf.unset(Mark + key)
      else session.conf.set(Mark + key, names.mkString(","))
    } else if (key.startsWith("spark.")) SparkSettings.ruleFor(key).scope match {
      case Scope.SQL => setSql(session, key, value)
      case Scope.USER_DEFINED =>
      case _ => throw SparkSettings.refusal(key)
    }

  val MinRowsToSplitKey = "spark.carpool.hotKeys.minRows"

  /** One task gets through so many rows in about the time that it takes to sample them. */
  private val DefaultMinRowsToSplit = 500000L

  /** What the hint `SKEW` asks for. */
  def splitAnyHotKey(session: SparkSession): Unit =
    if (session.conf.getOption(MinRowsToSplitKey).isEmpty) set(session, MinRowsToSplitKey, "0")

  /** A key with fewer rows is not split. */
  def minRowsToSplit(session: SparkSession): Long =
    session.conf.getOption(MinRowsToSplitKey).fold(DefaultMinRowsToSplit) { value =>
      value.trim.toLongOption.filter(_ >= 0).getOrElse {
        throw SparkSettings.refusal(MinRowsToSplitKey, s"it takes a number of rows, not '$value'")
      }
    }

  val RepliesKey = "spark.carpool.replies.minRows"

  val StripesKey = "spark.carpool.stripes.minRows"

  /** Below this, the stages that replies or stripes add take longer than the bytes that they save. */
  private val DefaultFromRows = 500000L

  /**
   * The rows that a table needs for replies, if the job may have any. One that has chosen its
   * number of partitions gets so many files, which a reply would change.
   */
  def repliesFromRows(session: SparkSession): Option[Long] = fromRows(session, RepliesKey)

  /** The same for [[KeyStripes]]. */
  def stripesFromRows(session: SparkSession): Option[Long] = fromRows(session, StripesKey)

  private def fromRows(session: SparkSession, key: String): Option[Long] =
    session.conf.getOption(key).map(_.trim) match {
      case None =>
        Option.unless(hasChosen(session, session.sessionState.conf.numShufflePartitions))(
          DefaultFromRows
        )
      case Some("never") => None
      case Some(value) =>
        value.toLongOption.filter(_ >= 0).orElse {
          throw SparkSettings
            .refusal(key, s"it takes a number of rows or never, not '$value'")
        }
    }

  /** A program's code sets them unchecked, and a rule that threw on one would only be left out. */
  def requireValidThresholds(session: SparkSession): Unit = {
    minRowsToSplit(session)
    repliesFromRows(session)
  }

  /** The number of partitions of every shuffle, if the job has chosen it. */
  def chosenPartitions(session: SparkSession): Option[Int] =
    session.conf.getOption(Mark + SparkSettings.PARTITIONS).map(_.trim.toInt)

  /** Whether the job or program asked for this many partitions, rather than leave it to the pool. */
  def hasChosen(session: SparkSession, partitions: Int): Boolean =
    chosenPartitions(session).nonEmpty ||
      session.conf.getOption(Settings.DefaultPartitionsKey).exists(_ != s"$partitions")

  private def setSql(session: SparkSession, key: String, value: String): Unit = {
    def refuse(reason: String) = throw SparkSettings.refusal(key, reason)
    def refuseAsIdle(reason: String) = refuse(s"$reason. Remove the setting")
    SqlSandbox.checkSetting(key, value)
    if ((Settings.Sql -- Settings.Free).contains(key))
      Settings.reasonIfFixed(key, value).foreach(refuseAsIdle)
    else if (!InForceAnyway(key -> value.trim.toLowerCase(Locale.ROOT))) {
      if (SQLConf.isStaticConfigKey(key))
        refuse(
          "Spark reads it only as it starts, and SQL jobs share one Spark. A program can set it"
        )
      if (!isKnown(key))
        refuse(s"Spark $SPARK_VERSION_SHORT has no such setting. Check its spelling and its case")
      Ineffective.find { case (start, _) => key.startsWith(start) }.map(_._2).foreach(refuseAsIdle)
      if (
        key == SparkSettings.PARTITIONS && !value.trim.toIntOption
          .exists(n => n >= 1 && n <= MaxPartitions)
      )
        refuse(s"it takes a number from 1 to $MaxPartitions, not '$value'")
      session.conf.set(key, value)
      session.conf.set(Mark + key, value)
    }
  }

  private def isKnown(key: String): Boolean =
    SettingsRegistry.hasSql(key) || SQLConf.deprecatedSQLConfigs.contains(key) ||
      SQLConf.removedSQLConfigs.contains(key)

  private final class InForce(rows: RDD[InternalRow], values: Map[String, String])
      extends RDD[InternalRow](rows) {
    override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
      values.foreach { case (key, value) => Internals.propertiesOf(task).setProperty(key, value) }
      firstParent[InternalRow].iterator(split, task)
    }
  }
}
