package carpool.spark.program.compat

import java.time.ZoneId
import java.util.TimeZone

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{Job, SparkSettings}
import carpool.spark.common.Settings.TimeZoneKey
import com.google.common.collect.MapMaker
import org.apache.spark.sql.internal.SQLConf

/**
 * A session without a time zone has that of its JVM, which a jar may have set. Its tasks run in other
 * JVMs, so that zone must be among the settings that go with them.
 */
private[program] object JvmZone {

  /** The values that were entered here, by identity: one that the program sets is another object. */
  private val entered = new MapMaker().weakKeys.makeMap[String, TimeZone]()

  /** Whether the program has left its JVM in the zone that the JVMs of its tasks have. */
  def isThatOfTasks(job: Job): Boolean = {
    val zone = job.settings.getOrDefault(SparkSettings.JVM_TIME_ZONE, "UTC")
    TimeZone.getDefault.toZoneId.getRules == ZoneId.of(zone, ZoneId.SHORT_IDS).getRules
  }

  /** Call it as a query is analysed. */
  def settleIn(session: SQLConf): Unit =
    if (!session.contains(TimeZoneKey)) {
      val zone = TimeZone.getDefault
      val id = new String(zone.getID)
      entered.put(id, zone)
      session.setConfString(TimeZoneKey, id)
    } else
      for (zone <- Option(entered.get(session.getConfString(TimeZoneKey))))
        if (!zone.hasSameRules(TimeZone.getDefault))
          throw new UserError(
            s"the program has changed its JVM's time zone since its first query. Do that first, or set $TimeZoneKey"
          )
}
