package org.apache.spark.carpool

import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.internal.config.ConfigEntry
import org.apache.spark.sql.connect.config.Connect
import org.apache.spark.sql.internal.{SQLConf, StaticSQLConf}

/** Spark's list of the SQL settings that have been declared in this JVM. */
object SettingsRegistry {
  private val SqlField = "sqlConfEntries"

  // Spark declares its own SQL settings when these objects are first used, and a few of them only
  // when they are first read.
  for {
    owner <- Seq(SQLConf, StaticSQLConf, Connect)
    getter <- owner.getClass.getMethods if getter.getParameterCount == 0
    if classOf[ConfigEntry[_]].isAssignableFrom(getter.getReturnType)
  } getter.invoke(owner)

  /** Whether there is such an SQL setting. Thread-safe. */
  def hasSql(key: String): Boolean = sqlEntries.contains(key)

  private def sqlEntries: Map[String, ConfigEntry[_]] = FieldUtils
    .readStaticField(SQLConf.getClass, SqlField, true)
    .asInstanceOf[java.util.Map[String, ConfigEntry[_]]]
    .asScala
    .toMap
}
