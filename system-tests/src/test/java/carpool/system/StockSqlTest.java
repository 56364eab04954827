package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.TestPool;
import carpool.system.sqltests.Comparison;
import carpool.system.sqltests.JobFolder;
import carpool.system.sqltests.SparkQueryTests;
import carpool.system.sqltests.Verdict;
import carpool.system.sqltests.Verdict.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * SQL jobs give stock Spark's columns and rows. The jobs are our own, from the folder sql-jobs, and
 * those of some of Spark's test files. tools/spark-sql-tests runs all of those files.
 */
class StockSqlTest {
  /** Each of these has found a bug. */
  private static final List<String> SPARK_FILES =
      List.of(
          "cte-recursion.sql",
          "group-by-alias.sql",
          "order-by-alias.sql",
          "order-by-nulls-ordering.sql",
          "charvarchar.sql",
          "collations-padding-trim.sql",
          "subquery/in-subquery/in-null-semantics.sql");

  /** An own job says in its first line if it is not meant to give the same rows as Spark. */
  private static final String REFUSED = "-- Refused: ";

  private static final String BOTH_FAIL = "-- Both fail";

  /** Then the second line is a query for DuckDB that gives the right rows. */
  private static final String SPARK_IS_WRONG = "-- Spark is wrong";

  private static final String ROWS =
      """
      SELECT i AS id, (hash(i) %% 10)::INTEGER AS k, (hash(i + 100000) %% 5)::INTEGER AS z,
        (hash(-i) %% 3000)::INTEGER AS k2, (hash(i + 7) %% 1000)::INTEGER AS n, md5(i::VARCHAR) AS s
      FROM range(%d) t(i)""";

  private final TestPool pool = new TestPool("stock-sql");
  private final JobFolder folder = new JobFolder(pool.folder().root().resolve("comparison"));
  private Map<String, Verdict> verdicts;

  @BeforeAll
  void runAll() throws Exception {
    pool.up("--nodes", "1,3,0");
    SparkQueryTests.writeJobs(folder, SPARK_FILES);
    for (Path script : ownJobs().toList()) {
      Files.copy(script, folder.jobs().resolve(script.getFileName()));
    }
    for (var table : Map.of("t", 20000, "u", 5000, "v", 120).entrySet()) {
      Path files = pool.oracle().makeTable(table.getKey(), ROWS.formatted(table.getValue()));
      Files.createSymbolicLink(folder.tables().resolve(table.getKey()), files);
    }
    writeTableWithCharColumns(Files.createDirectories(folder.tables().resolve("padded")));
    verdicts = Comparison.of(pool, folder).stream().collect(Collectors.toMap(Verdict::job, v -> v));
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  static Stream<Path> ownJobs() throws Exception {
    return new FileTree(Path.of(StockSqlTest.class.getResource("/sql-jobs").toURI()))
        .files().stream();
  }

  @ParameterizedTest
  @MethodSource("ownJobs")
  void anOwnJobEndsAsItsFirstLineSays(Path script) throws Exception {
    String job = script.getFileName().toString().replace(".sql", "");
    Verdict verdict = verdicts.get(job);
    String firstLine = Files.readAllLines(script).get(0);
    if (firstLine.startsWith(REFUSED)) {
      assertThat(verdict.kind()).as("%s", verdict).isEqualTo(Kind.REFUSED);
      assertThat(verdict.detail()).contains(firstLine.substring(REFUSED.length()));
    } else if (firstLine.startsWith(SPARK_IS_WRONG)) {
      assertThat(verdict.kind()).as("%s", verdict).isEqualTo(Kind.DIFFERENT);
      List<String> lines = Files.readAllLines(script);
      pool.oracle()
          .assertAnswers(new FileTree(folder.output(job)), lines.get(1).substring("-- ".length()));
    } else {
      Kind expected = firstLine.equals(BOTH_FAIL) ? Kind.BOTH_FAIL : Kind.SAME;
      assertThat(verdict.kind()).as("%s", verdict).isEqualTo(expected);
    }
  }

  static Stream<String> sparkFiles() {
    return SPARK_FILES.stream();
  }

  @ParameterizedTest
  @MethodSource("sparkFiles")
  void noJobOfSparksDiffersOrFails(String file) {
    String name = JobFolder.jobPrefix(file) + "_\\d+";
    List<Verdict> jobs = verdicts.values().stream().filter(v -> v.job().matches(name)).toList();

    assertThat(jobs.stream().filter(Verdict::showsABug)).isEmpty();
    assertThat(jobs.stream().filter(v -> v.kind() == Kind.SAME))
        .hasSizeGreaterThan(jobs.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache_dedup_twice", "subquery_in_sort_key", "view_left_unused"})
  void theReferenceHasTheSameBytes(String job) {
    new FileTree(folder.output(job)).assertIdenticalTo(pool.reference(job));
  }

  @Test
  void aProgramGetsTheSameRowsFromSubqueriesAndRecursions() throws Exception {
    List<String> jobs =
        List.of(
            "subquery_in_sort_key",
            "subquery_in_join_condition",
            "subquery_in_broadcast_key",
            "recursion_limit_all");
    Path program = Path.of(getClass().getResource("/programs/queries.py").toURI());
    FileTree written = pool.folder().resolve("written");

    pool.carpool("run", program, "--", written.root(), jobs.stream().map(folder::script).toArray())
        .succeeds();

    for (String job : jobs) {
      pool.oracle()
          .assertAnswers(written.resolve(job), "FROM '" + folder.output(job) + "/*.parquet'");
    }
  }

  /** Spark notes CHAR and VARCHAR in the schema that it puts in a file's metadata. */
  private static void writeTableWithCharColumns(Path table) throws SQLException {
    String field = "{\"name\":\"%s\",\"type\":\"%s\",\"nullable\":true,\"metadata\":{%s}}";
    String declared = "\"__CHAR_VARCHAR_TYPE_STRING\":\"%s\"";
    String schema =
        "{\"type\":\"struct\",\"fields\":[%s,%s,%s]}"
            .formatted(
                field.formatted("id", "long", ""),
                field.formatted("code", "string", declared.formatted("char(5)")),
                field.formatted("note", "string", declared.formatted("varchar(9)")));
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute(
          """
          COPY (SELECT i AS id, 'c' || i %% 3 AS code, 'n' || i AS note FROM range(20) t(i))
          TO '%s' (KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '%s'})"""
              .formatted(table.resolve("part.parquet"), schema));
    }
  }
}
