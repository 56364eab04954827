package carpool.dashboard;

import static carpool.dashboard.Samples.MINUTE;
import static carpool.dashboard.Samples.START;
import static carpool.dashboard.Samples.job;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.dashboard.Outlook.Verdict;
import carpool.pool.Night;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutlookTest {
  private static final Snapshot.Job HALF_DONE = job(START, null, 0.5);

  @Test
  void halfTheWorkInAnHourTakesTwo() {
    assertThat(afterAnHour(0, HALF_DONE).finishMillis()).isEqualTo(START + 120 * MINUTE);
    assertThat(afterAnHour(0, HALF_DONE).verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(afterAnHour(140, HALF_DONE).verdict()).isEqualTo(Verdict.ON_TIME);
    assertThat(afterAnHour(125, HALF_DONE).verdict()).isEqualTo(Verdict.AT_RISK);
    assertThat(afterAnHour(115, HALF_DONE).verdict()).isEqualTo(Verdict.LATE);
  }

  @Test
  void aJobCountsByItsEffortOrElseAsATypicalOne() {
    var large = new Snapshot.Job("large", "", 0, START, null, 30, 1, "", 0, 0, 0, 0);
    var small = new Snapshot.Job("small", "", 0, START, null, 10, 0, "", 0, 0, 0, 0);

    assertThat(afterAnHour(0, large, small).progress()).isEqualTo(0.75);
    assertThat(afterAnHour(0, large, small, job(null, null, 0)).progress()).isEqualTo(0.5);
  }

  @Test
  void jobsThatNeededNoRunDoNotFlatterThePace() {
    assertThat(afterAnHour(0, HALF_DONE, job(null, START + 1, 1)).progress()).isEqualTo(0.5);
  }

  @Test
  void aNightThatHasHardlyBegunHasNoEstimateButCanBeLate() {
    assertThat(afterAnHour(240, job(null, null, 0)).finishMillis()).isNull();
    assertThat(afterAnHour(240, job(null, null, 0)).verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(afterAnHour(59, job(null, null, 0)).verdict()).isEqualTo(Verdict.LATE);
  }

  @Test
  void aFinishedNightIsJudgedByWhenItEnded() {
    assertThat(afterAnHour(31, job(START, START + 30 * MINUTE, 1)).verdict())
        .isEqualTo(Verdict.ON_TIME);
    assertThat(afterAnHour(29, job(START, START + 30 * MINUTE, 1)).verdict())
        .isEqualTo(Verdict.LATE);
  }

  private static Outlook afterAnHour(long windowMinutes, Snapshot.Job... jobs) {
    Night night = Samples.night(windowMinutes == 0 ? 0 : START + windowMinutes * MINUTE);
    return Outlook.of(night, List.of(jobs), START + 60 * MINUTE);
  }
}
