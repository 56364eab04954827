package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import carpool.system.harness.FileTree;
import carpool.system.harness.TestPool;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** P1 where it is hardest to keep: some executors spill and others do not. */
class SameBytesTest {
  private static final String NODES =
      """
      [classes.cramped]
      count = 2
      cores = 4
      memory = "700m"

      [classes.roomy]
      count = 2
      cores = 1
      memory = "4g"
      """;

  /** Sums of these weights depend on the order of adding: they span twelve powers of ten. */
  private static final String READINGS =
      """
      SELECT i AS id, CASE WHEN i %% 17 > 0 THEN (hash(i) %% 1000)::INTEGER END AS sensor,
        (hash(-i) %% 500000)::INTEGER AS batch, pow(10, i %% 12) / (3 + i %% 1000) AS weight,
        repeat('x', 500) || i AS note
      FROM range(%d, %d) t(i)""";

  /**
   * The readings with half of each note made random, or a sort would keep its encoded runs in
   * memory. A table of such notes would instead get more and smaller partitions, which need not
   * spill.
   */
  private static final String NOISY =
      """
      (SELECT id, sensor, batch, weight, concat(sha2(concat('a', id), 256), sha2(concat('b', id), 256),
        sha2(concat('c', id), 256), sha2(concat('d', id), 256), substr(note, 257)) AS note FROM readings)""";

  private static final String NOISY_IN_ORACLE =
      NOISY.replace("sha2(", "sha256(").replace(", 256)", ")");

  private static final String RUNS_ON_DISK =
      ".*A sort outgrew its memory.* of which [1-9]\\d* are on disk.*";
  private static final String RUNS_IN_MEMORY =
      ".*A sort outgrew its memory.* of which 0 are on disk.*";

  private final TestPool pool = new TestPool("same-bytes");

  @BeforeAll
  void start() {
    pool.up("--pool", pool.folder().write("pool.toml", NODES));
    pool.oracle().addFile("readings", "part-0", READINGS.formatted(0, 0));
    pool.oracle().addFile("readings", "part-1", READINGS.formatted(0, 1_000_000));
    pool.oracle().addFile("readings", "part-2", READINGS.formatted(0, 0));
    pool.load(
        pool.oracle().addFile("readings", "part-3", READINGS.formatted(1_000_000, 2_000_000)), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void sumsOfDoubles() {
    FileTree output =
        runSpilling(
            "sums",
            "SELECT batch, sum(weight) AS weight, max(note) AS note, count(*) AS n FROM "
                + NOISY
                + " GROUP BY batch");

    pool.oracle()
        .assertAnswers(
            output,
            "SELECT batch, note, n, abs(output.weight / exact.weight - 1) < 1e-9 FROM output"
                + " JOIN (SELECT batch, sum(weight) AS weight FROM readings GROUP BY batch) exact USING (batch)",
            "SELECT batch, max(note), count(*), true FROM " + NOISY_IN_ORACLE + " GROUP BY batch");
  }

  @Test
  void collectedLists() {
    FileTree output =
        runSpilling(
            "lists", "SELECT batch, collect_list(note) AS notes FROM " + NOISY + " GROUP BY batch");

    pool.oracle()
        .assertAnswers(
            output,
            "SELECT batch, unnest(notes) FROM output",
            "SELECT batch, note FROM " + NOISY_IN_ORACLE);
  }

  /** A shuffle is never turned into sorted runs by a double, so each reducer sorts all its rows. */
  @Test
  void aSortWithTiesAndNullKeys() {
    String sql = "SELECT sensor, id, note FROM " + NOISY + " ORDER BY double(sensor) NULLS FIRST";
    FileTree output = runSpilling("sorted", sql);

    pool.oracle().assertAnswers(output, "SELECT sensor, id, note FROM " + NOISY_IN_ORACLE);
    assertSortedBySensor(output);
  }

  /**
   * By a plain column, a shuffle this large becomes sorted runs, which the reference does not use.
   */
  @Test
  void aSortWithTiesThatSortedRunsServe() {
    String sql = "SELECT sensor, id, note FROM " + NOISY + " ORDER BY sensor NULLS FIRST";
    pool.run(2, pool.job("from_runs", sql));
    FileTree output = identicalOutput("from_runs");

    pool.oracle().assertAnswers(output, "SELECT sensor, id, note FROM " + NOISY_IN_ORACLE);
    assertSortedBySensor(output);
  }

  /** The notes compress so well that the sort keeps its encoded runs in memory. */
  @Test
  void aSortWhoseRunsStayInMemory() {
    String sql = "SELECT sensor, id, note FROM readings ORDER BY sensor NULLS FIRST";
    FileTree output = runSpilling("in_memory", sql, RUNS_IN_MEMORY);

    pool.oracle().assertAnswers(output, "SELECT sensor, id, note FROM readings");
    assertSortedBySensor(output);
  }

  private void assertSortedBySensor(FileTree output) {
    pool.oracle()
        .assertAnswers(
            output,
            "SELECT rowid + 1, sensor FROM output",
            "SELECT row_number() OVER (ORDER BY sensor NULLS FIRST), sensor FROM readings");
  }

  @Test
  void anEmptyResult() {
    String sql =
        "SELECT sensor, count(*) AS n FROM readings WHERE id < 0 GROUP BY sensor ORDER BY n";
    pool.run(2, pool.job("none", sql));

    pool.oracle().assertAnswers(identicalOutput("none"), sql);
  }

  @Test
  void aTableOfEmptyFiles() {
    pool.load(pool.oracle().makeTable("unused", READINGS.formatted(0, 0)), 2);
    String sql = "SELECT count(*) AS n, max(sensor) AS sensor FROM unused";
    pool.run(2, pool.job("nothing", sql));

    pool.oracle().assertAnswers(identicalOutput("nothing"), sql);
  }

  private FileTree runSpilling(String job, String sql) {
    return runSpilling(job, sql, RUNS_ON_DISK);
  }

  private FileTree runSpilling(String job, String sql, String logLine) {
    long before = spillsOfCrampedNodes(logLine);
    pool.run(2, pool.job(job, sql));

    assertThat(spillsOfCrampedNodes(logLine)).as(logLine).isGreaterThan(before);
    return identicalOutput(job);
  }

  private FileTree identicalOutput(String job) {
    FileTree output = pool.get(job);
    output.assertIdenticalTo(pool.reference(job));
    return output;
  }

  private long spillsOfCrampedNodes(String logLine) {
    return pool.nodes().stream()
        .filter(node -> node.name().startsWith("cramped"))
        .flatMap(node -> node.folder().resolve("logs").files().stream())
        .flatMap(log -> contentOf(log.toFile()).lines())
        .filter(line -> line.matches(logLine))
        .count();
  }
}
