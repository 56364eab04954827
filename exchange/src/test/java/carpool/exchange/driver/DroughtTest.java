package carpool.exchange.driver;

import static carpool.exchange.driver.Drought.MOST_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DroughtTest {
  private final Drought drought = new Drought();

  @Test
  void itTakesTwoNodesAndTime() {
    assertThat(drought.isHopelessAfter(1, 0)).isFalse();
    assertThat(drought.isHopelessAfter(1, MOST_MILLIS)).isFalse();
    assertThat(drought.isHopelessAfter(2, MOST_MILLIS)).isTrue();
  }

  @Test
  void twoBriefFaultsWhileTasksAreLongAreNoDrought() {
    drought.isHopelessAfter(1, 0);
    assertThat(drought.isHopelessAfter(2, 2 * MOST_MILLIS)).isFalse();
  }

  @Test
  void aTaskThatFinishesStartsTheWaitAnew() {
    drought.isHopelessAfter(1, 0);
    drought.end();
    assertThat(drought.isHopelessAfter(2, MOST_MILLIS)).isFalse();
    assertThat(drought.isHopelessAfter(1, MOST_MILLIS + 1)).isFalse();
  }
}
