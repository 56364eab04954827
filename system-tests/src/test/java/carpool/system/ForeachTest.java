package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Jars;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * What tasks do besides computing rows. A foreach is lost with its executor after it has sent a
 * mail, a jar sets static fields, and a sink leaves files.
 */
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

  @Test
  void aJarKeepsItsStaticFieldsThroughASessionAChangedFileAndACancellation() {
    assertThat(runStatics("changes").succeeds().out()).isEqualTo("[final]\n7\n");
    assertThat(runStatics("cancel").succeeds().out()).isEqualTo("true\n7\n");
  }

  @Test
  void aJarThatStartsAgainRunsTheMapsThatSetItsStaticFields() {
    assertThat(runStatics("kill", "--restartable").succeeds().out()).endsWith("second try\n7\n");
  }

  @Test
  void aJarGoesOnInANewExecutorOnlyIfItKeptNothingInTheOld() {
    runStatics("crash").failsSaying("static fields", "--restartable");
    assertThat(runStatics("crash-and-restart", "--restartable").succeeds().out())
        .endsWith("second try\n7\n");
    assertThat(runStatics("crash-without-state").succeeds().out()).isEqualTo("7\n");
  }

  @Test
  void aSinksLogIsKeptInTheOutputIfTheWorkingFolderIsTemporary() throws IOException {
    List<String> elsewhere = List.of("env", "JAVA_TOOL_OPTIONS=-Duser.dir=/no/such/laptop");

    pool.carpoolUnder(elsewhere, "run", PROGRAMS.resolve("logging_sink.py")).succeeds();

    Path archive = pool.get("logging_sink").root().resolve("_task-files-1.zip");
    try (var zip = new ZipFile(archive.toFile())) {
      assertThat(zip.getEntry("client.log").getSize()).isEqualTo(4);
      assertThat(zip.getEntry("trace.log").getSize()).isEqualTo(100 << 20);
    }
  }

  private Outcome runStatics(String event, String... options) {
    FileTree folder = pool.folder().resolve(event);
    Path jar = Jars.build(PROGRAMS.resolve("Statics.java"), folder);
    return pool.carpool("run", options, "--name", event, jar, "--", folder.root(), event);
  }

  private Path path(String name) {
    return pool.folder().root().resolve(name);
  }
}
