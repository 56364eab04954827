package carpool.system;

import carpool.system.harness.ChaosRun;
import carpool.system.harness.Python;
import org.junit.jupiter.api.Test;

/** One fault of every kind, while programs run too, with and without {@code --restartable}. */
class ChaosWithProgramsTest {
  @Test
  void everyPromiseHoldsForProgramsTooUnderOneFaultOfEachKind() {
    ChaosRun.assertNoViolation("chaos-programs", 14, "--python", Python.COMMAND);
  }
}
