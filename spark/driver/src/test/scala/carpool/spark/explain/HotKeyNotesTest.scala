package carpool.spark.explain

import carpool.spark.task.Choice
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class HotKeyNotesTest {
  private val unsplit = Choice(Choice.Unsplit, "the window by hub", Seq("7"), 18000000000L)

  @Test def aTaskThatOutlastsTheNightIsSaidToMissItsDeadline(): Unit =
    assertThat(HotKeyNotes.of(unsplit, Some(4 * 3600L)))
      .contains("one task takes 5 h 0 min", "would miss the deadline, which is in 4 h 0 min")

  @Test def noOtherIs(): Unit = {
    for (secondsLeft <- Seq(None, Some(6 * 3600L)))
      assertThat(HotKeyNotes.of(unsplit, secondsLeft)).doesNotContain("deadline")
    assertThat(HotKeyNotes.of(unsplit.copy(kind = Choice.SplitWindows), Some(1L)))
      .doesNotContain("deadline")
  }
}
