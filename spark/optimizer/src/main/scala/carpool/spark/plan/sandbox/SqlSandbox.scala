package carpool.spark.plan.sandbox

import org.apache.spark.sql.catalyst.analysis.UnresolvedExecuteImmediate
import org.apache.spark.sql.catalyst.plans.logical.{
  Call,
  CompoundBody,
  LogicalPlan,
  ScriptTransformation
}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{CodeInSql, Job}

/**
 * Keeps an SQL job to what its reader expects of SQL: it reads the pool's tables and gives rows.
 *
 * It does not look at the job's text. Functions are replaced in the session's registry, and
 * operators are refused by its planner, so it makes no difference whether they are reached through
 * a view, a function, a variable or `IDENTIFIER`. Statements such as `ADD JAR` and `CREATE
 * FUNCTION ... AS 'class'` are not on [[SqlScript]]'s list. See journal/safe-by-default.md.
 */
private[spark] object SqlSandbox {

  /** Spark makes an object of the class that such a setting names. */
  private val NamesAClass =
    "spark\\.sql\\.(catalog\\..*|.*(Class|[.]class|Providers?|Rules|[.]extensions|[.]impl))".r

  /** Call it on the job's own session, before any statement runs. */
  def install(session: SparkSession, job: Job): Unit = if (!CodeInSql.isAllowed(job)) {
    session.experimental.extraStrategies +:= Scans
    refuseCode(session)
  }

  /** Refuses the functions that reach code or files, and `TRANSFORM`, even in a view. */
  def refuseCode(session: SparkSession): Unit = {
    SandboxedFunctions.restrict(session)
    session.experimental.extraStrategies +:= Commands
  }

  /**
   * Refuses the statements that Spark carries out as it analyses them. They look like queries, but
   * can run any command, and so would pass by [[SqlScript]]'s list.
   */
  def checkStatement(parsed: LogicalPlan): LogicalPlan = {
    parsed.foreachWithSubqueries(checkOperator)
    parsed
  }

  def checkOperator(parsed: LogicalPlan): Unit = parsed match {
    case _: UnresolvedExecuteImmediate | _: CompoundBody | _: Call =>
      throw new UserError(
        "Carpool does not run EXECUTE IMMEDIATE, CALL or BEGIN ... END in an SQL job, because they " +
          "can run any statement. Write the query itself, with IDENTIFIER() for a computed name, or use a program"
      )
    case _ =>
  }

  /** Refuses a setting that would load code or reveal the driver's, whatever the job is allowed. */
  def checkSetting(key: String, value: String): Unit = {
    def refuse(reason: String) = throw new UserError(s"an SQL job cannot set $key: $reason")
    // A flag names no class, even if it is called raiseErrorWithoutErrorClass.
    val isFlag = value.trim.toBooleanOption.nonEmpty
    if (NamesAClass.matches(key) && !key.endsWith("excludedRules") && !isFlag)
      refuse("it names code to load. Use a PySpark script or a jar")
    if (value.contains("${"))
      refuse("Spark would fill in the ${...} in its value from the driver's own settings")
  }

  private object Commands extends Refusing({ case _: ScriptTransformation => commandRefusal })

  private object Scans
      extends Refusing({ case _: LogicalRelation | _: DataSourceV2ScanRelation =>
        refusal("the query reads from outside the pool's tables")
      })

  private class Refusing(objection: PartialFunction[LogicalPlan, UserError]) extends SparkStrategy {

    /** Other strategies take several operators at once, so the whole tree is looked at. */
    override def apply(plan: LogicalPlan): Seq[SparkPlan] =
      plan.collectFirst(objection).fold(Nil)(throw _)
  }

  def commandRefusal: UserError = refusal("TRANSFORM, MAP and REDUCE run a command")

  def refusal(what: String) = new UserError(
    s"$what, which an SQL job may not do unless you allow it. If you trust this job as you would a " +
      s"program, run it with --conf ${CodeInSql.SETTING}=true, or explain it with --run-code"
  )
}
