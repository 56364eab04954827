package carpool.shuffle.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.tasks.SpeculationPolicy.Action;
import carpool.shuffle.tasks.SpeculationPolicy.RunningTask;
import org.junit.jupiter.api.Test;

class SpeculationPolicyTest {
  private static final long BYTES = 1_000;

  private final StragglerDetector stragglers = new StragglerDetector(false);
  private final InputState<Void> input = new InputState<>();

  @Test
  void untilATaskHasFinishedOnlyASmallStageGetsCopies() {
    assertThat(decide(task(20_000, 0), 64)).isEqualTo(Action.WAIT);
    assertThat(decide(task(20_001, 0), 64)).isEqualTo(Action.COPY_ON_FREE_CORES);
    assertThat(decide(task(20_001, 0), 65)).isEqualTo(Action.WAIT);
  }

  @Test
  void aTaskThatIsNotAwaitedIsNotCopied() {
    assertThat(decide(new RunningTask(BYTES, 60_000, 0, false, false), 1)).isEqualTo(Action.WAIT);
  }

  @Test
  void aReplicaIsGivenUpAfterTenTimesTheGracePeriod() {
    assertThat(decide(new RunningTask(BYTES, 200_000, 0, true, true), 65)).isEqualTo(Action.WAIT);
    assertThat(decide(new RunningTask(BYTES, 200_001, 0, true, true), 65))
        .isEqualTo(Action.STOP_WAITING);
  }

  @Test
  void oneFinishedTaskGivesAGenerousDeadline() {
    stragglers.record(BYTES, 1_000);
    assertThat(decide(task(23_000, 0), 8)).isEqualTo(Action.WAIT);
    assertThat(decide(task(23_001, 0), 8)).isEqualTo(Action.STOP_WAITING);
  }

  @Test
  void onceThereIsAMedianOnlyTheLagCounts() {
    for (int finished = 0; finished < 4; finished++) {
      stragglers.record(BYTES, 1_000);
    }
    assertThat(decide(task(60_000, 3_000), 8)).isEqualTo(Action.WAIT);
    assertThat(decide(task(6_001, 3_001), 8)).isEqualTo(Action.STOP_WAITING);
  }

  @Test
  void theNextCopyWaitsAsLongAsTheTaskHadRun() {
    SpeculationPolicy.recordCopy(input, 25_000, 100_000);
    assertThat(SpeculationPolicy.mayCopy(input, 124_999)).isFalse();
    assertThat(SpeculationPolicy.mayCopy(input, 125_000)).isTrue();
  }

  @Test
  void aCopyThatGaveUpItsCoreWaitsAndThenGetsTwiceAsLong() {
    assertThat(SpeculationPolicy.hasHadItsTurn(input, 30_001)).isTrue();
    SpeculationPolicy.recordYield(input, 100_000);
    assertThat(SpeculationPolicy.mayCopy(input, 159_999)).isFalse();
    assertThat(SpeculationPolicy.mayCopy(input, 160_000)).isTrue();
    assertThat(SpeculationPolicy.hasHadItsTurn(input, 60_000)).isFalse();
    assertThat(SpeculationPolicy.hasHadItsTurn(input, 60_001)).isTrue();
  }

  private static RunningTask task(long runningMillis, long lagMillis) {
    return new RunningTask(BYTES, runningMillis, lagMillis, true, false);
  }

  private Action decide(RunningTask task, int stageTasks) {
    return SpeculationPolicy.decide(task, stragglers, stageTasks);
  }
}
