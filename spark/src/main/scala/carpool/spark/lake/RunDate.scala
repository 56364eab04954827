package carpool.spark.lake

import java.time.{Instant, LocalDate}

import scala.util.Try

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{CompoundBody, CreateView}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command.CreateViewCommand

/**
 * A script reads the real clock, as in Spark. So its retry on a later date would compute another day
 * than the run is for. A statement that only stamps its rows with the present time may go on.
 */
private object RunDate {
  private val ClockFunction =
    """(?i)\b(current_date|curdate|current_timestamp|localtimestamp|now\s*\()""".r

  /** @param began when the first attempt at the run did */
  def requireSameFor(session: SparkSession, sql: String, began: Instant): Unit = {
    val zone = DateTimeUtils.getZoneId(session.sessionState.conf.sessionLocalTimeZone)
    val day = LocalDate.ofInstant(began, zone)
    lazy val parsed = session.sessionState.sqlParser.parsePlan(sql)
    def computesWithClock = StatementKinds.revealed(parsed) match {
      case _: CreateView | _: CreateViewCommand => false
      // To analyse these is to run them.
      case kind if kind.isInstanceOf[CompoundBody] || StatementKinds.writesUnseen(parsed) =>
        ClockFunction.findFirstIn(sql).nonEmpty
      case _ =>
        Try(session.sessionState.executePlan(parsed, CommandExecutionMode.SKIP).analyzed).toOption
          .exists(computes)
    }
    if (day != LocalDate.now(zone) && session.withActive(computesWithClock))
      throw new UserError(
        s"it was not run, because it reads the clock, and this retries a run that began on $day. " +
          s"Write DATE '$day' or a parameter in place of the clock, and retry. To compute today, " +
          "give a new --run-id."
      )
  }

  private def computes(plan: QueryPlan[_]): Boolean =
    plan.expressions.exists(it => !isStamp(it) && it.exists(readsClock)) ||
      (plan.children ++ plan.innerChildren).exists {
        case below: QueryPlan[_] => computes(below)
        case _ => false
      }

  private def isStamp(column: Expression): Boolean = column match {
    case Alias(child, _) => isStamp(child)
    case other => readsClock(other) && !other.isInstanceOf[CurrentDate]
  }

  private def readsClock(expression: Expression): Boolean = expression match {
    case _: CurrentDate | _: CurrentTimestamp | _: Now | _: LocalTimestamp => true
    case _ => false
  }
}
