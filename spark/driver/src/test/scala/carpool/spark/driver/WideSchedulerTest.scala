package carpool.spark.driver

import org.junit.jupiter.api.Test

/**
 * A [[WideShuffle]] of whole rows. With `-Dcarpool.scale=larkspur` it is Larkspur's largest stage, and
 * the figures that it prints are those of `benchmarks/bin/larkspur-stage`.
 */
class WideSchedulerTest {
  @Test def aWideStageIsShuffledAlthoughNodesDie(): Unit =
    WideShuffle.assertOutlivesTwoNodes("SET spark.carpool.replies.minRows = never; ", shuffles = 1)
}
