package carpool.shuffle.tasks;

import static carpool.shuffle.tasks.MissingInputTimeout.MAX_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MissingInputTimeoutTest {
  private final MissingInputTimeout timeout = new MissingInputTimeout();

  @Test
  void itTakesTwoNodesAndTime() {
    assertThat(timeout.recordFailure(1, 0)).isFalse();
    assertThat(timeout.recordFailure(1, MAX_MILLIS)).isFalse();
    assertThat(timeout.recordFailure(2, MAX_MILLIS)).isTrue();
  }

  @Test
  void twoBriefFaultsWhileTasksAreLongAreNoDrought() {
    timeout.recordFailure(1, 0);
    assertThat(timeout.recordFailure(2, 2 * MAX_MILLIS)).isFalse();
  }

  @Test
  void aTaskThatFinishesStartsTheWaitAnew() {
    timeout.recordFailure(1, 0);
    timeout.reset();
    assertThat(timeout.recordFailure(2, MAX_MILLIS)).isFalse();
    assertThat(timeout.recordFailure(1, MAX_MILLIS + 1)).isFalse();
  }
}
