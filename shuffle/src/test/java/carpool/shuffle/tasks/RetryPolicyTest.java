package carpool.shuffle.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.tasks.RetryPolicy.Verdict;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private final RetryPolicy policy = new RetryPolicy(OptionalInt.empty());
  private final InputState<Void> input = new InputState<>();

  @Test
  void theJobsOwnCodeGetsThreeTries() {
    input.jobFailures = 2;
    assertThat(RetryPolicy.hasOneTryLeft(input)).isTrue();
    assertThat(policy.afterFailure(input, FailureKind.JOB, 0, 0)).isEqualTo(Verdict.RETRY);
    input.jobFailures = 3;
    assertThat(policy.afterFailure(input, FailureKind.JOB, 0, 0)).isEqualTo(Verdict.JOB_ERROR);
  }

  @Test
  void faultsOfNodesGetSixteenTries() {
    input.failures = 15;
    assertThat(policy.afterFailure(input, FailureKind.NODE, 0, 0)).isEqualTo(Verdict.RETRY);
    input.failures = 16;
    assertThat(policy.afterFailure(input, FailureKind.NODE, 0, 0))
        .isEqualTo(Verdict.TOO_MANY_FAILURES);
  }

  @Test
  void aMissingFileFailsTheStageAfterThirtySecondsWithoutProgress() {
    assertThat(policy.afterFailure(input, FailureKind.GONE, 0, 0)).isEqualTo(Verdict.RETRY);
    policy.recordProgress();
    assertThat(policy.afterFailure(input, FailureKind.GONE, 1, 30_000)).isEqualTo(Verdict.RETRY);
    assertThat(policy.afterFailure(input, FailureKind.GONE, 0, 60_000))
        .isEqualTo(Verdict.INPUT_GONE);
  }

  @Test
  void onlyTheNodeThatFailedWaitsAndForAtMostEightSeconds() {
    input.disappointedBy(7, 1_000);
    input.failures = 1;
    assertThat(RetryPolicy.mayTry(input, 8, 1_000)).isTrue();
    assertThat(RetryPolicy.mayTry(input, 7, 1_249)).isFalse();
    assertThat(RetryPolicy.mayTry(input, 7, 1_250)).isTrue();
    input.failures = 100;
    assertThat(RetryPolicy.mayTry(input, 7, 8_999)).isFalse();
    assertThat(RetryPolicy.mayTry(input, 7, 9_000)).isTrue();
  }

  @Test
  void aDamagedInputIsFetchedAgainBeforeItsTaskMoves() {
    input.failures = 4;
    assertThat(RetryPolicy.avoidsNodeAfter(input, FailureKind.NODE)).isTrue();
    assertThat(RetryPolicy.avoidsNodeAfter(input, FailureKind.INPUT)).isFalse();
    input.failures = 5;
    assertThat(RetryPolicy.avoidsNodeAfter(input, FailureKind.INPUT)).isTrue();
  }

  @Test
  void anInputWaitsNinetySecondsForANode() {
    assertThat(RetryPolicy.hasWaitedTooLongForANode(input, 500_000)).isFalse();
    input.strandedSinceMillis = 1_000L;
    assertThat(RetryPolicy.hasWaitedTooLongForANode(input, 91_000)).isFalse();
    assertThat(RetryPolicy.hasWaitedTooLongForANode(input, 91_001)).isTrue();
  }

  @Test
  void onlyATaskWithSideEffectsWaitsForASilentNode() {
    assertThat(RetryPolicy.waitsForSilentNode(Reruns.FREELY, 0, 1)).isFalse();
    assertThat(RetryPolicy.waitsForSilentNode(Reruns.IF_LOST, 0, 19_999)).isTrue();
    assertThat(RetryPolicy.waitsForSilentNode(Reruns.NEVER, 0, 20_000)).isFalse();
  }
}
