package carpool.spark.driver

import java.util.concurrent.CompletableFuture

import carpool.coding.Member
import carpool.link.Calls
import carpool.metadata.membership.HealthReport.Ailment
import carpool.shuffle.health.{Loop, NodeTracker}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class HealthMonitorTest {
  private val stoppedLoop = new Loop {
    override def execute(action: Runnable): Unit = ()
    override def schedule(delayMillis: Long, action: Runnable): Unit = ()
    override def nowMillis: Long = 0
  }

  private val silence: Calls = (_, _, _) => new CompletableFuture[Array[Byte]]

  @Test def aSlowNodeThatStopsAnsweringIsUnreachable(): Unit = {
    val node = new NodeTracker.Node(new Member(0, 1), "n0", "host")
    val pod =
      new NodeTracker(java.util.List.of(node), 1, stoppedLoop, silence, new java.util.Random(1))
    assertEquals(None, HealthMonitor.networkAilment(pod, 0))

    pod.network.assumeSlow(0)
    assertEquals(Some(Ailment.SLOW), HealthMonitor.networkAilment(pod, 0))

    pod.network.assumeDown(0)
    assertEquals(Some(Ailment.UNREACHABLE), HealthMonitor.networkAilment(pod, 0))
  }
}
