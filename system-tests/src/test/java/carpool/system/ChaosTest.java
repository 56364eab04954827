package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A short, fixed run of {@code carpool chaos}: one fault of each kind. */
class ChaosTest {
  @Test
  void everyPromiseHoldsUnderOneFaultOfEachKind() {
    assumeTrue(Host.SWITCHES_NETWORKS, "needs user namespaces, iproute2 and nftables");
    Path results = Host.ROOT.resolve("system-tests/target/logs/chaos");
    try (var shell = new TestPool("chaos-shell")) {
      Outcome chaos =
          shell.carpool(
              "chaos",
              "--seed",
              3,
              "--faults",
              14,
              "--rows",
              200_000,
              "--nodes",
              "4,1,0",
              "--no-night-files",
              "--out",
              results);

      assertThat(chaos.out()).as(chaos.err()).contains("14 faults struck; 0 violations.");
      chaos.succeeds();
    }
  }
}
