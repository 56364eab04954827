package carpool.system;

import carpool.system.harness.ChaosRun;
import carpool.system.harness.InjectsFaults;
import org.junit.jupiter.api.Test;

/**
 * One fault of each of the four kinds that {@link ChaosTest} and {@link ChaosWithProgramsTest} do
 * not inject: a ZooKeeper server's files are corrupted or deleted, a disk becomes read-only, and
 * two disks are lost during a load.
 */
@InjectsFaults
class ChaosOnStorageTest {
  @Test
  void everyPromiseHoldsWhenDisksAndZooKeepersFilesFail() {
    ChaosRun.assertNoViolation(
        "chaos-storage",
        4,
        "--only",
        "rotten_keeper,wiped_keeper,read_only_disk,disks_lost_in_load");
  }
}
