package carpool.spark.plan.jobs

import scala.collection.mutable
import scala.util.matching.Regex

import carpool.metadata.catalog.Table
import carpool.metadata.common.UserError
import carpool.spark.plan.{CachedTables, JobSettings, Snapshot}
import carpool.spark.plan.text.SeedsAndClock
import carpool.spark.plan.text.SqlText.{statementsOf, wordTextsOf, Reference, Statement, Variable}
import carpool.spark.plan.sandbox.SqlSandbox
import org.apache.spark.sql.catalyst.{InternalRow, TableIdentifier}
import org.apache.spark.sql.catalyst.analysis.{
  LocalTempView,
  PlanWithUnresolvedIdentifier,
  UnresolvedAttribute,
  UnresolvedRelation
}
import org.apache.spark.sql.catalyst.expressions.{Alias, VariableReference}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.ResolveDefaultColumns
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command.{
  ClearCacheCommand,
  CreateSQLFunctionCommand,
  CreateViewCommand,
  DropFunctionCommand,
  DropTableCommand,
  DropTempViewCommand,
  SetCommand
}
import org.apache.spark.sql.internal.SQLConf

/**
 * The statements of an SQL job. The last is its query. Those before it only prepare the job's own
 * session: none reads a row, so they can be repeated wherever the job is planned.
 */
