package org.apache.spark.carpool.rpc

import scala.util.Using

import carpool.spark.common.Settings
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.HeartbeatReceiver
import org.apache.spark.scheduler.carpool.PinnedCluster
import org.apache.spark.sql.SparkSession
import org.apache.spark.util.Clock
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class MonotonicHeartbeatsTest {

  /** A test cannot set its own wall clock, so this one asks which clock Spark has. */
  @Test def aDriverTimesItsExecutorsHeartbeatsByASteadyClock(): Unit = {
    val driver = SparkSession
      .builder()
      .master(PinnedCluster.Master)
      .config(Settings.Local)
      .config(Settings.SecretKey, "secret")

    Using.resource(driver.getOrCreate()) { session =>
      val receiver = session.sparkContext.listenerBus.findListenersByClass[HeartbeatReceiver]().head
      val clocks = FieldUtils.getAllFields(receiver.getClass).filter(_.getType == classOf[Clock])
      val classes = clocks.toSeq.map(FieldUtils.readField(_, receiver, true).getClass)
      assertEquals(Seq(classOf[MonotonicHeartbeats.SteadyClock]), classes)
    }
  }
}
