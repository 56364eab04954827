package carpool.spark.host

import carpool.metadata.spec.NodeSpec
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class ProgramSlotsTest {
  private val GiB = 1L << 30
  private var unclaimedBytes = 0L
  private val slots = new ProgramSlots(Some("here"), () => unclaimedBytes, processors = 5)

  /** A quarter of 12 GiB has room for two programs of the default size. */
  private def node(id: Int, host: String, cores: Int = 4) =
    new NodeSpec(id, s"node$id", "mid", 0, host, host, 7400, cores, 12 * GiB, 0, "/")

  private def enqueue(
      nodes: NodeSpec*
  )(priority: Int = 0, heap: Long = GiB, mayLeave: Boolean = true) =
    slots.enqueue(priority, heap, mayLeave)(() => nodes)

  private def placeOf(ticket: ProgramSlots#Ticket) =
    ticket.tryTake(1).fold("waits")(_.fold("driver")(_.name))

  private def fillTheDriversNode() = Seq.fill(4)(enqueue()()).tapEach(placeOf)

  @Test def programsSpreadOverTheNodesThatHaveTheMemoryAndTheCores(): Unit = {
    val nodes = Seq(node(1, "a"), node(2, "b", cores = 1))
    assertEquals(
      Seq.fill(4)("driver") ++ Seq("node1", "node2", "node1", "waits"),
      Seq.fill(8)(placeOf(enqueue(nodes: _*)()))
    )
  }

  @Test def theDriversMachineTakesNoMoreThanItHasProcessors(): Unit = {
    fillTheDriversNode()
    val neighbour = node(1, "here")
    assertEquals(Seq("node1", "waits"), Seq.fill(2)(placeOf(enqueue(neighbour)(mayLeave = false))))
  }

  @Test def memoryThatNoNodeClaimsIsUsedFirst(): Unit = {
    unclaimedBytes = 100 * GiB
    fillTheDriversNode()
    assertEquals(Seq("driver", "node1"), Seq.fill(2)(placeOf(enqueue(node(1, "a"))())))
  }

  @Test def aFreedSlotGoesToTheHighestPriorityAndThenToTheEarliest(): Unit = {
    val running = fillTheDriversNode()
    val queue = Seq(0, 5, 5).map(priority => enqueue()(priority))
    running.head.release()
    assertEquals(Seq("waits", "waits", "driver"), Seq(0, 2, 1).map(queue).map(placeOf))
  }

  @Test def aProgramPassesOnlyThoseThatCannotUseTheSlot(): Unit = {
    val (running, other) = (fillTheDriversNode(), node(1, "a"))
    val bound = enqueue(other)(priority = 9, mayLeave = false)
    val large = enqueue(other)(priority = 8, heap = 4 * GiB)
    val small = enqueue(other)()
    assertEquals(Seq("waits", "waits", "node1"), Seq(bound, large, small).map(placeOf))
    running.head.release()
    assertEquals(Seq("waits", "driver"), Seq(large, bound).map(placeOf))
  }
}
