package carpool.spark.reference

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class RecordedInputsTest {
  @Test def aFolderThatTwoShardsHaveIsTwoRunsOfRows(): Unit = {
    val files = Seq("day=1" -> 3L, "day=1" -> 4L, "day=2" -> 5L, "day=1" -> 6L, "day=2" -> 1L)
    assertEquals(
      Seq("day=1" -> 7L, "day=2" -> 5L, "day=1" -> 6L, "day=2" -> 1L),
      RecordedInputs.runsOf(files).map(run => run.path -> run.rows)
    )
  }
}
