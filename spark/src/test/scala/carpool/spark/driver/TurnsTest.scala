package carpool.spark.driver

import carpool.pool.Marks
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class TurnsTest {
  private val turns = new Turns

  @Test def aSuspectRunsBesideOthersButNoOtherSuspect(): Unit = {
    val taken = Seq(Marks.CRASH, 0, Marks.CRASH, Marks.KILL).map(take)
    assertThat(taken.mkString(" ")).isEqualTo("true true false true")
  }

  @Test def aJobWhoseNextCrashWouldFailItRunsAlone(): Unit = {
    turns.take("innocent", Suspicion.None)
    assertThat(take(2 * Marks.CRASH)).isFalse()
    turns.giveBack("innocent")
    assertThat(take(2 * Marks.CRASH)).isTrue()
    assertThat(take(0)).isFalse()
  }

  private def take(strikes: Int): Boolean = turns.take(new Object, Suspicion.after(strikes))
}
