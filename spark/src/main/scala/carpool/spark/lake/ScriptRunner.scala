package carpool.spark.lake

import scala.util.control.NonFatal

import carpool.metadata.common.UserError
import carpool.metadata.jobs.Redactor
import carpool.spark.plan.SqlText
import carpool.spark.plan.SqlText.Statement
import carpool.spark.program.compat.WriteRecorder
import org.apache.commons.lang3.StringUtils
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.analysis.{PersistedView, UnresolvedExecuteImmediate}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.{CreateViewCommand, SetCommand}
import org.apache.spark.sql.execution.{HiveResult, SQLExecution}

/**
 * Runs the statements of an SQL script in order, and prints the rows of its queries, as
 * `spark-sql -f` does.
 *
 * @param file how messages name the script
 */
final class ScriptRunner(session: SparkSession, file: String, text: String) {
  import ScriptRunner._

  private val statements = SqlText.statementsOf(text).toIndexedSeq

  def run(print: String => Unit): Unit = {
    if (statements.isEmpty) throw new UserError(s"$file has no statement")
    val plans = parseAll()
    for ((statement, index) <- statements.zipWithIndex) {
      // If the process is killed, its log says how far it had come.
      System.err.println(s"running ${placeOf(index)}")
      reportingFailure(index, finished = index) {
        if (mayWrite(plans(index))) WriteRecorder.current.foreach(_.beginProgram())
        val query = session.sql(statement.atItsLine).queryExecution
        if (!isAssignment(plans(index))) {
          SQLExecution
            .withNewExecutionId(query)(HiveResult.hiveResultString(query.executedPlan))
            .foreach(print)
        }
      }
    }
  }

  /** Finds bad syntax, bad settings and missing variables before the first statement runs. */
  private def parseAll(): Seq[LogicalPlan] = {
    val scratch = session.newSession()
    for ((statement, index) <- statements.zipWithIndex)
      yield reportingFailure(index, finished = 0)(scratch.withActive {
        requireSupported(statement, name => scratch.conf.getOption(name).nonEmpty)
        val plan = scratch.sessionState.sqlParser.parsePlan(statement.atItsLine)
        if (isAssignment(plan)) scratch.sql(statement.text)
        plan
      })
  }

  private def reportingFailure[T](index: Int, finished: Int)(body: => T): T =
    try body
    catch {
      case NonFatal(failure) =>
        val effect = finished match {
          case 0 => "No earlier statement has run."
          case 1 => "Statement 1 took effect."
          case _ => s"Statements 1 to $finished took effect."
        }
        throw new UserError(s"error in ${placeOf(index)}\n${reasonOf(failure)}\n$effect")
    }

  private def placeOf(index: Int): String = {
    val Statement(sql, line) = statements(index)
    val withoutPasswords = Redactor.ofCommand(sql, java.util.Map.of()).redact(sql)
    val start = StringUtils.abbreviate(StringUtils.normalizeSpace(withoutPasswords), MaxShownChars)
    s"$file, line $line, statement ${index + 1} of ${statements.size}: $start"
  }
}

private object ScriptRunner {
  private val MaxShownChars = 100
  private val MaxReasonLines = 8

  private def requireSupported(statement: Statement, isSet: String => Boolean): Unit = {
    val words = SqlText.wordTextsOf(statement.text)
    if (words.head.equalsIgnoreCase("BEGIN"))
      throw new UserError("Carpool does not run BEGIN ... END in a script. Use a program")
    SqlText.Reference.findAllIn(words.mkString).foreach {
      case SqlText.Variable(name) if isSet(name) =>
      // Spark would put nothing there, or a value from a node's environment.
      case other => throw new UserError(s"$other has no value. Give one with --set, or SET it")
    }
  }

  private def isAssignment(plan: LogicalPlan): Boolean = plan match {
    case SetCommand(Some((_, Some(_)))) => true
    case _ => false
  }

  /** Until a script reaches such a statement, the pool may start it again after a fault. */
  private def mayWrite(parsed: LogicalPlan): Boolean = parsed.exists {
    case _: SetCommand | _: SetCatalogAndNamespace => false
    case view: CreateViewCommand => view.viewType == PersistedView
    case _: Command | _: ParsedStatement | _: Call | _: UnresolvedExecuteImmediate => true
    case _ => false
  }

  private def reasonOf(failure: Throwable): String = {
    val messages = Seq(failure, ExceptionUtils.getRootCause(failure)).map {
      case analysis: AnalysisException => analysis.getSimpleMessage
      case other => Option(other.getMessage).getOrElse(s"$other")
    }
    val shown = if (messages.head.contains(messages.last)) messages.take(1) else messages
    shown.flatMap(_.strip.linesIterator.take(MaxReasonLines)).mkString("\n")
  }
}
