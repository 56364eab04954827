package carpool.chaos.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.chaos.history.Kind;
import carpool.chaos.history.Phase;
import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.chaos.testbed.DriverFaults.Loss;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.spec.NodeSpec;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The program ran on {@link #HOME}. */
class DriverFaultsTest {
  private static final NodeSpec HOME = node(0, 0);
  private static final NodeSpec SAME_POD = node(1, 0);
  private static final NodeSpec OTHER_POD = node(2, 1);

  private static final Loss SAME_DRIVER = new Loss(HOME.id(), false, false);
  private static final Loss NEW_DRIVER = new Loss(HOME.id(), true, false);
  private static final Loss NEW_DRIVER_AND_SESSION = new Loss(HOME.id(), true, true);

  @Test
  void aFaultElsewhereExplainsNothingEvenIfTheDriverChanged() {
    for (Predicate<Loss> explains :
        List.of(
            after(Kind.KILL, Role.WORKER, SAME_POD),
            after(Kind.KILL, Role.CLIENT),
            after(Kind.KILL, Role.EXECUTOR, HOME),
            after(Kind.KILL, Role.LEADER, OTHER_POD),
            after(Kind.KILL, Role.LEADER, SAME_POD),
            after(Kind.PAUSE, Role.DRIVER, SAME_POD),
            after(Kind.PAUSE, Role.DRIVER))) {
      assertThat(explains).rejects(SAME_DRIVER, NEW_DRIVER, NEW_DRIVER_AND_SESSION);
    }
  }

  @Test
  void aMildFaultOnTheDriversNodeExplainsNothing() {
    assertThat(after(Kind.SLOW, Role.LEADER, HOME)).rejects(NEW_DRIVER_AND_SESSION);
  }

  @Test
  void aFaultOnTheDriverExplainsNothing() {
    for (Kind kind : List.of(Kind.KILL, Kind.PAUSE)) {
      assertThat(after(kind, Role.DRIVER, HOME)).rejects(SAME_DRIVER, NEW_DRIVER);
      assertThat(after(kind, Role.DRIVER)).rejects(new Loss(DriverAddress.CREW, true, false));
    }
  }

  @Test
  void aThrottledNodeExplainsALossOnlyIfItHasLostItsStanding() {
    assertThat(after(Kind.THROTTLE, Role.LEADER, HOME)).accepts(NEW_DRIVER).rejects(SAME_DRIVER);
  }

  @Test
  void aFaultOnAnotherKeeperMustHaveCostTheNodeItsSessionAndItsDriver() {
    assertThat(after(Kind.PARTITION, Role.KEEPER_LEADER, SAME_POD))
        .accepts(NEW_DRIVER_AND_SESSION)
        .rejects(SAME_DRIVER, NEW_DRIVER, new Loss(HOME.id(), false, true));
  }

  @Test
  void aFaultOnTheProgramsOwnProcessNeedsNoNewDriver() {
    assertThat(after(Kind.PAUSE, Role.LEADER, HOME)).accepts(SAME_DRIVER);
  }

  @Test
  void aFaultThatHadHealedBeforeTheTryBeganExplainsNothing() {
    var faults = new DriverFaults();
    Spell spell = faults.record(blow(Kind.KILL, Role.LEADER), List.of(HOME));
    spell.begin();
    Predicate<Loss> begunDuring = faults.watch();
    spell.end();

    assertThat(begunDuring).accepts(NEW_DRIVER);
    assertThat(faults.watch()).rejects(NEW_DRIVER);
  }

  private static Predicate<Loss> after(Kind kind, Role role, NodeSpec... nodes) {
    var faults = new DriverFaults();
    Predicate<Loss> explains = faults.watch();
    faults.record(blow(kind, role), List.of(nodes)).begin();
    return explains;
  }

  private static PlannedFault blow(Kind kind, Role role) {
    return new PlannedFault(kind, role, Phase.MAP, 1_000, false, 0);
  }

  private static NodeSpec node(int id, int pod) {
    return new NodeSpec(id, "node" + id, "small", pod, "host", "127.0.0.1", 7000, 1, 1, 1, "/");
  }
}
