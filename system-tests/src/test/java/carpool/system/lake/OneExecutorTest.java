package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Jars;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A crew runs all tasks of this pool. Each jar prints what it prints on a Spark cluster, where it
 * has an executor of its own. See journal/program-executors.md.
 */
class OneExecutorTest {
  private static final String ALLOW_CODE = "--conf=spark.carpool.sql.allowCode=true";

  private final TestPool pool = new TestPool("one-executor");

  @BeforeAll
  void start() {
    // Logins looks into the default SSLContext.
    pool.export("CARPOOL_EXECUTOR_OPTS", "--add-opens=java.base/javax.net.ssl=ALL-UNNAMED");
    pool.carpool("up", "--nodes", "0,2,0", "--share-executors").succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void staticFieldsOutlastAnAddedFileOrJar() {
    var run = pool.carpool("run", jar("LaterFiles"), "--", pool.folder().root());

    assertThat(run.succeeds().out()).isEqualTo("[oslo oslo 7]\n[oslo oslo 3]\n");
  }

  /** The driver evaluates a query over VALUES. A setter returns the value that it has replaced. */
  @ParameterizedTest
  @CsvSource({"java_method, range(1)", "try_reflect, range(1)", "reflect, VALUES 1"})
  void aPropertyThatSqlSetsIsSeenOnlyByItsOwnJob(String function, String source) {
    String sql =
        """
        SELECT %1$s('java.lang.System', 'setProperty', '%1$s', 'oslo') AS earlier,
          %1$s('java.lang.System', 'getProperty', '%1$s') AS own
        FROM %2$s"""
            .formatted(function, source);
    for (String job : List.of("first", "second")) {
      pool.carpool("run", ALLOW_CODE, pool.job(job, sql)).succeeds();

      pool.oracle()
          .assertAnswers(pool.get(job), "SELECT earlier, own FROM output", "SELECT 'null', 'oslo'");
    }
  }

  @Test
  void aRelativePathFindsTheJobsFilesAndNotThoseThatAnEarlierJobWrote() {
    Path jar = jar("RelativePaths");
    for (String rate : List.of("7", "8")) {
      var run = pool.carpool("run", "--files", pool.folder().write("rates.txt", rate), jar);

      assertThat(run.succeeds().out())
          .isEqualTo("1 ".repeat(12) + "true true true true true true\n");
    }
  }

  @Test
  void noLoginOrRegisteredNameReachesTheNextJob() {
    Path jar = jar("Logins");
    for (String name : List.of("LIMA", "TOKYO")) {
      assertThat(pool.carpool("run", jar, "--", name).succeeds().out()).isEqualTo("[{}]\n");
    }
  }

  @Test
  void theShutdownHooksOfTasksHaveRunWhenTheJobIsComplete() {
    Path file = pool.folder().root().resolve("sent.txt");
    pool.carpool("run", jar("BufferedClient"), "--", file).succeeds();

    assertThat(file).hasContent("oslo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"caught", "thrown"})
  void theHooksOfATaskThatFailedRunToo(String failure) {
    Path file = pool.folder().root().resolve(failure + ".txt");
    var run = pool.carpool("run", jar("FailingClient"), "--", file, failure);

    assertThat(run.status()).as(run.err()).isEqualTo(failure.equals("caught") ? 0 : 1);
    Meanwhile.await("the hook", () -> file.toFile().length() > 0);
    assertThat(file).hasContent("oslo");
  }

  @Test
  void theThreadsTimersAndCommandsOfTasksEndWithTheirJob() throws IOException {
    Path folder = Files.createDirectory(pool.folder().root().resolve("leftovers"));

    pool.carpool("run", jar("Leftovers"), "--", folder, "end").succeeds();

    assertThat(folder.resolve("piped.txt")).hasContent("oslo");
    assertThat(Leftovers.stillRunning(folder)).isEmpty();
  }

  @Test
  void eachJobHasItsOwnStaticFieldsFolderAndNativeLibrariesAndItsMarkedFilesAreDeleted() {
    Path jar = jar("OwnJvm");
    Path rates = pool.folder().write("own-jvm/rates.txt", "7");
    for (int job = 0; job < 2; job++) {
      var run = pool.carpool("run", "--files", rates, jar, "--", rates.getParent());

      assertThat(run.succeeds().out()).isEqualTo("[JDKRandomGenerator true]\n");
      assertThat(rates.getParent()).isDirectoryNotContaining("glob:**/marked-*");
    }
  }

  @Test
  void aMapWhoseCommandEndedWithItsProgramIsNotReused() {
    Path marker = pool.folder().root().resolve("first-try");
    Object[] command = {"run", "--run-id", "monday", jar("CutShort"), "--", marker};
    assertThat(pool.carpool(command).status()).isOne();

    assertThat(pool.carpool(command).succeeds().out()).isEqualTo("2\n");
  }

  @Test
  void aCommandOfAPythonTaskHasTimeToFinish() {
    Path file = pool.folder().root().resolve("uploaded.txt");
    String program =
        """
        import subprocess, sys
        from pyspark import SparkContext
        def upload(path):
            subprocess.Popen(["sh", "-c", 'sleep 6; echo oslo > "$0"', path], start_new_session=True)
        SparkContext.getOrCreate().parallelize([sys.argv[1]], 1).foreach(upload)
        """;

    pool.carpool("run", pool.folder().write("uploader.py", program), "--", file).succeeds();

    assertThat(file).hasContent("oslo");
  }

  /** Otherwise the command would last until its worker had been idle for a minute. */
  @Test
  void theCommandsOfPythonTasksEndWithTheirJob() {
    String program =
        """
        import subprocess
        from pyspark import SparkContext
        rows = SparkContext.getOrCreate().parallelize(["600"], 1)
        print(rows.map(lambda seconds: subprocess.Popen(["sleep", seconds], start_new_session=True).pid).collect()[0])
        """;
    var run = pool.carpool("run", pool.folder().write("sleeper.py", program)).succeeds();
    long command = Long.parseLong(run.out().strip());
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(40).toNanos();
    BooleanSupplier hasEnded =
        () -> ProcessHandle.of(command).flatMap(it -> it.info().command()).isEmpty();

    Meanwhile.await("its end", () -> hasEnded.getAsBoolean() || System.nanoTime() > deadlineNanos);
    assertThat(hasEnded.getAsBoolean()).isTrue();
  }

  private Path jar(String name) {
    Path source =
        Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/" + name + ".java");
    return Jars.build(source, pool.folder());
  }
}
