package org.apache.spark.carpool

import java.nio.file.{Files, Path}
import java.time.{ZoneId, ZoneOffset}

import scala.collection.concurrent.TrieMap

import carpool.metadata.common.UserError
import carpool.spark.common.Settings
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.util.DateTimeUtils

/**
 * PySpark converts timestamps in its process's own time zone. So every Python process is put in the
 * session's zone, whatever its machine's is.
 */
object PythonZone {

  /** The value of `TZ` for a zone as Spark names it. POSIX counts an offset westwards. */
  def variable(sessionZone: String): String =
    DateTimeUtils.getZoneId(sessionZone).normalized match {
      case ZoneOffset.UTC => "UTC"
      case offset: ZoneOffset =>
        s"<${offset.getId.replace(":", "")}>${ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds)}"
      case region => region.getId
    }

  @volatile private var chosen = Option.empty[String]

  /** A script reports the zone of its own process here, so that its functions get the same. */
  def choose(variable: String): Unit = chosen = Some(variable)

  def forget(): Unit = chosen = None

  private val computed = TrieMap.empty[(String, Int), Unit]

  /** An action has read this cached RDD, whose `datetime` values are in the zone of that moment. */
  def noteComputed(rdd: RDD[_]): Unit = computed(rdd.context.applicationId -> rdd.id) = ()

  def wasComputed(sc: SparkContext, rdd: Int): Boolean = computed.contains(sc.applicationId -> rdd)

  /** The zone of the functions that are shipped now. A notebook's follow their own session. */
  def current(sc: SparkContext): String =
    chosen.orElse(SparkSession.getActiveSession.map(of)).getOrElse(ofDefaultSession(sc))

  /** A script follows this one, because Spark changes the active session as a side effect of calls. */
  def ofDefaultSession(sc: SparkContext): String =
    SparkSession.getDefaultSession.fold(variable(sc.conf.get(Settings.TimeZoneKey, "UTC")))(of)

  private def of(session: SparkSession) = variable(session.conf.get(Settings.TimeZoneKey))

  /** Gives back a value of `TZ` that this machine knows. The C library takes any other for UTC. */
  def known(variable: String): String = {
    val file = Path.of(sys.env.getOrElse("TZDIR", "/usr/share/zoneinfo"), variable)
    if (variable != "UTC" && Regions.contains(variable) && Files.notExists(file))
      throw new UserError(
        s"Python needs $file for the job's time zone, and a node lacks it: install tzdata on every node"
      )
    variable
  }

  private val Regions = ZoneId.getAvailableZoneIds
}
