package carpool.spark.lake

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.{CodeInSql, Job, SparkSettings}
import carpool.metadata.jobs.SparkSettings.Scope
import carpool.spark.plan.text.SqlText
import carpool.spark.plan.sandbox.SqlSandbox.refusal
import carpool.spark.plan.sandbox.{SandboxedFunctions, SqlSandbox}
import org.apache.spark.sql.catalyst.analysis.{
  PlanWithUnresolvedIdentifier,
  UnresolvedPartitionSpec,
  UnresolvedRelation
}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.{CreateTableLikeCommand, SetCommand}
import org.apache.spark.sql.execution.datasources.CreateTempViewUsing
import org.apache.spark.sql.internal.SQLConf

/**
 * Keeps a script to its catalog's tables, as [[SqlSandbox]] does an SQL job. It may make, change and
 * drop tables, but it can neither run code nor name a file.
 *
 * @param submitted the names of the settings that the job was given
 */
final class ScriptSandbox(submitted: Set[String]) {
  import ScriptSandbox._

  private[lake] def install(session: SparkSession): Unit = SqlSandbox.refuseCode(session)

  /** Call it before each statement, since a `RESET` undoes it. */
  private[lake] def prepare(session: SparkSession): Unit =
    session.conf.set(SQLConf.RUN_SQL_ON_FILES.key, value = false)

  private[lake] def checkVariablesIn(text: String): Unit =
    SqlText.Reference
      .findAllIn(text)
      .flatMap(SqlText.Variable.findAllMatchIn)
      .foreach(found => checkReadable(found.group(1)))

  private[lake] def check(parsed: LogicalPlan): Unit = checkAllIn(parsed)

  /** Plans lie in children, in expressions and in other fields, as those of `WITH` and `EXPLAIN` do. */
  private def checkAllIn(part: Any): Unit = part match {
    case hidden: PlanWithUnresolvedIdentifier =>
      checkAllIn(hidden.identifierExpr)
      checkAllIn(hidden.planBuilder(Seq("computed"), hidden.children))
    case several: Iterable[_] => several.foreach(checkAllIn)
    case node: Product =>
      checkOne(node)
      node.productIterator.foreach(checkAllIn)
    case _ =>
  }

  private def checkOne(part: Product): Unit = part match {
    case SetCommand(Some((key, Some(value)))) => checkSetting(key.stripPrefix("hivevar:"), value)
    case SetCommand(Some((key, None))) => checkReadable(key)
    case SetCommand(None) => throw refusal("SET reads the settings of the pool's processes")
    case _: ScriptTransformation => throw SqlSandbox.commandRefusal
    case _: CreateTempViewUsing | _: InsertIntoDir => throw refusal(NamesFiles)
    // Only for a better message than Spark's, which is that there is no such table.
    case UnresolvedRelation(Seq(_, path), _, _) if path.contains('/') => throw refusal(NamesFiles)
    case table: UnresolvedRelation => checkOptions(table.options.asScala)
    case table: UnresolvedTableSpec =>
      val options = table.optionExpression.options.map { case (key, value) => key -> s"$value" }
      checkTable(table.location, table.provider, table.properties ++ options)
    case like: CreateTableLikeCommand =>
      if (like.fileFormat.serde.nonEmpty) throw refusal(NamesAClass)
      checkTable(like.fileFormat.locationUri, like.provider, like.properties)
    case serde: SerdeInfo =>
      if (serde.serde.nonEmpty || serde.formatClasses.nonEmpty) throw refusal(NamesAClass)
      checkOptions(serde.serdeProperties)
    case UnresolvedPartitionSpec(_, Some(_)) => throw refusal(NamesFiles)
    case database: CreateNamespace => checkOptions(database.properties)
    case view: CreateView => checkOptions(view.properties)
    case change: SetTableProperties => checkOptions(change.properties)
    case statement @ (_: Command | _: ParsedStatement) =>
      val name = statement.getClass.getSimpleName.stripSuffix("$").stripSuffix("Command")
      if (!Allowed.matches(name)) throw refusal(s"the statement ($name) may name code or files")
    case plan: LogicalPlan => SqlSandbox.checkOperator(plan)
    case _ =>
  }

