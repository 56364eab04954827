package carpool.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Which generated classes an executor keeps. */
class CodegenCacheTest {
  private static final int SPARKS_DEFAULT_SIZE = 100;

  /** One of the two executors must compile at least half of these. */
  private static final int CLASSES = 2 * SPARKS_DEFAULT_SIZE + 10;

  private static final int MAX_COLLECTIONS = 10;

  private final TestPool pool = new TestPool("codegen");

  @BeforeAll
  void start() {
    pool.export("PYSPARK_PYTHON", Python.COMMAND);
    pool.up("--nodes", "2,0,0");
    pool.load(pool.oracle().makeTable("t", "SELECT i AS id FROM range(10) r(i)"), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void anExecutorKeepsMoreClassesThanSparksDefault() {
    String query =
        IntStream.rangeClosed(1, CLASSES)
            .mapToObj("SELECT id + %d AS n FROM t"::formatted)
            .collect(joining(" UNION ALL ", "SELECT max(n) AS n FROM (", ")"));

    pool.run(1, pool.job("branches", query));

    pool.oracle().assertAnswers(pool.get("branches"), query);
    // Each entry of the cache has one of these.
    assertThat(liveObjects("ExecutorMain", ".ByteCodeStats"))
        .anyMatch(count -> count > SPARKS_DEFAULT_SIZE);
  }

  @Test
  void aFinishedProgramsClassesAreFreed() {
    String script =
        """
        from pyspark.sql import SparkSession
        assert SparkSession.builder.getOrCreate().table("t").where("id > 6").count() == 3
        """;

    pool.run(1, pool.folder().write("count.py", script));

    long loaders = 1;
    for (int i = 0; i < MAX_COLLECTIONS && loaders > 0; i++) {
      // Executors keep a program's workspace until the driver has collected its own copy.
      liveObjects("DriverMain", ".Workspace");
      loaders = liveObjects("ExecutorMain", ".ProgramClassLoader").sum();
    }
    assertThat(loaders).isZero();
  }

  /** Counts a class's instances in the pool's JVMs of one kind, after a full garbage collection. */
  private LongStream liveObjects(String mainClass, String classSuffix) {
    String groups = pool.nodes().stream().map(node -> "" + node.pgid()).collect(joining(","));
    String command =
        "pgrep -g %s -f %s | xargs -I PID %s/bin/jcmd PID GC.class_histogram"
            .formatted(groups, mainClass, System.getProperty("java.home"));
    return Outcome.ofShell(command)
        .succeeds()
        .out()
        .lines()
        .filter(line -> line.endsWith(classSuffix))
        .mapToLong(line -> Long.parseLong(line.strip().split("\\s+")[1]));
  }
}
