package carpool.spark.lake

import java.time.Instant

import carpool.metadata.common.UserError
import carpool.spark.clock.ClockUses
import org.apache.spark.sql.catalyst.analysis.RelationTimeTravel
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.TimestampType

/**
 * A table's snapshots have the real time, and the clock of a script's later try stands still. So
 * `TIMESTAMP AS OF now()` would miss what the run has written since that clock stopped.
 */
private object TimeTravel {
  private val AsOf = """(?i)\bas\s+of\b""".r

  /** Refuses a statement that travels, by the clock, to `stopped` or later. */
  def requireBefore(session: SparkSession, sql: String, stopped: Instant): Unit = {
    def isBetweenThenAndNow(time: Expression) = {
      val asked = Cast(time, TimestampType)
      And(GreaterThanOrEqual(asked, Literal(stopped)), LessThan(asked, Literal(Instant.now)))
    }
    def mayMissSnapshots =
      ClockUses
        .operatorsIn(StatementKinds.revealed(session.sessionState.sqlParser.parsePlan(sql)))
        .exists {
          case RelationTimeTravel(_, Some(time), _) =>
            ClockUses.valueOf(session, isBetweenThenAndNow(time)).contains(true)
          case _ => false
        }
    if (
      Seq(AsOf, ClockUses.InText)
        .forall(_.findFirstIn(sql).nonEmpty) && session.withActive(mayMissSnapshots)
    )
      throw new UserError(
        s"it was not run, because it reads a table as of now, and this run's clock stands at $stopped. " +
          "It would miss what has been written since. Leave out AS OF to read the latest rows, or " +
          "write a time in place of the clock, and retry."
      )
  }
}
