package carpool.metadata.journal;

import static carpool.metadata.journal.CrashMarkers.CRASH;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.journal.CrashMarkers.Mark;
import carpool.metadata.journal.CrashMarkers.Phase;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CrashMarkersTest extends OneKeeper {
  private final Mark one = new Mark(Phase.RUNNING, "night", "one");
  private final Mark other = new Mark(Phase.RUNNING, "night", "other");

  @Test
  void driversThatAreLostWithTheirNodesCountAgainstNoJob() {
    for (int driver = 0; driver < 5; driver++) {
      begin(0, "driver " + driver, one);
    }
    pool.journal().marks().noteDeath("driver 3", CRASH); // Its daemon was cut off until now.

    assertThat(pool.journal().marks().strikes()).isEmpty();
  }

  @Test
  void aSuspectShieldsBystandersInAllOfACrewsPodsUntilItIsCleared() {
    begin(0, "first", one);
    pool.journal().marks().noteDeath("first", CRASH);
    begin(0, "second", one);
    begin(1, "second", other);
    pool.journal().marks().noteDeath("second", CRASH);
    assertThat(pool.journal().marks().strikes()).isEqualTo(Map.of(one, 2 * CRASH));

    begin(0, "third", one).end(Set.of(one));
    assertThat(pool.journal().marks().strikes()).isEmpty();
  }

  @Test
  void aDeathDuringPlanningSparesTheJobsThatRun() {
    Mark planned = new Mark(Phase.PLANNING, "night", "planned");
    begin(0, "driver", one, planned);
    pool.journal().marks().noteDeath("driver", CRASH);

    assertThat(pool.journal().marks().strikes()).isEqualTo(Map.of(planned, CRASH));
  }

  private CrashMarkers.Pen begin(int pod, String driver, Mark... marks) {
    CrashMarkers.Pen pen = pool.journal().takeOver(pod).pen(driver);
    pen.begin(Set.of(marks));
    return pen;
  }
}
