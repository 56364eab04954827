package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The main job: all 40 of benchmarks/night/jobs, coded, on the least data at which each finds
 * something.
 */
class NightTest {
  private static final Path JOBS = Host.ROOT.resolve("benchmarks/night/jobs");

  /** A window, a join, a global sort, several stages, a skewed key and a light aggregate. */
  private static final Set<String> ONE_OF_EACH_KIND = Set.of("01", "12", "24", "27", "33", "37");

  private final TestPool pool = new TestPool("night");
  private Report night;

  @BeforeAll
  void runTheNight() {
    Host.reportIfSmall(
        "the night runs on 5 nodes at r=3, not on 15 at r=4,"
            + " and 6 of its 40 outputs are compared with the reference");
    int coding = Host.IS_BIG ? 4 : 3;
    pool.up("--nodes", Host.IS_BIG ? "2,10,3" : "2,3,0");
    pool.oracle().makeNight(1_000_000).forEach(table -> pool.load(table, coding));
    night = pool.run(coding, JOBS);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  static Stream<String> jobs() {
    return new FileTree(JOBS)
        .files().stream().map(file -> file.getFileName().toString().replace(".sql", ""));
  }

  @ParameterizedTest
  @MethodSource("jobs")
  @Execution(ExecutionMode.CONCURRENT)
  void outputHasDuckDbsRowsAndTheReferencesBytes(String job) throws IOException {
    FileTree output = pool.get(job);

    pool.oracle().assertAnswers(output, Files.readString(JOBS.resolve(job + ".sql")));
    if (Host.IS_BIG || ONE_OF_EACH_KIND.contains(job.substring(0, 2))) {
      output.assertIdenticalTo(pool.reference(job));
    }
  }

  @Test
  void everyJobCompletesAndEveryNodeWorks() {
    assertThat(night.jobs())
        .hasSize(40)
        .allSatisfy(job -> assertThat(job.text("state")).isEqualTo("complete"));
    assertThat(night.figure("nodes_used")).isEqualTo(pool.nodes().size());
  }

  @Test
  void everyJobStaysNearItsComputedLoad() {
    int nodes = pool.nodes().size();
    assertThat(night.jobs())
        .anyMatch(job -> job.figure("computed_shuffle_bytes") > 1_000_000)
        .allSatisfy(
            job ->
                assertThat(job.figure("shuffle_bytes"))
                    .as(job.text("name"))
                    .isBetween(job.figure("computed_shuffle_bytes"), job.maxShuffleBytes(nodes)));
  }
}
