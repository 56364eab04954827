package carpool.shuffle.health;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExclusionPolicyTest {
  private static final int NODES = 8;
  private static final int CORES = 2;

  private final ExclusionPolicy policy = new ExclusionPolicy(eightNodes());

  @Test
  void threeFailuresInARowExcludeANodeForThirtySeconds() {
    failAt(0, 1_000, 2_000);
    assertThat(policy.reason(0)).isEqualTo("its tasks keep failing: a bad disk");
    assertThat(excludedAt(31_999)).containsExactly(0);
    assertThat(excludedAt(32_000)).isEmpty();
  }

  @Test
  void aBurstOfFailuresCountsOnceAndASuccessResetsTheCount() {
    failAt(0, 1, 999, 1_000);
    policy.recordSuccess(0);
    failAt(2_000, 3_000);
    assertThat(excludedAt(3_000)).isEmpty();
  }

  @Test
  void exclusionsDoubleUpToTenMinutesAndAreForgottenAfterTenGoodOnes() {
    long now = 0;
    for (long seconds : List.of(30L, 60L, 120L, 240L, 480L, 600L, 600L)) {
      policy.exclude(0, "it is full", now);
      now += seconds * 1_000;
      assertThat(excludedAt(now - 1)).containsExactly(0);
      assertThat(excludedAt(now)).isEmpty();
    }
    policy.exclude(0, "it is full", now + 600_001);
    assertThat(excludedAt(now + 630_001)).isEmpty();
  }

  @Test
  void atMostAQuarterOfTheCoresAreExcluded() {
    IntStream.range(0, NODES).forEach(node -> policy.exclude(node, "it is full", 0));
    assertThat(excludedAt(0)).containsExactly(0, 1);
  }

  @Test
  void earlyTasksMakeUpForLateOnes() {
    policy.recordLag(0, 3_000 * CORES, 0);
    policy.recordLag(0, -500, 0);
    policy.recordLag(0, 500, 0);
    assertThat(excludedAt(0)).isEmpty();
    policy.recordLag(0, 1, 0);
    assertThat(excludedAt(0)).containsExactly(0);
  }

  @Test
  void aNodeWithAQueueMustRunSomething() {
    policy.recordRunningTask(1, 9_000);
    policy.recordQueuedTask(0, 0, 10_001);
    policy.recordQueuedTask(1, 0, 10_001);
    assertThat(excludedAt(10_001)).containsExactly(0);
    policy.readmitAll();
    assertThat(excludedAt(10_001)).isEmpty();
  }

  private void failAt(long... times) {
    for (long nowMillis : times) {
      policy.recordFailure(0, "a bad disk", nowMillis);
    }
  }

  private List<Integer> excludedAt(long nowMillis) {
    return IntStream.range(0, NODES)
        .filter(node -> policy.isExcluded(node, nowMillis))
        .boxed()
        .toList();
  }

  private static PodMembership eightNodes() {
    PodMembership nodes = new PodMembership();
    for (int id = 0; id < NODES; id++) {
      nodes.add(new NodeTracker.Node(new Member(id, CORES), "n" + id, "h" + id), true);
    }
    return nodes;
  }
}
