package carpool.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.pool.NodeSpec;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DriverFaultsTest {
  private static final NodeSpec LEADER = node(0, 0);
  private static final NodeSpec WORKER = node(1, 0);
  private static final NodeSpec OTHER_LEADER = node(2, 1);

  @Test
  void aFaultElsewhereExplainsNothingEvenIfTheDriverChanged() {
    assertThat(after(Kind.KILL, Role.WORKER, WORKER).explainsLoss(0, true)).isFalse();
    assertThat(after(Kind.KILL, Role.CLIENT).explainsLoss(0, true)).isFalse();
    assertThat(after(Kind.KILL, Role.EXECUTOR, LEADER).explainsLoss(0, true)).isFalse();
    assertThat(after(Kind.KILL, Role.LEADER, OTHER_LEADER).explainsLoss(0, true)).isFalse();
  }

  @Test
  void aMildFaultOnTheDriversNodeExplainsNothing() {
    assertThat(after(Kind.SLOW, Role.LEADER, LEADER).explainsLoss(0, true)).isFalse();
  }

  @Test
  void aFaultOnTheDriverOrZooKeeperExplainsALossOnlyIfTheDriverChanged() {
    for (DriverFaults.Watch watch :
        List.of(
            after(Kind.PAUSE, Role.DRIVER, LEADER),
            after(Kind.PAUSE, Role.DRIVER),
            after(Kind.THROTTLE, Role.LEADER, LEADER),
            after(Kind.PARTITION, Role.KEEPER_LEADER, WORKER))) {
      assertThat(watch.explainsLoss(0, true)).isTrue();
      assertThat(watch.explainsLoss(0, false)).isFalse();
    }
  }

  @Test
  void aFaultOnTheProgramsOwnProcessNeedsNoNewDriver() {
    assertThat(after(Kind.PAUSE, Role.LEADER, LEADER).explainsLoss(0, false)).isTrue();
  }

  private static DriverFaults.Watch after(Kind kind, Role role, NodeSpec... nodes) {
    var faults = new DriverFaults(List.of(0, 1));
    DriverFaults.Watch watch = faults.watch();
    var blow = new Blow(kind, role, Phase.MAP, 1_000, false, 0);
    faults
        .spellsOf(blow, List.of(nodes), Set.of(LEADER.id(), OTHER_LEADER.id()))
        .forEach(Spell::begin);
    return watch;
  }

  private static NodeSpec node(int id, int pod) {
    return new NodeSpec(id, "node" + id, "small", pod, "host", "127.0.0.1", 7000, 1, 1, 1, "/");
  }
}
