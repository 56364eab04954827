package carpool.spark.stage

import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class CodebookBudgetTest {
  private def even(inputBytes: Long, inputs: Int, load: Double) =
    CodebookBudget(Seq.fill(16)(inputBytes), inputs, load)

  @Test def aStageOfAWidePodAffordsItsCodebook(): Unit = {
    val budget = even(1000000, inputs = 2775, load = 0.48)
    assertTrue(budget.allowsSample)
    assertTrue(budget.allowsCopies(70000, nodes = 150))
  }

  @Test def aMiddlingStageIsNotSampled(): Unit =
    assertFalse(even(500000, inputs = 34, load = 0.17).allowsSample)

  @Test def aStageWhoseRowsNeedNotMoveIsNotSampled(): Unit =
    assertFalse(even(1000000, inputs = 2775, load = 0).allowsSample)

  @Test def oneInputThatPassesAFilterDoesNotStandForTheOthers(): Unit =
    assertFalse(CodebookBudget(1000000L +: Seq.fill(15)(0L), 100000, 0.48).allowsSample)

  @Test def aCodebookIsDroppedIfItsCopiesWouldOutweighTheRows(): Unit = {
    val budget = even(20000, inputs = 5000, load = 0.48)
    assertTrue(budget.allowsSample)
    assertFalse(budget.allowsCopies(70000, nodes = 600))
  }
}
