package carpool.shuffle.retention;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.protocol.Eviction.Reason;
import carpool.shuffle.retention.StageRetention.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StageRetentionTest {
  private static final Digest A = new Digest(0, 1);
  private static final Digest B = new Digest(0, 2);
  private static final Digest C = new Digest(0, 3);

  private final StageRetention retention = new StageRetention(1_000);

  @Test
  void aSharedStageIsKeptIfAnyOfItsJobsMayBeTriedAgain() {
    assertThat(retention.release(A, true, 1)).isEqualTo(Verdict.STILL_IN_USE);
    assertThat(retention.release(A, false, 0)).isEqualTo(Verdict.KEEP);
  }

  @Test
  void aKeptStageIsDeletedWhenTheLaterTryCompletes() {
    assertThat(retention.release(A, true, 0)).isEqualTo(Verdict.KEEP);
    assertThat(retention.release(A, false, 0)).isEqualTo(Verdict.DELETE);
  }

  @Test
  void theStagesOfRunningAndFailedJobsAreNotDeleted() {
    retention.recordJobs(Set.of(B.hex()), false);
    assertThat(retention.deletable(List.of(A, B, C), Set.of(A))).containsExactly(C);
  }

  @Test
  void nothingExpiresUntilTheJournalIsReadOrWhileAJobIsResumed() {
    assertThat(dueAt(5_000)).isEmpty();
    retention.recordJobs(Set.of(), true);
    assertThat(dueAt(5_000)).isEmpty();
    retention.recordJobs(Set.of(), false);
    assertThat(dueAt(1_000)).isEmpty();
    assertThat(dueAt(1_001)).isEqualTo(Map.of(A, Reason.EXPIRED));
  }

  @Test
  void theOldestStagesGoFirst() {
    assertThat(StageRetention.evictionOrder(Map.of(A, 30L, B, 10L, C, 20L)))
        .containsExactly(B, C, A);
  }

  @Test
  void aNodeKeepsABoundedNumberOfUnusedStages() {
    Map<Digest, Long> unused = new HashMap<>(Map.of(A, 0L, B, 500L));
    for (int stage = 0; stage < StageRetention.MAX_UNUSED_STAGES; stage++) {
      unused.put(new Digest(1, stage), 600L);
    }
    assertThat(StageRetention.dueForEviction(unused, 1_000, 1_200))
        .isEqualTo(Map.of(A, Reason.EXPIRED, B, Reason.MEMORY));
  }

  private Map<Digest, Reason> dueAt(long nowMillis) {
    return StageRetention.dueForEviction(Map.of(A, 0L), retention.keepMillis(), nowMillis);
  }
}
