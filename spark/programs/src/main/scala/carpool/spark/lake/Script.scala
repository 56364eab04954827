package carpool.spark.lake

import java.nio.charset.StandardCharsets.UTF_8

import scala.util.control.NonFatal

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.jobs.Redactor
import carpool.spark.plan.text.SqlText
import carpool.spark.plan.text.SqlText.Statement
import org.apache.commons.lang3.StringUtils
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.{ResetCommand, SetCommand}
import org.apache.spark.sql.internal.VariableSubstitution

/**
 * The statements of an SQL script, which are indexed from 0. Making it finds bad syntax, bad settings
 * and missing variables, and changes nothing in `session`.
 *
 * @param file how messages name the script
 * @param basis what decides the statements' effects besides their text, such as which metastore
 * @param redactor knows the job's passwords, which its parameters may have put in the text
 * @param sandbox none if the script may run code
 */
final class Script(
    session: SparkSession,
    val file: String,
    text: String,
    basis: String,
    redactor: Redactor = Redactor.NONE,
    private[lake] val sandbox: Option[ScriptSandbox] = None
) {
  import Script._

  private val statements = SqlText.statementsOf(text).toIndexedSeq
  if (statements.isEmpty) throw new UserError(s"$file has no statement")

  private val (plans, substituted) = {
    val scratch = session.newSession()
    statements.indices.map { index =>
      reportingFailure(index, finished = 0)(scratch.withActive(parse(scratch, statements(index))))
    }.unzip
  }

  private val digests = substituted.scanLeft(digestOf(basis))((all, next) => digestOf(all + next))

  private val digestsOfRest = substituted.scanRight("")((next, rest) => digestOf(rest + next))

  def size: Int = statements.size

  /** Spark's errors for this text name the file's lines. */
  def sql(index: Int): String = statements(index).atItsLine

  def callsJava: Boolean = substituted.exists(JavaCall.findFirstIn(_).nonEmpty)

  def parsed(index: Int): LogicalPlan = plans(index)

  /** Call it just before a statement runs, since dynamic SQL may have reset its variables. */
  private[lake] def prepare(running: SparkSession, index: Int): Unit = {
    requireSupported(statements(index), running)
    sandbox.foreach(_.prepare(running))
  }

  /** Changes with the basis and with the first `count` statements. Empty if there are fewer. */
  def digestOfFirst(count: Int): String = digests.lift(count).getOrElse("")

  /** Changes with the basis and with every statement but that one. */
  def digestAround(index: Int): String =
    digestOf(digestOfFirst(index) + digestsOfRest.lift(index + 1))

  def placeOf(index: Int): String = {
    val Statement(sql, line) = statements(index)
    val withoutPasswords = Redactor.ofCommand(sql, java.util.Map.of()).redact(redactor.redact(sql))
    val start = StringUtils.abbreviate(StringUtils.normalizeSpace(withoutPasswords), MaxShownChars)
    s"$file, line $line, statement ${index + 1} of $size: $start"
  }

  /** @param finished how many statements have taken effect */
  def reportingFailure[T](index: Int, finished: Int)(body: => T): T =
    try body
    catch {
      case NonFatal(failure) =>
        throw new UserError(
          s"error in ${placeOf(index)}\n${reasonOf(failure)}\n${effectOf(finished)}"
        )
    }

  /** Gives its plan, and its text with the variables' values. */
  private def parse(scratch: SparkSession, statement: Statement): (LogicalPlan, String) = {
    requireSupported(statement, scratch)
    sandbox.foreach(_.checkVariablesIn(statement.text))
    val plan = scratch.sessionState.sqlParser.parsePlan(statement.atItsLine)
    sandbox.foreach(_.check(plan))
    val substituted = new VariableSubstitution().substitute(statement.text)
    if (isAssignment(plan) || plan.isInstanceOf[ResetCommand]) scratch.sql(statement.text)
    plan -> substituted
  }
}

object Script {
  private val JavaCall = "(?i)java_method|reflect".r
  private val MaxShownChars = 100
  private val MaxReasonLines = 8

  private[lake] def isAssignment(plan: LogicalPlan): Boolean = plan match {
    case SetCommand(Some((_, Some(_)))) => true
    case _ => false
  }

  private[lake] def effectOf(finished: Int): String = finished match {
    case 0 => "No earlier statement has run."
    case 1 => "Statement 1 took effect."
    case _ => s"Statements 1 to $finished took effect."
  }

  private[lake] def reasonOf(failure: Throwable): String = {
    val messages = Seq(failure, ExceptionUtils.getRootCause(failure)).map {
      case analysis: AnalysisException => analysis.getSimpleMessage
      case other => Option(other.getMessage).getOrElse(s"$other")
    }
    val shown = if (messages.head.contains(messages.last)) messages.take(1) else messages
    shown.flatMap(_.strip.linesIterator.take(MaxReasonLines)).mkString("\n")
  }

  private[lake] def digestOf(text: String): String = Digest.of(text.getBytes(UTF_8)).hex

  private def requireSupported(statement: Statement, session: SparkSession): Unit = {
    val words = SqlText.wordTextsOf(statement.text)
    if (words.head.equalsIgnoreCase("BEGIN"))
      throw new UserError("Carpool does not run BEGIN ... END in a script. Use a program")
    SqlText.Reference.findAllIn(words.mkString).foreach {
      case SqlText.Variable(name) if session.sessionState.conf.contains(name) =>
      // Spark would put nothing there, or a value from a node's environment.
      case other => throw new UserError(s"$other has no value. Give one with --set, or SET it")
    }
  }
}
