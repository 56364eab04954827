package carpool.spark.lake

import java.time.Instant

import scala.util.Try

import carpool.metadata.common.UserError
import carpool.spark.clock.{ChangedDate, ClockUses}
import org.apache.spark.sql.catalyst.analysis.UnresolvedExecuteImmediate
import org.apache.spark.sql.catalyst.plans.logical.{CompoundBody, CreateView}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command.CreateViewCommand

/**
 * A script's clock has a later date than its run if it starts over after a try that ran past midnight.
 * It would then compute another day than the run is for. A statement that only stamps its rows with
 * the present time may go on.
 */
private object RunDate {
  private val EarlyCall = """(?i)\b(identifier|range)\s*\(""".r
  private val AsOf = """(?i)\b(timestamp|system_time)\s+as\s+of\s.*""".r

  /** @param began when the first attempt at the run did */
  def requireSameFor(session: SparkSession, sql: String, began: Instant, now: Instant): Unit =
    for (day <- session.withActive(ChangedDate.between(began, now)) if computesWith(session, sql))
      throw new UserError(
        s"it was not run, because it reads the clock, and this retries a run that began on $day. " +
          s"Write DATE '$day' or a parameter in place of the clock, and retry. To compute today, " +
          "give --clock real."
      )

  /** Whether the statement may do more with the clock than stamp its rows. */
  def computesWith(session: SparkSession, sql: String): Boolean =
    session.withActive {
      def reads(text: String) = ClockUses.InText.findFirstIn(text).nonEmpty
      val parsed = session.sessionState.sqlParser.parsePlan(sql)
      StatementKinds.revealed(parsed) match {
        case _ if earlyParts(sql).exists(reads) => true
        case _: CreateView | _: CreateViewCommand => false
        case dynamic: UnresolvedExecuteImmediate =>
          reads(s"$sql ${ClockUses.valueOf(session, dynamic.sqlStmtStr).getOrElse("")}")
        // To analyse these is to run them.
        case kind if kind.isInstanceOf[CompoundBody] || StatementKinds.writesUnseen(parsed) =>
          reads(sql)
        // A partition's value is no expression.
        case _ if ClockUses.TypedLiteral.findFirstIn(sql).nonEmpty => true
        case _ =>
          Try(session.sessionState.executePlan(parsed, CommandExecutionMode.SKIP).analyzed).toOption
            .exists(new ClockUses(_).areMoreThanStamps)
      }
    }

  /** The parts of a statement that Spark makes constants of while it analyses it. */
  private def earlyParts(sql: String): Iterator[String] =
    AsOf.findAllIn(sql) ++ EarlyCall.findAllMatchIn(sql).map { found =>
      val rest = sql.drop(found.end)
      val depths =
        rest.iterator.map(Map('(' -> 1, ')' -> -1).withDefaultValue(0)).scanLeft(1)(_ + _)
      rest.take(depths.takeWhile(_ > 0).size)
    }
}
