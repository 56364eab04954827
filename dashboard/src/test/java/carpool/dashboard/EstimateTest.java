package carpool.dashboard;

import static carpool.dashboard.Samples.MINUTE;
import static carpool.dashboard.Samples.START;
import static carpool.dashboard.Samples.course;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EstimateTest {
  private static final LastRun TWO_HOURS = new LastRun(120 * MINUTE, 120 * MINUTE, 4);

  @Test
  void halfTheWorkInAnHourTakesALittleOverTwo() {
    assertThat(endsAfter(60, course(START, 1, 0.5, null))).isBetween(121L, 130L);
  }

  @Test
  void aJobCountsByItsEffortOrElseByItsPrecedentOrElseAsATypicalOne() {
    JobProgress large = course(START, 30, 1, TWO_HOURS);
    JobProgress small = course(START, 10, 0, null);

    assertThat(after(60, large, small).progress()).isEqualTo(0.75);
    assertThat(after(60, large, small, course(null, 0, 0, null)).progress()).isEqualTo(0.5);
    assertThat(after(60, large, course(null, 0, 0, TWO_HOURS)).progress()).isEqualTo(0.5);
  }

  @Test
  void aPrecedentGivesAnEstimateAtOnceAndTempersAQuickStart() {
    assertThat(endsAfter(0, course(null, 0, 0, TWO_HOURS))).isBetween(120L, 135L);
    assertThat(endsAfter(6, course(START, 1, 0.1, null))).isLessThan(70);
    assertThat(endsAfter(6, course(START, 1, 0.1, TWO_HOURS))).isGreaterThan(105);
  }

  @Test
  void aNightThatIsTwiceAsSlowAsItsPrecedentIsSeenToBeSoByItsMiddle() {
    assertThat(endsAfter(120, course(START, 1, 0.5, TWO_HOURS))).isBetween(220L, 240L);
  }

  @Test
  void jobsThatNeedEachOtherTakeTheirTurnsHoweverLittleWorkTheyAre() {
    var slight = new LastRun(30 * MINUTE, MINUTE, 1);
    var first = new JobProgress("first", List.of("job"), false, null, 0, 0, slight);
    var second = new JobProgress("second", List.of("first"), false, null, 0, 0, slight);

    assertThat(endsAfter(120, second, first, course(START, 1, 1, TWO_HOURS))).isEqualTo(180);
  }

  @Test
  void aProgramIsMeasuredAgainstItsPrecedentByItsStagesAndTheClock() {
    assertThat(JobProgress.ofProgram(1, 60 * MINUTE, TWO_HOURS)).isEqualTo(0.375);
    assertThat(JobProgress.ofProgram(9, 60 * MINUTE, TWO_HOURS)).isEqualTo(0.75);
    assertThat(JobProgress.ofProgram(1000, 60 * MINUTE, null)).isBetween(0.4, 0.5);
  }

  @Test
  void aProgramThatOutlastsAllThatIsKnownIsNotAboutToEnd() {
    JobProgress rest = course(START, 1000, 1, null);

    assertThat(endsAfter(60, rest, program(0.4, null))).isEqualTo(90);
    assertThat(endsAfter(150, rest, program(JobProgress.MAX_PROGRESS, TWO_HOURS))).isEqualTo(165);
  }

  private static JobProgress program(double progress, LastRun precedent) {
    return new JobProgress("program", List.of(), true, START, 0, progress, precedent);
  }

  private static Estimate after(long minutes, JobProgress... jobs) {
    return new Estimate(List.of(jobs), START + minutes * MINUTE);
  }

  /** The minutes that the night is expected to take, when so many have gone. */
  private static long endsAfter(long minutes, JobProgress... jobs) {
    return (after(minutes, jobs).finishMillis().orElseThrow() - START) / MINUTE;
  }
}