  /** The process's own settings include Spark's secret. */
  private def checkReadable(key: String): Unit =
    if (isOfProcess(key) && !submitted(key) || key.matches("(?is)(env|system):.*"))
      throw refusal(s"the statement reads $key from the settings of the pool's processes")
}

object ScriptSandbox {
  private val NamesFiles = "the statement names files outside the catalog's tables"
  private val NamesAClass = "the statement names a class to load"

  /** Spark's commands that reach only the session and the catalog's tables. */
  private val Allowed = Seq(
    "(Show|Describe|Analyze|CommentOn|Truncate|CacheTable)\\w*|Explain|Reset|ClearCache|UncacheTable",
    "SetCatalog|SetNamespace|SetCatalogAndNamespace|(Create|Set|Drop)Variable",
    "CreateView|AlterViewAs|CreateUserDefinedFunction|CreateSQLFunction",
    "(Create|Replace)Table(AsSelect)?|RefreshTable|RenameTable|RepairTable|UnsetTableProperties",
    "Drop(Table|View|Function|Namespace)|(Add|Alter|Drop|Replace)Columns|RenameColumn",
    "(Add|Drop|Recover|Rename)Partitions|InsertIntoStatement|UpdateTable|DeleteFromTable|MergeIntoTable"
  ).mkString("|").r

  private val Formats = "(?i)avro|csv|delta|hive|iceberg|json|orc|parquet|text".r

  /** Of a table, a view or a scan. A view's properties hold the settings under which it is read. */
  private val OptionOfFilesOrCode =
    "(?i)(view|spark)\\..*|.*(path|location|ur[il]|dir|class|impl|serde|putformat|handler|factory|provider).*".r

  private val OptionOfCodec = "(?i).*(compress|codec).*".r

  /** Spark hands each of a session's settings to Hadoop and Hive, for which many name a class or a path. */
  private val SettingOfLibrary =
    "(avro|dfs|fs|hadoop|hive|io|javax|mapred|mapreduce|orc|parquet|spark\\.hive)\\..*".r

  private val Word = "[\\w-]*".r

  @volatile private var active = false

  /** Whether this process is running a script in a sandbox. */
  private[lake] def isOn: Boolean = active

  /**
   * Runs `body` with the job's sandbox if it has one. A script
   * on a lake is code unless its job says otherwise, and any other script is not.
   */
  def around[T](job: Job, isOnALake: Boolean)(body: Option[ScriptSandbox] => T): T =
    if (CodeInSql.isAllowed(job, isOnALake)) body(None)
    else {
      active = true
      try
        SandboxedFunctions.whileProcessIsRestricted {
          body(Some(new ScriptSandbox(job.settings.keySet.asScala.toSet)))
        }
      finally active = false
    }

  private def isOfProcess(key: String): Boolean =
    key.startsWith("spark.carpool.") || key.startsWith("spark.") &&
      !Seq(Scope.SQL, Scope.USER_DEFINED).contains(SparkSettings.ruleFor(key).scope)

  private def checkTable(
      location: Option[Any],
      provider: Option[String],
      options: Map[String, String]
  ): Unit = {
    if (location.nonEmpty) throw refusal(NamesFiles)
    for (name <- provider if !Formats.matches(name))
      throw refusal(s"USING $name may reach outside the catalog's tables")
    checkOptions(options)
  }

  private def checkOptions(options: Iterable[(String, String)]): Unit =
    for ((key, value) <- options) {
      if (OptionOfFilesOrCode.matches(key) || OptionOfCodec.matches(key) && !Word.matches(value))
        throw refusal(s"the option $key may name files or a class")
    }

  private def checkSetting(key: String, value: String): Unit = {
    if (key == SQLConf.RUN_SQL_ON_FILES.key)
      throw refusal(s"$key lets SQL read files by their paths")
    if ((isOfProcess(key) || SettingOfLibrary.matches(key)) && !Word.matches(value))
      throw refusal(s"the setting $key may name files or a class")
    SqlSandbox.checkSetting(key, value)
  }
}
