package carpool.spark.plan

import org.junit.jupiter.api.Assertions.assertNotEquals
import org.junit.jupiter.api.Test

class ChoicesTest {

  /** Every stage's id covers the same text, so an upgraded pool would reuse that build's maps. */
  @Test def theEngineIsNotThatOfTheBuildsWithKnownWrongAnswers(): Unit =
    assertNotEquals("Spark 4.1.3, format 1a1c8718", Choices.Engine)
}
