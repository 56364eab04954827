package carpool.spark.clock

import java.time.{Instant, LocalDate, ZoneId}

import scala.jdk.OptionConverters._

import carpool.metadata.common.UserError
import carpool.metadata.jobs.Job
import carpool.metadata.journal.RetryClock
import carpool.metadata.journal.RetryClock.RealReader
import carpool.spark.common.Settings
import org.apache.spark.sql.catalyst.util.DateTimeUtils

/**
 * A program whose own code reads the real clock does so in a retry too. No time then suits a job that
 * needs it: with the run's time it misses the program's stamps, and with the real time its "last
 * hour" has moved. So that job may not compute with the clock until its user has chosen.
 */
final class ClockGap(reader: RealReader) {
  def since: Instant = reader.since

  /**
   * Throws if the job's result may depend on the gap.
   *
   * @param uses whether the job uses those readings of the clock
   */
  def check(time: Instant, zone: Option[ZoneId])(uses: ClockUses.Readings => Boolean): Unit = {
    val hasSameDate =
      zone.exists(it => LocalDate.ofInstant(time, it) == LocalDate.ofInstant(since, it))
    if (
      time.isBefore(since) && uses(if (hasSameDate) ClockUses.TimeOfDay else ClockUses.DateOrTime)
    )
      throw new UserError(
        s"it was not run, because it reads the clock, which in this retry stands at $time. It needs " +
          s"${reader.program}, which read the real clock at $since, and would miss any rows stamped " +
          "with that. Retry with --clock real to give it the real time too, or write a parameter in " +
          "place of the clock."
      )
  }

  /** The same for a job of which only the text or the code is known. */
  def check(time: Instant, job: Job, code: => Iterator[String]): Unit = {
    val maySetItsZone = code.exists(ClockGap.Zone.findFirstIn(_).nonEmpty)
    val zone = job.settings.getOrDefault(Settings.TimeZoneKey, Settings.Sql(Settings.TimeZoneKey))
    check(time, Option.unless(maySetItsZone)(DateTimeUtils.getZoneId(zone))) { readings =>
      code.exists(readings.inText.findFirstIn(_).nonEmpty)
    }
  }
}

object ClockGap {
  private val Zone = """(?i)time\s*zone""".r

  def of(clock: RetryClock): Option[ClockGap] = clock.realReader.toScala.map(new ClockGap(_))
}
