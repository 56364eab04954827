package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes stand for two machines, each with a disk of its own at the same path. */
class UnsharedSinksTest {
  private static final String POOL_FILE =
      """
      classes.mid = { cores = 2, memory = "3g", disk = "2g" }
      nodes = [
        { name = "a", class = "mid", address = "127.0.47.1" },
        { name = "b", class = "mid", address = "127.0.47.2" },
      ]
      """;

  @Test
  void aSinkMayNotLeaveItsFilesOnTheMachinesOfItsTasks() {
    assumeTrue(Outcome.ofShell("unshare --map-root-user --mount true").status() == 0);
    try (var pool = new TestPool("unshared-sinks")) {
      Path own = pool.folder().root().resolve("own");
      String mount = "mkdir -p \"$0\"; mount -t tmpfs none \"$0\"; exec \"$@\"";
      var machine = List.of("unshare", "--map-root-user", "--mount", "sh", "-ec", mount, "" + own);
      pool.carpool("init", "--pool", pool.folder().write("pool.toml", POOL_FILE)).succeeds();
      for (String node : List.of("a", "b")) {
        new Thread(() -> pool.carpoolUnder(machine, "node", node)).start();
      }
      Meanwhile.await(
          "the driver",
          () -> pool.carpool("status", "--json").out().contains("\"driver_ready\" : true"));
      // Until the second machine has joined, every folder counts as shared.
      Meanwhile.await(
          "both nodes", () -> pool.nodes().stream().allMatch(it -> it.state().equals("up")));

      Path program =
          Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/unshared_sinks.py");
      Outcome run =
          pool.carpoolUnder(
              List.of("env", "-C", "" + pool.folder().root()),
              "run",
              Iceberg.options("hadoop"),
              program,
              "--",
              own.resolveSibling("shared"),
              own);

      assertThat(run.succeeds().out())
          .isEqualTo(
              "python was refused\ncreate was refused\nupdate was refused\nrelative was refused\n"
                  + "kept 0 1 2 3 4 5 6 7\nunnamed 17 8\nbegun 17 8\nabove was refused\n");
      assertThat(run.err())
          .contains("left files in " + own.resolve("left") + " on ")
          .contains("left files in " + own.resolve("begun/part") + " on ");
    }
  }
}
