package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.coordinator.ShuffleMetrics;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage's figures stay true when its driver is lost, at whatever moment. */
class ResumedFiguresTest {
  private static final Job JOB = new Job(24, 12, 2, 20_000, false, 0, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNewDriverCountsWhatWasSentForTheOldOne(int r) {
    ShuffleMetrics calm = firstStage(r, List.of());
    for (long atMillis = 400; atMillis < 3_000; atMillis += 200) {
      ShuffleMetrics resumed =
          firstStage(r, List.of(new Scenario.Strike(Fault.DRIVER_CRASH, 0, atMillis, 1)));

      assertThat((double) resumed.total(ShuffleMetrics::measuredBytes) / calm.measuredBytes())
          .as("after a crash at %d ms", atMillis)
          .isBetween(0.8, 1.5);
      assertThat((double) resumed.total(it -> it.computedBytes) / calm.computedBytes)
          .as("after a crash at %d ms", atMillis)
          .isBetween(0.8, 1.5);
    }
  }

  /** The daemons' counts are lost then too, while the rows that they received are not. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rowsWhoseBytesNobodyRemembersDoNotRaiseTheGain(int r) {
    double calmGain = gain(firstStage(r, List.of()));
    for (long atMillis = 400; atMillis < 3_000; atMillis += 200) {
      ShuffleMetrics resumed =
          firstStage(r, List.of(new Scenario.Strike(Fault.BLACKOUT, 0, atMillis, 100)));

      assertThat(gain(resumed))
          .as("after a blackout at %d ms", atMillis)
          .isLessThan(1.5 * calmGain);
    }
  }

  private static double gain(ShuffleMetrics stage) {
    return stage.uncodedBytes * stage.countedPart() / stage.total(ShuffleMetrics::measuredBytes);
  }

  private static ShuffleMetrics firstStage(int r, List<Scenario.Strike> strikes) {
    return World.run(Scenario.of(1, 6, 2, r, JOB, strikes)).drivers.stream()
        .filter(driver -> !driver.shuffles.isEmpty())
        .reduce((earlier, later) -> later)
        .orElseThrow()
        .shuffles
        .get(0);
  }
}
