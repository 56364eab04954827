package carpool.spark.clock

import java.time.{Instant, LocalDate}

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.internal.SQLConf

/**
 * A retry that has the real time on a later date would compute another day than its run is for. So a
 * query may then only stamp its rows with the clock, until its user has chosen one.
 */
object ChangedDate {

  /** The first attempt's date in the active session's time zone, unless that is still the date. */
  def between(began: Instant, now: Instant): Option[LocalDate] = {
    val zone = DateTimeUtils.getZoneId(SQLConf.get.sessionLocalTimeZone)
    Some(LocalDate.ofInstant(began, zone)).filter(_ != LocalDate.ofInstant(now, zone))
  }

  def check(began: Instant, now: Instant)(computesWithTheClock: => Boolean): Unit =
    for (day <- between(began, now) if computesWithTheClock)
      throw new UserError(
        s"a query was not run, because it reads the clock, and this retries a run that began on $day. " +
          "Retry with --clock run to compute that day, or with --clock real to compute today. " +
          "Or write a parameter in place of the clock."
      )
}
