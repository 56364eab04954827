package carpool.spark.night

import carpool.metadata.journal.CrashMarkers
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class CrashSuspectQueueTest {
  private val turns = new CrashSuspectQueue

  @Test def aSuspectRunsBesideOthersButNoOtherSuspect(): Unit = {
    val taken = Seq(CrashMarkers.CRASH, 0, CrashMarkers.CRASH, CrashMarkers.KILL).map(take)
    assertThat(taken.mkString(" ")).isEqualTo("true true false true")
  }

  @Test def aJobWhoseNextCrashWouldFailItRunsAlone(): Unit = {
    turns.take("innocent", CrashSuspicion.None)
    assertThat(take(2 * CrashMarkers.CRASH)).isFalse()
    turns.giveBack("innocent")
    assertThat(take(2 * CrashMarkers.CRASH)).isTrue()
    assertThat(take(0)).isFalse()
  }

  private def take(strikes: Int): Boolean = turns.take(new Object, CrashSuspicion.after(strikes))
}
