package org.apache.spark.carpool

import scala.jdk.CollectionConverters._

import _root_.carpool.metadata.jobs.SparkSettings
import org.apache.spark.internal.config.ConfigEntry
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class SparkSettingsTest {

  /** One that was missing would be taken for the user's own, and so be accepted and ignored. */
  @Test def everySettingOfSparksIsOnTheList(): Unit = {
    for (
      group <- "package Deploy History Kryo Network Python R Status Streaming UI Worker".split(" ")
    )
      Class.forName(s"org.apache.spark.internal.config.$group$$")
    val keys = ConfigEntry.knownConfigs.keySet.asScala.toSeq

    assertTrue(keys.size > 400)
    assertEquals(
      Nil,
      keys.filter(SparkSettings.ruleFor(_).scope == SparkSettings.Scope.USER_DEFINED)
    )
  }
}
