package carpool.spark.plan

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.matching.Regex

import carpool.pool.UserError
import org.antlr.v4.runtime.{CharStreams, Token}
import org.antlr.v4.runtime.misc.Interval
import org.apache.spark.sql.catalyst.analysis.LocalTempView
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.{
  CreateSQLFunctionCommand,
  CreateViewCommand,
  SetCommand
}
import org.apache.spark.sql.internal.SQLConf

/**
 * The statements of an SQL job. The last is its query. Those before it only prepare the job's own
 * session: none reads a row, so they can be repeated wherever the job is planned.
 */
private final class SqlScript(session: SparkSession) {
  import SqlScript._

  private val variables = mutable.Map.empty[String, String]

  /** The commands that have given variables their values, analysed. A query shows only the values. */
  val declarations: mutable.Buffer[LogicalPlan] = mutable.Buffer.empty

  // Spark's substitution would read the driver's environment, and drop a name that it doesn't know.
  session.conf.set(SQLConf.VARIABLE_SUBSTITUTE_ENABLED.key, value = false)
  // So that a view can take the name of a table that it reads.
  session.conf.set(SQLConf.STORE_ANALYZED_PLAN_FOR_VIEW.key, value = true)

  /** Carries out all but the last statement, and returns that one, parsed. */
  def prepare(text: String): LogicalPlan = {
    val all = statementsOf(text.stripPrefix(ByteOrderMark))
    if (all.isEmpty) throw new UserError("it has no query")
    all.init.foreach(carryOut)
    val query = parse(all.last)
    if (query.exists(node => node.isInstanceOf[Command] || node.isInstanceOf[ParsedStatement])) {
      throw new UserError(
        "a job must end in a SELECT, whose result is its output. Leave out any INSERT or " +
          "CREATE TABLE: `carpool get` fetches the output, and a job that `needs` it reads it as a table"
      )
    }
    query
  }

  private def carryOut(statement: Statement): Unit = parse(statement) match {
    case SetCommand(Some((key, Some(value)))) => set(key, value)
    case view: CreateViewCommand if view.viewType == LocalTempView => run(view.copy(replace = true))
    case cached: CacheTableAsSelect =>
      val view = s"CREATE TEMP VIEW `${cached.tempViewName}` AS ${cached.originalText}"
      carryOut(statement.copy(text = view))
    case function: CreateSQLFunctionCommand if function.isTemp => run(function)
    case variable: CreateVariable => declarations += run(variable)
    case drop: DropView => run(drop)
    // These change no result.
    case _: CacheTable | _: UncacheTable | _: RefreshTable | _: AnalyzeTable | _: AnalyzeColumn =>
    case _ =>
      throw new UserError(
        s"line ${statement.line}: before its one SELECT a job can only have SET, DECLARE and " +
          "temporary views and functions. Make another SELECT a job of its own"
      )
  }

  def set(key: String, value: String): Unit = {
    variables(key.replaceFirst(Namespace, "")) = value
    JobSettings.set(session, key, value)
  }

  private def run(command: LogicalPlan): LogicalPlan = {
    val execution = session.sessionState.executePlan(command)
    execution.assertCommandExecuted()
    execution.analyzed
  }

  private def parse(statement: Statement): LogicalPlan = {
    val filled = Variable.replaceAllIn(
      statement.text,
      found => Regex.quoteReplacement(variables.getOrElse(found.group(1), found.matched))
    )
    // The newlines make errors name the line of the file.
    val parsed = session.sessionState.sqlParser.parsePlan("\n" * (statement.line - 1) + filled)
    SqlSandbox.checkStatement(parsed)
  }
}

private object SqlScript {
  private final case class Statement(text: String, line: Int)

  private val Namespace = "^(?:hivevar|hiveconf|spark):"
  private val Variable = s"""\\$$\\{(?:${Namespace.tail})?([^}]+)}""".r
  private val ByteOrderMark = 0xfeff.toChar.toString

  /** By Spark's own lexer, which knows a semicolon from one in a string or a comment. */
  private def statementsOf(text: String): Seq[Statement] = {
    val chars = CharStreams.fromString(text)
    // It knows the R of a raw string only in upper case.
    val lexer = new SqlBaseLexer(CharStreams.fromString(text.replace('r', 'R')))
    lexer.removeErrorListeners()
    val tokens = lexer.getAllTokens.asScala.toList.filter(_.getChannel == Token.DEFAULT_CHANNEL)
    if (lexer.has_unclosed_bracketed_comment) throw new UserError("a /* comment is never closed")
    val statements = List.unfold(tokens) { left =>
      val (statement, rest) = left.span(_.getType != SqlBaseLexer.SEMICOLON)
      Option.when(left.nonEmpty)(statement -> rest.drop(1))
    }
    statements.filter(_.nonEmpty).map { words =>
      val span = Interval.of(words.head.getStartIndex, words.last.getStopIndex)
      Statement(chars.getText(span), words.head.getLine)
    }
  }
}
