package carpool.spark.process

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class GcWatchdogTest {

  /** The second at which it first gives the alarm, in ten minutes of such collections. */
  private def alarm(
      collectionSeconds: Int = 1,
      share: Int => Double,
      oldGenerationUsed: Double = 0.99
  ): Option[Int] = {
    val watchdog = new GcWatchdog
    var collectingMillis = 0L
    (0 to 600 by collectionSeconds).find { second =>
      collectingMillis += (share(second) * collectionSeconds * 1000).round
      val collections = (second / collectionSeconds).toLong
      watchdog.isThrashingAfter(
        GcWatchdog.Sample(second * 1000L, collectingMillis, collections, oldGenerationUsed)
      )
    }
  }

  @Test def aFullHeapIsGivenUpAfterFifteenSeconds(): Unit =
    assertEquals(Some(15), alarm(share = _ => 0.9))

  @Test def earlierProgressDoesNotDelayThat(): Unit =
    assertEquals(Some(313), alarm(share = second => if (second > 300) 1 else 0))

  @Test def aLargeHeapGetsFiveCollections(): Unit =
    assertEquals(Some(100), alarm(collectionSeconds = 20, share = _ => 0.9))

  @Test def aProcessThatStillWorksAFifthOfTheTimeGoesOn(): Unit =
    assertEquals(None, alarm(share = _ => 0.8))

  @Test def soDoesOneThatCollectsInBursts(): Unit =
    assertEquals(None, alarm(share = second => if (second % 20 < 10) 1 else 0.1))

  @Test def andOneThatAsksForCollectionsOfAnEmptyHeap(): Unit =
    assertEquals(None, alarm(share = _ => 0.99, oldGenerationUsed = 0.1))
}
