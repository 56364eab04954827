package carpool.system.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** Runs {@code carpool chaos} on a small pool, with a fixed seed. */
public final class ChaosRun {
  private ChaosRun() {}

  /** The history and the logs are kept under this name. */
  public static void assertNoViolation(String name, int faults, String... options) {
    assumeTrue(Host.SWITCHES_NETWORKS, "needs user namespaces, iproute2 and nftables");
    Path results = Host.ROOT.resolve("system-tests/target/logs").resolve(name);
    try (var shell = new TestPool(name + "-shell")) {
      Outcome chaos =
          shell.carpool(
              "chaos",
              "--seed",
              3,
              "--faults",
              faults,
              options,
              "--rows",
              200_000,
              "--nodes",
              "4,1,0",
              "--no-night-files",
              "--out",
              results);

      assertThat(chaos.out()).as(chaos.err()).contains(faults + " faults struck; 0 violations.");
      chaos.succeeds();
    }
  }
}
