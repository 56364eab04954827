package carpool.spark.night

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class LostInputRecoveryTest {
  private val (dead, live) = (1, 2)
  private val planned = file("chunk-0", dead)

  @Test def aChunkHasMovedIfALiveNodeHoldsItNow(): Unit = {
    assertTrue(hasMoved(file("chunk-0", live)))
    assertFalse(hasMoved(planned))
  }

  @Test def anotherFileWithTheSameBytesIsNoReasonToPlanAgain(): Unit =
    assertFalse(hasMoved(planned, file("chunk-7", live)))

  private def hasMoved(stored: StoredFile*) =
    LostInputRecovery.anyHasMoved(Seq(planned), stored, java.util.Set.of(Int.box(live)))

  private def file(name: String, holder: Int) =
    new StoredFile(name, new Digest(1, 2), 100, 10, java.util.List.of(Int.box(holder)))
}
