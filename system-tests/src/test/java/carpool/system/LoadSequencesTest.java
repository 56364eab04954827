package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import org.junit.jupiter.api.Test;

/**
 * A short run of {@code tools/load-sequences}: seeded changes to a source, mixed with appends,
 * syncs, drops and killed commands.
 */
class LoadSequencesTest {
  @Test
  void aTableHasExactlyItsRowsAfterEveryCommand() {
    try (var pool = new TestPool("load-sequences")) {
      pool.up("--nodes", "0,3,0", "--share-executors");
      Outcome run =
          Python.run(
              Host.ROOT.resolve("tools/load-sequences"),
              "--pool=" + pool.folder().root().resolve("pool"),
              "--seed=1",
              "--steps=7",
              "--only",
              "days",
              "flat");
      assertThat(run.status()).as("%s%s", run.out(), run.err()).isZero();
      assertThat(run.out()).contains("days: sync", "days: drop", ": refused", ": kill");
    }
  }

  @Test
  void soItHasWithSeveralDepotsHostsAndCommandsAtOnce() {
    assumeTrue(Host.SHAPES_LINKS, "needs user namespaces");
    try (var pool = new TestPool("load-depots")) {
      // Without a link of its own, which a client with another host name could not enter.
      pool.carpool("up", "--nodes", "0,3,0", "--share-executors").succeeds();
      Outcome run =
          Python.run(
              Host.ROOT.resolve("tools/load-sequences"),
              "--pool=" + pool.folder().root().resolve("pool"),
              "--seed=1",
              "--steps=7",
              "--only",
              "depots");
      assertThat(run.status()).as("%s%s", run.out(), run.err()).isZero();
      assertThat(run.out()).contains("depots: at_once", "depots passed");
    }
  }
}
