package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Jars;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The task of a foreach is lost with its executor after it has sent a mail. */
class ForeachTest {
  private static final Path PROGRAMS = Path.of("src/test/resources/programs").toAbsolutePath();
  private static final Path MAILER = PROGRAMS.resolve("mailer.py");

  private TestPool pool;

  @BeforeAll
  void start() {
    pool = new TestPool("foreach");
    pool.carpool("up", "--nodes", "3,0,0").succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aScriptDoesNotSendItAgain() {
    Outcome run = pool.carpool("run", MAILER, "--", path("script"), "rows,large");

    assertThat(run.succeeds().out().lines()).containsExactly("rows failed 1", "large failed 1");
  }

  @Test
  void aRestartableScriptSendsItAgain() {
    Outcome run = pool.carpool("run", "--restartable", MAILER, "--", path("again"), "partitions");

    assertThat(run.succeeds().out().lines()).containsExactly("partitions done 2");
  }

  @Test
  void aJarDoesNotSendItAgain() {
    Path jar = Jars.build(PROGRAMS.resolve("Mailer.java"), pool.folder());

    Outcome run = pool.carpool("run", jar, "--", path("outbox"));

    assertThat(run.status()).isOne();
    assertThat(run.err()).contains("was not run again");
    pool.carpool("run", jar, "--", path("outbox"))
        .failsSaying("begun, not confirmed: run a foreach: mailing", "--forget-writes");
    assertThat(path("outbox")).hasContent("mail");
  }

  @Test
  void aNotebookDoesNotSendItAgain() {
    Path carpool = Host.ROOT.resolve("carpool");

    Outcome run = Python.run(MAILER, path("notebook"), "rows,partitions", carpool, path("pool"));

    assertThat(run.succeeds().out().lines())
        .containsExactly("rows failed 1", "partitions failed 1");
  }

  private Path path(String name) {
    return pool.folder().root().resolve(name);
  }
}
