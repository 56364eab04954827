package carpool.spark.driver

import org.junit.jupiter.api.Test

/**
 * A [[WideShuffle]] with the default settings, which give it a request and a reply. It is apart from
 * [[WideSchedulerTest]] because a process can have only one driver.
 */
class WideDefaultPlanTest {
  @Test def aRequestAndItsReplyAreShuffledAlthoughNodesDie(): Unit =
    WideShuffle.assertOutlivesTwoNodes(settings = "", shuffles = 2)
}
