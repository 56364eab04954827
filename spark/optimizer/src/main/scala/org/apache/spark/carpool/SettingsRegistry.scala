package org.apache.spark.carpool

import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.internal.config.ConfigEntry
import org.apache.spark.sql.connect.config.Connect
import org.apache.spark.sql.internal.{SQLConf, StaticSQLConf}

/** Spark's two lists of the settings that have been declared in this JVM. Not thread-safe. */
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

  final class Entries private[SettingsRegistry] (
      private[SettingsRegistry] val all: Map[String, ConfigEntry[_]],
      private[SettingsRegistry] val sql: Map[String, ConfigEntry[_]]
  )

  val NoEntries = new Entries(Map.empty, Map.empty)

  def current: Entries = new Entries(ConfigEntry.knownConfigs.asScala.toMap, sqlEntries)

  /** Takes out, and returns, what has been declared since `before` was current. */
  def removeAllBut(before: Entries): Entries = {
    val now = current
    val added = new Entries(now.all -- before.all.keys, now.sql -- before.sql.keys)
    added.all.keys.foreach(ConfigEntry.knownConfigs.remove)
    setSqlEntries(before.sql)
    added
  }

  def add(entries: Entries): Unit = {
    ConfigEntry.knownConfigs.putAll(entries.all.asJava)
    setSqlEntries(sqlEntries ++ entries.sql)
  }

  private def sqlEntries: Map[String, ConfigEntry[_]] = FieldUtils
    .readStaticField(SQLConf.getClass, SqlField, true)
    .asInstanceOf[java.util.Map[String, ConfigEntry[_]]]
    .asScala
    .toMap

  /** Spark never changes this map, but replaces it, so that its readers need no lock. */
  private def setSqlEntries(entries: Map[String, ConfigEntry[_]]): Unit =
    FieldUtils.writeStaticField(
      SQLConf.getClass,
      SqlField,
      new java.util.HashMap(entries.asJava),
      true
    )
}
