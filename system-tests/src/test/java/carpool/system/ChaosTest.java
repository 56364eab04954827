package carpool.system;

import carpool.system.harness.ChaosRun;
import carpool.system.harness.InjectsFaults;
import org.junit.jupiter.api.Test;

/**
 * A short, fixed run of {@code carpool chaos}: one fault of each of ten kinds. The kinds are named,
 * because another kind would make the seed deal other faults.
 */
@InjectsFaults
class ChaosTest {
  @Test
  void everyPromiseHoldsUnderOneFaultOfEachKind() {
    ChaosRun.assertNoViolation(
        "chaos",
        10,
        "--only",
        "kill,pause,slow,partition,one_way,loss,full_disk,wiped_disk,old_disk,flipped_bits");
  }
}
