package carpool.system;

import carpool.system.harness.ChaosRun;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Python;
import org.junit.jupiter.api.Test;

/**
 * One fault of each of fourteen kinds, while programs run too, with and without {@code
 * --restartable}. The kinds are named, because another kind would make the seed deal other faults.
 */
@InjectsFaults
class ChaosWithProgramsTest {
  @Test
  void everyPromiseHoldsForProgramsTooUnderOneFaultOfEachKind() {
    ChaosRun.assertNoViolation(
        "chaos-programs",
        14,
        "--python",
        Python.COMMAND,
        "--only",
        "kill,pause,slow,partition,one_way,loss,full_disk,wiped_disk,old_disk,flipped_bits,"
            + "partial_partition,large_packet_loss,throttle"
            + (Host.FAKES_TIME ? ",clock_jump" : ""));
  }
}
