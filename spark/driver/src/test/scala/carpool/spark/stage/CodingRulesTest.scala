package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, Member, Pair}
import carpool.metadata.metrics.{CostMetrics, StageReport, UnicastCopies}
import carpool.metadata.spec.NodeSpec
import carpool.planner.Prices
import carpool.spark.stage.ExpectedOutput.{AsLastTime, Unknown}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

/** For a mirrored table on 150 nodes. */
class CodingRulesTest {
  private val layout = Layout.mirrored(
    (0 until 75).map(i => new Pair(new Member(2 * i, 2), new Member(2 * i + 1, 2))).asJava
  )
  private val keyShares = (0 until 150).map(Int.box(_) -> Double.box(1.0 / 150)).toMap.asJava

  private def choose(bytes: Double, cpuSeconds: Double, mbit: Double, outputs: ExpectedOutput*) =
    chooseAt(new Prices(mbit * 1e6 / 8, 300), bytes, cpuSeconds, outputs: _*)

  private def chooseAt(
      prices: Prices,
      bytes: Double,
      cpuSeconds: Double,
      outputs: ExpectedOutput*
  ) =
    CodingRules.cheapest(
      layout,
      layout.theoryLoad(_, keyShares),
      CodingRules.Size(bytes, cpuSeconds, FixedCosts(150, 2775, 75), bytes),
      outputs,
      prices
    )

  /** With a large output r=4 moves 9 more bytes on the disks, for half a byte less on the link. */
  @Test def slowDisksRuleOutMappingFourTimes(): Unit = {
    def prices(diskSpeeds: java.lang.Long*) = new CodingRules(
      diskSpeeds.zipWithIndex.map { case (speed, id) =>
        new NodeSpec(id, s"n$id", "mid", 0, "host", "", 1, 150, 1, 1, "/", null, null, speed)
      }
    ).prices(25e6)
    assertEquals(4, chooseAt(prices(null, null), 2.7e9, 80, Unknown).r)
    assertEquals(4, chooseAt(prices(300000000L, 300000000L), 2.7e9, 80, Unknown).r)
    assertEquals(1, chooseAt(prices(900000000L, 200000000L), 2.7e9, 80, Unknown).r)
    assertEquals(1, chooseAt(prices(null, 200000000L), 2.7e9, 80, Unknown).r)
    assertEquals(2, chooseAt(prices(200000000L, 200000000L), 2.7e9, 80).r)
  }

  @Test def bothPartnersMapOnlyIfSomeJobHasALargeOutput(): Unit = {
    val (small, large) = (AsLastTime(1000000), AsLastTime(2400000000L))
    assertEquals(2, choose(2.7e9, 80, 200).r)
    assertEquals(2, choose(2.7e9, 80, 200, small, small).r)
    assertEquals(4, choose(2.7e9, 80, 200, small, large).r)
    assertEquals(4, choose(2.7e9, 80, 200, Unknown).r)
  }

  /** At r=1 both partners hear the rows too, so r=2 would send as much and map twice. */
  @Test def aLargeOutputWithCostlyMapsIsNotCoded(): Unit = {
    assertEquals(2, choose(2.7e9, 8000, 200).r)
    assertEquals(1, choose(2.7e9, 8000, 200, Unknown).r)
  }

  @Test def aStageWhoseFixedCostsWouldBreakP6IsNotCoded(): Unit = {
    val coding = choose(3e6, 0.1, 10)
    assertEquals(1, coding.r)
    assertTrue(coding.uncodedReason.get.contains("fixed costs"))
  }

  /** That stage sent 83 MB more than its computed load of 887 MB, of which 44 are the usual 5%. */
  @Test def theFixedCostsOf600NodesAreNoLessThanWereMeasured(): Unit = {
    val bytes = FixedCosts(600, 600, 300).bytes(4)
    assertTrue(bytes > 39e6 && bytes < 60e6, s"$bytes")
  }

  @Test def aCodedStageThatBrokeP6WithoutAFaultWarns(): Unit = {
    def warns(
        r: Int,
        sent: Long,
        computed: Long,
        repairs: Long = 0,
        copies: Long = 0,
        pulled: Long = 0
    ) = {
      val none = CostMetrics.NONE
      val figures = new CostMetrics(
        sent,
        computed,
        0,
        0,
        0,
        0,
        0,
        pulled,
        0,
        repairs,
        0,
        0,
        none.mapMillis,
        none.mappedOn,
        none.reducedOn,
        new UnicastCopies(copies, 0),
        0,
        0,
        none.runBytes
      )
      new StageReport("", "", r, null, 1, figures, 0, null).fixedCostWarning.isPresent
    }
    assertTrue(warns(4, 8000000, 4000000))
    assertTrue(warns(4, 8000000, 4000000, pulled = 3500000))
    assertFalse(warns(4, 5000000, 4000000))
    assertFalse(warns(1, 8000000, 4000000))
    assertFalse(warns(4, 8000000, 4000000, copies = 3000000))
    assertTrue(warns(4, 8000, 4000))
    assertFalse(warns(4, 8000000, 4000000, repairs = 1))
  }
}
