package carpool.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final Position BEHIND = new Position(2, 900);
  private static final Position AHEAD = new Position(3, 5);

  private final Map<Integer, Position> reachable = new HashMap<>();
  private boolean overridden;
  private final Admission ofZero =
      new Admission(0, List.of(0, 1, 2), false, this::ask, () -> overridden);

  @Test
  void evenTheFurthestMemberWaitsToHearFromAll() {
    reachable.put(1, BEHIND);
    assertThat(ofZero.accepts(0, AHEAD)).isFalse();
    reachable.clear();
    reachable.put(2, BEHIND);
    assertThat(ofZero.accepts(0, AHEAD)).isTrue();
  }

  @Test
  void aMemberThatIsBehindNeitherLeadsNorFollowsAnotherThatIs() {
    reachable.putAll(Map.of(1, BEHIND, 2, AHEAD));
    assertThat(ofZero.accepts(0, BEHIND)).isFalse();
    assertThat(ofZero.accepts(1, BEHIND)).isFalse();
    assertThat(ofZero.accepts(2, BEHIND)).isTrue();

    reachable.remove(2);
    assertThat(ofZero.accepts(1, BEHIND)).isFalse();
    reachable.put(1, AHEAD);
    assertThat(ofZero.accepts(1, BEHIND)).isTrue();
  }

  @Test
  void theOverrideForgetsALostMemberButStillNeedsAMajority() {
    reachable.putAll(Map.of(1, BEHIND, 2, AHEAD));
    assertThat(ofZero.floor()).contains(AHEAD);
    overridden = true;
    reachable.remove(2);
    assertThat(ofZero.floor()).contains(BEHIND);
    reachable.clear();
    assertThat(ofZero.floor()).isEmpty();
  }

  @Test
  void theOverrideDoesNotLetMembersThatAllLostTheirDataStartEmpty() {
    Admission damaged = new Admission(0, List.of(0, 1, 2), true, this::ask, () -> true);
    reachable.put(1, Position.EMPTY);
    assertThat(damaged.accepts(0, Position.EMPTY)).isFalse();
    assertThat(damaged.accepts(1, Position.EMPTY)).isFalse();
    reachable.put(1, BEHIND);
    assertThat(damaged.accepts(1, Position.EMPTY)).isTrue();
  }

  private Map<Integer, Position> ask(List<Integer> members) {
    Map<Integer, Position> answers = new HashMap<>(reachable);
    answers.keySet().retainAll(members);
    return answers;
  }
}
