package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Outcome;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code carpool sql}, and the processes that scripts hand on to later jobs. */
class SqlCommandTest {
  private final TestPool pool = new TestPool("sql-command");

  @BeforeAll
  void start() {
    pool.allowWarmUp();
    pool.up("--nodes", "3,0,0");
    pool.carpool("load", "rates", pool.folder().write("rates.csv", "zone,rate\na,7\nb,\n"))
        .succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void itPrintsOnlyTheRowsOrTheError() {
    String query = "SELECT zone, rate * ${n} AS due FROM rates ORDER BY zone";
    Outcome run = pool.carpool("sql", "--header", "--set", "n=2", "-e", query).succeeds();

    assertThat(run.out()).isEqualTo("zone\tdue\na\t14\nb\tNULL\n");
    assertThat(run.err()).isEmpty();
    Outcome typo =
        sql("SELECT 1; SELECT nope FROM rates").failsSaying("statement 2 of 2", "`nope`");
    assertThat(typo.err()).startsWith("carpool: error in the SQL");
    assertThat(pool.carpool("sql").status()).isEqualTo(2);
  }

  @Test
  void commandsThatRunAtOnceEachGetTheirOwnRows() {
    List<CompletableFuture<Outcome>> runs =
        IntStream.range(0, 3)
            .mapToObj(n -> "SELECT %d + count(*) FROM rates".formatted(n))
            .map(
                query ->
                    CompletableFuture.supplyAsync(() -> sql(query), it -> new Thread(it).start()))
            .toList();

    assertThat(runs.stream().map(run -> run.join().succeeds().out()))
        .containsExactly("2\n", "3\n", "4\n");
  }

  @Test
  void aLaterJobGetsTheSameProcessButNothingOfItsSession() {
    String epoch = "SELECT string(timestamp_seconds(0))";
    String session =
        """
        CREATE TEMP VIEW rates AS SELECT 0 AS rate; CREATE GLOBAL TEMP VIEW left_over AS SELECT 1;
        SET answer=42; CACHE TABLE kept AS FROM carpool.default.rates;
        """;
    Outcome first =
        pool.carpool(
            "sql", "--conf", "spark.sql.session.timeZone=Asia/Tokyo", "-e", session + epoch);
    assertThat(first.succeeds().out()).isEqualTo("1970-01-01 09:00:00\n");
    List<Long> waiting = programProcesses();

    String check =
        "; SELECT sum(rate) FROM rates; CREATE GLOBAL TEMP VIEW left_over AS SELECT 2; SET answer";
    assertThat(sql(epoch + check).succeeds().out())
        .isEqualTo("1970-01-01 00:00:00\n7\nanswer\t<undefined>\n");
    assertThat(programProcesses()).isEqualTo(waiting);

    String program =
        """
        import os
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        print(os.getppid(), spark.conf.get("spark.app.name"), spark.table("rates").count())
        spark._jvm.System.setProperty("left", "over")
        """;
    String[] printed =
        pool.carpool("run", pool.folder().write("tiny.py", program))
            .succeeds()
            .out()
            .strip()
            .split(" ");
    assertThat(printed).endsWith("tiny", "2");
    assertThat(waiting).contains(Long.valueOf(printed[0]));
    assertThat(programProcesses()).doesNotContain(Long.valueOf(printed[0]));
  }

  @Test
  void aProcessInWhichUsersCodeHasRunIsNotHandedOn() {
    // Spark evaluates a query over VALUES in the script's own process.
    code("SELECT java_method('java.lang.System', 'setProperty', 'left', 'over') FROM VALUES 1")
        .succeeds();

    assertThat(
            code("SELECT java_method('java.lang.System', 'getProperty', 'left') FROM VALUES 1")
                .succeeds()
                .out())
        .isEqualTo("null\n");
  }

  @Test
  void itNeitherRunsCodeNorReadsFilesUnlessThatIsAllowed() {
    String file = "SELECT * FROM text.`%s`".formatted(pool.folder().write("canary.txt", "song\n"));
    String reflect = "SELECT reflect('java.lang.Integer', 'toHexString', 255) FROM rates LIMIT 1";
    String transform = "SELECT TRANSFORM(v) USING 'tr a-z A-Z' AS (v) FROM VALUES ('piped') t(v)";

    sql(file).failsSaying("names files", "allowCode=true");
    sql(reflect).failsSaying("reflect calls any Java method", "allowCode=true");
    sql(transform).failsSaying("run a command", "allowCode=true");
    // The process of this command is handed on to the next, which must have Spark's own functions.
    sql("SELECT 1").succeeds();
    assertThat(code(String.join(";", file, reflect, transform)).succeeds().out())
        .isEqualTo("song\nff\nPIPED\n");
  }

  @Test
  void noPartOfAPasswordIsShown() {
    String password = "Gf9t{Mb'Wd4n  Rx8p\\\\Ls3b";
    String query = "SELECT '%s', '${db_password}' FROM nowhere";
    for (int padding : List.of(0, 75)) {
      String error =
          pool.carpool(
                  "sql",
                  "--set",
                  "db_password=" + password,
                  "-e",
                  query.formatted("x".repeat(padding)))
              .failsSaying("nowhere")
              .err();
      assertThat(error + pool.carpool("logs", "_sql-1").out())
          .doesNotContain("Gf9t", "Wd4n", "Ls3b");
    }
  }

  private Outcome code(String statements) {
    return pool.carpool("sql", "--conf", "spark.carpool.sql.allowCode=true", "-e", statements);
  }

  private Outcome sql(String statements) {
    return pool.carpool("sql", "-e", statements);
  }

  private List<Long> programProcesses() {
    TestNode node = pool.nodes().stream().filter(TestNode::runsDriver).findFirst().orElseThrow();
    return ProcessHandle.of(node.pgid())
        .orElseThrow()
        .descendants()
        .filter(it -> it.info().commandLine().orElse("").contains(".ApplicationMain"))
        .map(ProcessHandle::pid)
        .sorted()
        .toList();
  }
}
