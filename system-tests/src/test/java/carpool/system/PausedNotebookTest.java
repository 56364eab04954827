package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A pause of a notebook's server costs time, and nothing else. */
class PausedNotebookTest {
  @Test
  void theInsertsOfOneStatementOutliveTheServersSession() {
    try (var pool = new TestPool("paused-notebook")) {
      pool.up("--nodes", "0,3,0");
      Path script = Path.of("src/test/resources/programs/paused_notebook.py").toAbsolutePath();
      Path root = pool.folder().root();

      Outcome notebook =
          Python.run(script, Host.ROOT.resolve("carpool"), root.resolve("pool"), root);

      assertThat(notebook.succeeds().out()).isEqualTo("[101, 101]\n");
    }
  }

  @Test
  void aCommandThatHasSleptServesOnlyAServerLikeTheOneThatItHad() {
    try (var pool = new TestPool("replaced-server")) {
      pool.up("--nodes", "2,0,0");
      Path script = Path.of("src/test/resources/programs/replaced_server.py").toAbsolutePath();

      Outcome commands =
          Python.run(script, Host.ROOT.resolve("carpool"), pool.folder().root().resolve("pool"));

      assertThat(commands.succeeds().out()).isEqualTo("finance\nTrue 1\n");
    }
  }
}
