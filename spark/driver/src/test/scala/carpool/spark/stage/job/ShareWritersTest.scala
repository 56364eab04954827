package carpool.spark.stage.job

import java.util.concurrent.CompletableFuture

import scala.jdk.CollectionConverters._

import carpool.coding.Member
import carpool.link.Calls
import carpool.shuffle.health.{Loop, NodeTracker}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class ShareWritersTest {
  private val stoppedLoop = new Loop {
    override def execute(action: Runnable): Unit = ()
    override def schedule(delayMillis: Long, action: Runnable): Unit = ()
    override def nowMillis: Long = 0
  }
  private val silence: Calls = (_, _, _) => new CompletableFuture[Array[Byte]]
  private val nodes =
    (0 until 6).map(id => new NodeTracker.Node(new Member(id, 1), s"n$id", s"h$id"))
  private val pod = new NodeTracker(nodes.asJava, 1, stoppedLoop, silence, new java.util.Random(1))

  @Test def anOwnerThatIsAwayChangesOnlyThePartitionsThatItWouldHaveWritten(): Unit = {
    val owners = (0 until 24).map(_ % nodes.size)
    nodes.indices.foreach(pod.executors.setPresent(_, true))
    val usual = ShareWriters.usual(owners, pod)

    pod.executors.setPresent(2, false)
    val writers = ShareWriters.usual(owners, pod)

    for (partition <- owners.indices) {
      assertTrue(pod.isAvailable(writers(partition)) && writers(partition) != owners(partition))
      if (usual(partition) != 2) assertEquals(usual(partition), writers(partition))
    }
  }
}
