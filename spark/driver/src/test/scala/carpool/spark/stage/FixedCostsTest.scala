package carpool.spark.stage

import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class FixedCostsTest {
  private val wide = FixedCosts(nodes = 40, inputs = 400, shares = 20)

  @Test def anUncodedStageIsGatheredUntilItsFixedCostsLeaveP6Intact(): Unit = {
    val most = wide.maxGatheredBytes(1, load = 1).toDouble
    assertTrue(wide.breakP6(1, 0.99 * most))
    assertFalse(wide.breakP6(1, 1.01 * most))
  }

  @Test def aCodedStageIsGatheredOnlyWhereThatSendsFewerBytes(): Unit = {
    val most = wide.maxGatheredBytes(4, load = 0.2)
    assertTrue(most > 0 && most < 0.2 * most + wide.bytes(4))
  }

  @Test def noNodeIsGivenMoreThanItCanReduceInAMoment(): Unit =
    assertEquals(64000000L, FixedCosts(600, 2000, 300).maxGatheredBytes(1, load = 1))
}
