package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.health.HandoverPolicy;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Nodes whose answers to the driver are late, in a pod that is not wide. */
class SuspectNodeTest {
  private static final int NODES = 6;

  private final PairedPod pod = PairedPod.withoutWorkers(NODES);
  private final int victim = pod.victim;

  @Test
  void oneThatStillSendsToItsPeersKeepsItsTasksAndIsNoFault() {
    ReduceStage stage = new ReduceStage(pod, 4 * NODES, 24 << 20);
    stage.start();
    pod.runFor(1_000);
    pod.delayAnswers(List.of(victim), 8_000);
    pod.sendToPeers(victim, 8_000);
    stage.awaitEnd();

    assertThat(stage.launches).isOne();
    assertThat(pod.tracker.faultLog().since(0)).isEmpty();
    assertThat(pod.tracker.faultLog().hadFailedNodeSince(0)).isFalse();
  }

  @Test
  void itIsGivenNoOtherNodesTaskMeanwhile() {
    pod.runFor(1_000);
    pod.delayAnswers(List.of(victim), 8_000);
    pod.sendToPeers(victim, 8_000);

    pod.runFor(5_000);
    assertThat(pod.tracker.isAvailable(victim)).isTrue();
    assertThat(pod.tracker.cores().hasFreeCore(victim)).isFalse();

    pod.runFor(4_000);
    assertThat(pod.tracker.cores().hasFreeCore(victim)).isTrue();
  }

  @Test
  void oneThatSendsNothingIsGoneAfterThreeSeconds() {
    pod.runFor(1_000);
    pod.delayAnswers(List.of(victim), 60_000);
    pod.runFor(3_100);

    assertThat(pod.tracker.hasFailed(victim)).isTrue();
  }

  @Test
  void soIsASuspectThatStopsSending() {
    pod.runFor(1_000);
    pod.delayAnswers(List.of(victim), 60_000);
    pod.sendToPeers(victim, 4_000);

    pod.runFor(4_000);
    assertThat(pod.tracker.hasFailed(victim)).isFalse();

    pod.runFor(3_100);
    assertThat(pod.tracker.hasFailed(victim)).isTrue();
  }

  @Test
  void suspectsAreGoneAfterTenSecondsAndOnlyThenCountTowardsAHandover() {
    List<Integer> most = List.of(1, 2, 3, 4);
    Set<Integer> live = Set.of(0, 1, 2, 3, 4, 5);
    pod.tracker.setHome(0);
    HandoverPolicy policy = new HandoverPolicy(pod.tracker, 0);
    pod.runFor(1_000);
    pod.delayAnswers(most, 60_000);
    most.forEach(node -> pod.sendToPeers(node, 60_000));

    pod.runFor(9_500);
    assertThat(most).noneMatch(pod.tracker::hasFailed);
    assertThat(policy.check(live)).isEmpty();

    pod.runFor(1_100);
    assertThat(most).allMatch(pod.tracker::hasFailed);
    assertThat(policy.check(live)).isPresent();
  }
}
