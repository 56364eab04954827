package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Jars;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * All tasks of this pool run in one JVM. Each jar prints what it prints on a Spark cluster, where
 * it has an executor of its own. See journal/state-between-jobs.md.
 */
class OneExecutorTest {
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

  @Test
  void aRelativePathFindsTheJobsFilesAndNotThoseThatAnEarlierJobWrote() {
    Path jar = jar("RelativePaths");
    for (String rate : List.of("7", "8")) {
      var run = pool.carpool("run", "--files", pool.folder().write("rates.txt", rate), jar);

      assertThat(run.succeeds().out()).isEqualTo("1 ".repeat(11) + "true true true true true\n");
    }
  }

  @Test
  void noLoginOrRegisteredNameReachesTheNextJob() {
    Path jar = jar("Logins");
    for (String name : List.of("LIMA", "TOKYO")) {
      assertThat(pool.carpool("run", jar, "--", name).succeeds().out()).isEqualTo("[{}]\n");
    }
  }

  private Path jar(String name) {
    Path source =
        Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/" + name + ".java");
    return Jars.build(source, pool.folder());
  }
}
