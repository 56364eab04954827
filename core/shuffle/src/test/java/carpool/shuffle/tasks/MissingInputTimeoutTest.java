package carpool.shuffle.tasks;

import static carpool.shuffle.tasks.MissingInputTimeout.MAX_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MissingInputTimeoutTest {
  private final MissingInputTimeout drought = new MissingInputTimeout();

  @Test
  void itTakesTwoNodesAndTime() {
    assertThat(drought.isHopelessAfter(1, 0)).isFalse();
    assertThat(drought.isHopelessAfter(1, MAX_MILLIS)).isFalse();
    assertThat(drought.isHopelessAfter(2, MAX_MILLIS)).isTrue();
  }

  @Test
  void twoBriefFaultsWhileTasksAreLongAreNoDrought() {
    drought.isHopelessAfter(1, 0);
    assertThat(drought.isHopelessAfter(2, 2 * MAX_MILLIS)).isFalse();
  }

  @Test
  void aTaskThatFinishesStartsTheWaitAnew() {
    drought.isHopelessAfter(1, 0);
    drought.end();
    assertThat(drought.isHopelessAfter(2, MAX_MILLIS)).isFalse();
    assertThat(drought.isHopelessAfter(1, MAX_MILLIS + 1)).isFalse();
  }
}
