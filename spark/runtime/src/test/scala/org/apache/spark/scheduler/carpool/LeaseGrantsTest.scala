package org.apache.spark.scheduler.carpool

import scala.concurrent.duration._

import carpool.shuffle.tasks.Reruns
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class LeaseGrantsTest {
  private val GivenUpAfter = Reruns.LOST_AFTER_MILLIS.millis

  @Test def noRenewalOutlastsTheTasksOfASilentNode(): Unit = {
    var now = 0.seconds
    val grants = new LeaseGrants(() => now.toNanos)
    while (now < 2 * GivenUpAfter) {
      grants.setReachable(1, isReachable = false)
      assertTrue(now + grants.grant(Set(1, 2)) < GivenUpAfter)
      assertEquals(LeaseGrants.Length, grants.grant(Set(2)))
      now += 1.second
    }

    grants.setReachable(1, isReachable = true)
    assertEquals(LeaseGrants.Length, grants.grant(Set(1, 2)))
  }

  @Test def aLeaseCountsAsGrantedUntilItEnds(): Unit = {
    var now = 0.seconds
    val grants = new LeaseGrants(() => now.toNanos)
    now += grants.grant(Set(1)) - 1.milli
    assertTrue(grants.isGranted(1))
    assertFalse(grants.isGranted(2))

    now += 1.milli
    assertFalse(grants.isGranted(1))
  }
}
