package carpool.spark.plan.portable

import carpool.spark.plan._
import carpool.spark.plan.rules.{DisabledRules, UserFunctions}
import carpool.spark.plan.sandbox.SandboxedFunctions
import org.apache.spark.carpool.SettingsRegistry
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.internal.SQLConf

/**
 * A stage that a script has planned, in a form from which the driver makes an ordinary [[Stage]]. The
 * driver can share such a stage between jobs, sample it and keep its runs, none of which it can do with
 * compiled code. See journal/scripts-that-share.md.
 *
 * @param fingerprint the driver's plan must have the same, or something was lost on the way
 */
final case class PortableStage(
    plan: Array[Byte],
    fingerprint: String,
    settings: Seq[(String, String)],
    isSpreadOnPurpose: Boolean
) {
  import PortableStage._

  /** Throws `UserError` for a setting that an SQL job could not have. */
  def newSession(root: SparkSession): SparkSession = {
    val session = root.newSession()
    for ((key, value) <- settings if !session.conf.getOption(key).contains(value))
      JobSettings.set(session, key, value)
    session
  }

  /**
   * Throws unless the result computes what the script's stage does.
   *
   * @param session from [[newSession]]
   * @param tables and `earlier` stand for those of [[Packed]], in order
   */
  def open(session: SparkSession, tables: Seq[Snapshot], earlier: Seq[Stage], salt: String): Stage =
    session.withActive {
      val parts = PlanCodec.decode[Parts](PlanCodec.Encoded(plan, tables, earlier))
      require(parts.fingerprint(earlier) == fingerprint, "its plan has changed on the way")
      new Stage(parts.plan, parts.partitioning, parts.sample, salt, isSpreadOnPurpose)
    }
}

object PortableStage {

  /** With what the stage names, and what must reach the driver in other ways. */
  final case class Packed(stage: PortableStage, tables: Seq[Snapshot], earlier: Seq[Stage])

  private final case class Parts(
      plan: SparkPlan,
      partitioning: Option[Partitioning],
      sample: Option[Stage]
  ) {

    /** Earlier stages have other ids in the driver, so they are named by their positions. */
    def fingerprint(earlier: Seq[Stage]): String = {
      def position(stage: Stage) = earlier.indexWhere(_.id == stage.id)
      Fingerprint.of(
        plan,
        Seq(partitioning, sample.map(position)),
        {
          case StageScan(stage, columns, _) => s"stage ${position(stage)} ${columns.mkString(",")}"
          case StageBroadcast(stage, _, _) => s"broadcast ${position(stage)}"
        }
      )
    }
  }

  /** Settings that are of no concern to a stage that is already planned, and that touches no files. */
  private val NotOfStages =
    ("spark\\.sql\\.(adaptive|autoBroadcastJoinThreshold|broadcastTimeout|" +
      "binaryOutputStyle|catalog|cbo|cli|defaultCatalog|files|hive|legacy\\.parquet|orc|parquet|runSQLOnFiles|" +
      "shuffle\\.partitions|sources|statistics|storeAssignmentPolicy|variable)(\\..*)?").r

  /**
   * None unless it is a shuffle of stored rows by Spark's own deterministic code. It may throw for a
   * plan that cannot be serialised.
   */
  def pack(stage: Stage): Option[Packed] = Option.when(isPortable(stage)) {
    val parts = Parts(stage.plan, stage.partitioning, stage.sample)
    val PlanCodec.Encoded(bytes, tables, earlier) = PlanCodec.encode(parts)
    val settings = settingsOf(stage.plan.session)
    val portable =
      PortableStage(bytes, parts.fingerprint(earlier), settings, stage.isSpreadOnPurpose)
    Packed(portable, tables, earlier)
  }

  /** Those that could change what a stage's tasks compute, or how. */
  private[portable] def settingsOf(session: SparkSession): Seq[(String, String)] =
    session.conf.getAll.toList.sorted.filter { case (key, _) =>
      key == DisabledRules.Key || key.startsWith("spark.sql.") && SettingsRegistry.hasSql(key) &&
      !SQLConf.isStaticConfigKey(key) && !NotOfStages.matches(key)
    }

  private def isPortable(stage: Stage): Boolean =
    stage.getClass == classOf[Stage] && stage.partitioning.nonEmpty && stage.mayBeSampled &&
      !stage.mayReadTheDate && !UserFunctions.areIn(stage) &&
      stage.plan.collectLeaves().forall(_.isInstanceOf[Placeholder]) &&
      !stage.plan.exists(_.expressions.exists(_.exists(needsTheScript)))

  /** Spark sets `binaryOutputStyle` as it prints a script's first result, so few scripts agree on it. */
  private def needsTheScript(function: Expression): Boolean = function match {
    case _: CsvToStructs | _: StructsToCsv | _: ToPrettyString => true
    case _: XmlToStructs | _: StructsToXml => true
    case _ => SandboxedFunctions.mayNeedFiles(function)
  }
}
