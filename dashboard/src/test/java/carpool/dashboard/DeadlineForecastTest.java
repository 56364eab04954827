package carpool.dashboard;

import static carpool.dashboard.Samples.MINUTE;
import static carpool.dashboard.Samples.START;
import static carpool.dashboard.Samples.course;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.dashboard.DeadlineForecast.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadlineForecastTest {
  private static final long NOW = START + 60 * MINUTE;

  @Test
  void anEstimateIsJudgedByHowNearTheDeadlineItIs() {
    assertThat(afterAnHour(0, 0.5).verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(afterAnHour(145, 0.5).verdict()).isEqualTo(Verdict.ON_TIME);
    assertThat(afterAnHour(130, 0.5).verdict()).isEqualTo(Verdict.AT_RISK);
    assertThat(afterAnHour(115, 0.5).verdict()).isEqualTo(Verdict.LATE);
  }

  @Test
  void aNightThatHasHardlyBegunHasNoEstimateButCanBeLate() {
    assertThat(afterAnHour(240, 0.01).finishMillis()).isNull();
    assertThat(afterAnHour(240, 0.01).verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(afterAnHour(59, 0.01).verdict()).isEqualTo(Verdict.LATE);
  }

  @Test
  void aFinishedNightIsJudgedByWhenItEnded() {
    assertThat(DeadlineForecast.ofFinished(Samples.night(NOW + 1), NOW).verdict())
        .isEqualTo(Verdict.ON_TIME);
    assertThat(DeadlineForecast.ofFinished(Samples.night(NOW - 1), NOW).verdict())
        .isEqualTo(Verdict.LATE);
  }

  private static DeadlineForecast afterAnHour(long windowMinutes, double progress) {
    var estimate = new Estimate(List.of(course(START, 1, progress, null)), NOW);
    return DeadlineForecast.ofUnfinished(
        Samples.night(windowMinutes == 0 ? 0 : START + windowMinutes * MINUTE), estimate, NOW);
  }
}
