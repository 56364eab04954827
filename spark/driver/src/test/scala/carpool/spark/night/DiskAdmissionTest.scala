package carpool.spark.night

import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class DiskAdmissionTest {
  private val (scans, pings) = (Map("scans" -> 70.0), Map("pings" -> 40.0))

  private def withFree(bytes: Long*) = {
    val admission = new DiskAdmission[String]
    for ((free, node) <- bytes.zipWithIndex) admission.recordFree(node, free, 1.0 / bytes.size)
    admission
  }

  @Test def aShuffleWaitsUntilItFitsBesideTheOthers(): Unit = {
    assertFalse(withFree(25, 25, 25, 25).admits(pings, Seq(scans), Set.empty))
    assertTrue(withFree(30, 30, 30, 30).admits(pings, Seq(scans, scans), Set.empty))
    assertFalse(withFree(8, 8, 8, 8).admits(pings, Seq(scans), Set("scans")))
    assertTrue(withFree(10, 10, 10, 10).admits(pings, Seq(scans), Set("scans")))
  }

  @Test def theReadersOfAShuffleThatHasBegunNeverWait(): Unit = {
    assertTrue(withFree(0, 0).admits(scans, Seq(scans, pings), Set.empty))
    assertTrue(withFree(0, 0).admits(scans, Seq(pings), Set("scans")))
  }

  @Test def noJobWaitsForRoomThatNobodyWillFree(): Unit = {
    assertTrue(withFree(0, 0).admits(scans, Nil, Set.empty))
    assertTrue(withFree(0, 0).admits(scans, Seq(Map.empty), Set.empty))
    assertTrue(withFree().admits(scans, Seq(pings), Set.empty))
  }

  @Test def oneFullNodeHoldsNothingBackButAClassOfSmallDisksDoes(): Unit = {
    assertTrue(withFree(0, 50, 50, 50).admits(pings, Seq(scans), Set.empty))
    assertFalse(withFree(5, 5, 500, 500).admits(pings, Seq(scans), Set.empty))
  }
}