private[plan] final class SqlScript(
    session: SparkSession,
    tables: Seq[Table],
    fixed: SeedsAndClock
) {
  import SqlScript._

  private val variables = mutable.Map.empty[String, String]

  private val cached = new CachedTables(session)

  /**
   * The analysed plans that the job's rows depend on. Besides the query, those are the commands that
   * gave variables their values, since the query shows only the values.
   */
  val sources: mutable.Buffer[LogicalPlan] = mutable.Buffer.empty

  /** The text of each statement so far, with its variables filled in. */
  val statements: mutable.Buffer[String] = mutable.Buffer.empty

  /** Whether the script reads the clock, or takes a sample without a seed. */
  def dependsOnItsNight: Boolean = fixed.wasNeededEarly || sources.exists(fixed.isNeededBy)

  // Spark's substitution would read the driver's environment, and drop a name that it doesn't know.
  session.conf.set(SQLConf.VARIABLE_SUBSTITUTE_ENABLED.key, value = false)
  private val catalog = JobCatalog.install(session, tables)

  /** Every table that a statement has named, even if the query does not read it. */
  def tablesNamed: Seq[Snapshot] = catalog.tablesNamed

  /** Carries out all but the last statement, and returns that one, analysed. */
  def prepare(text: String): LogicalPlan = {
    val all = statementsOf(text)
    if (all.isEmpty) throw new UserError("it has no query")
    all.init.foreach(statement => carryOut(parse(statement), statement.line))
    val query = parse(all.last)
    requireQuery(query)
    sources += analyse(query)
    // A command whose table is named by IDENTIFIER(...) shows what it is only once it is analysed.
    requireQuery(sources.last)
    cached.substitute(fixed.inPlan(sources.last))
  }

  private def requireQuery(plan: LogicalPlan): Unit =
    if (plan.exists(node => node.isInstanceOf[Command] || node.isInstanceOf[ParsedStatement])) {
      throw new UserError(
        "a job must end in a SELECT, whose result is its output. Leave out any INSERT or " +
          "CREATE TABLE: `carpool get` fetches the output, and a job that `needs` it reads it as a table"
      )
    }

  private def carryOut(command: LogicalPlan, line: Int): Unit = command match {
    case named: PlanWithUnresolvedIdentifier => carryOut(analysedCommand(named), line)
    case SetCommand(Some((key, Some(value)))) => set(key, value)
    case view: CreateViewCommand if view.viewType == LocalTempView => run(view)
    case function: CreateSQLFunctionCommand if function.isTemp => run(function)
    case function: DropFunctionCommand if function.isTemp => run(function)
    case variable: CreateVariable =>
      sources += analysedCommand(variable)
      run(fixed.inPlan(sources.last))
    case assignment: SetVariable => assign(assignment, line)
    case drop: DropView => carryOut(analysedCommand(drop), line)
    case drop: DropTableCommand if drop.isView =>
      if (catalog.find(drop.tableName.database.toSeq, drop.tableName.table).nonEmpty) {
        throw new UserError(
          s"line $line: ${drop.tableName.table} is a table, not a view: see `carpool drop`"
        )
      }
      run(drop)
    case _: DropTempViewCommand | _: DropVariable => run(command)
    case cache: CacheTableAsSelect =>
      run(viewOf(cache))
      cached.add(
        cache.tempViewName,
        fixed.inPlan(analyse(UnresolvedRelation(Seq(cache.tempViewName))))
      )
    case cache: CacheTable =>
      cached.add(cache.multipartIdentifier.mkString("."), fixed.inPlan(analyse(cache.table)))
    case uncache: UncacheTable =>
      analysedCommand(uncache) match {
        case found: UncacheTable =>
          cached.remove(fixed.inPlan(JobCatalog.withStoredTables(found.table)))
        case _ => // IF EXISTS, and it does not.
      }
    case ClearCacheCommand => cached.clear()
    // Tables are always up to date and have their sizes. These only need their table to exist.
    case _: RefreshTable | _: AnalyzeTable | _: AnalyzeColumn => analysedCommand(command)
    case _ =>
      throw new UserError(
        s"line $line: Carpool does not run this statement in an SQL job. Before its one SELECT a " +
          "job can only have SET, DECLARE, CACHE TABLE and temporary views and functions. " +
          "Make another SELECT a job of its own, or use a program"
      )
  }

  /** Only a value that Spark's optimiser can work out, since no task may run while a job is planned. */
  private def assign(parsed: SetVariable, line: Int): Unit = {
    def optimised(plan: LogicalPlan) = session.sessionState.executePlan(plan).optimizedPlan
    val assignment = analyse(withClockDefaults(parsed)).asInstanceOf[SetVariable]
    val withLocalRow = optimised(fixed.inPlan(assignment.sourceQuery)).transform {
      case _: OneRowRelation =>
        LocalRelation(Nil, Seq(InternalRow.empty))
    }
    optimised(withLocalRow) match {
      case values: LocalRelation =>
        sources += assignment.sourceQuery
        run(assignment.copy(sourceQuery = values))
      case _ =>
        throw new UserError(
          s"line $line: Carpool does not run a SET VAR whose value takes a query of its own. " +
            "Put that query in the job's SELECT as a subquery, or in a temporary view"
        )
    }
  }

  /** Spark's analyser would work out a `DEFAULT` that reads the clock, by the real one. */
  private def withClockDefaults(parsed: SetVariable): SetVariable = parsed.sourceQuery match {
    case row @ Project(values, _: OneRowRelation) =>
      val variables = analyse(parsed).asInstanceOf[SetVariable].targetVariables
      val spelledOut = values.zip(variables).map {
        case (word: UnresolvedAttribute, variable: VariableReference)
            if ResolveDefaultColumns.isExplicitDefaultColumn(word) =>
          val default =
            session.sessionState.sqlParser.parseExpression(variable.varDef.defaultValueSQL)
          Some(Alias(default, word.name)())
            .filter(value => fixed.isNeededBy(analyse(row.copy(projectList = Seq(value)))))
            .getOrElse(word)
        case (value, _) => value
      }
      parsed.copy(sourceQuery = row.copy(projectList = spelledOut))
    case _ => parsed
  }

  private def analyse(query: LogicalPlan): LogicalPlan =
    JobCatalog.withStoredTables(analysedCommand(query))

  private def analysedCommand(parsed: LogicalPlan): LogicalPlan =
    session.sessionState.executePlan(parsed, CommandExecutionMode.SKIP).analyzed

  def set(key: String, value: String): Unit = {
    val name = key.stripPrefix("hivevar:")
    variables(name) = value
    JobSettings.set(session, name, value)
  }

  private def run(command: LogicalPlan): Unit =
    session.sessionState.executePlan(command).assertCommandExecuted()

  private def parse(statement: Statement): LogicalPlan = {
    val filled = Variable.replaceAllIn(
      statement.text,
      found => Regex.quoteReplacement(variables.getOrElse(found.group(1), found.matched))
    )
    // Elsewhere than in quotes it is part of a comment, or a syntax error.
    unfilledIn(filled).foreach { name =>
      throw new UserError(
        s"line ${statement.line}: Carpool does not run a statement with $name, which the job has " +
          "not SET. Spark would put nothing there, or a value from its driver. SET it, or write " +
          "'$' || '{...}' for the text itself"
      )
    }
    statements += filled
    def planOf(text: String) =
      session.sessionState.sqlParser.parsePlan(statement.copy(text = text).atItsLine)
    val parsed = planOf(filled) match {
      case setting: SetCommand => setting
      case asWritten =>
        val timed = fixed.inText(filled)
        if (timed == filled) asWritten else planOf(timed)
    }
    SqlSandbox.checkStatement(parsed)
  }
}

private[plan] object SqlScript {

  /** As Spark makes it for `CACHE TABLE name AS query`. */
  private def viewOf(cache: CacheTableAsSelect) = CreateViewCommand(
    TableIdentifier(cache.tempViewName),
    userSpecifiedColumns = Nil,
    comment = None,
    collation = None,
    properties = Map.empty,
    originalText = Some(cache.originalText),
    cache.plan,
    allowExisting = false,
    replace = false,
    LocalTempView,
    isAnalyzed = cache.isAnalyzed,
    referredTempFunctions = cache.referredTempFunctions
  )

  private def unfilledIn(text: String): Option[String] =
    wordTextsOf(text).flatMap(Reference.findFirstIn).headOption
}
