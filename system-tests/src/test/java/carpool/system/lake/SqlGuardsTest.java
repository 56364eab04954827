package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows about SQL in SECURITY.md's table hold for each way of submitting it. */
class SqlGuardsTest {
  private static final String NO_METASTORE = "--conf=spark.sql.catalogImplementation=in-memory";
  private static final String LAKE_WITHOUT_CODE = "--conf=spark.carpool.sql.allowCode=false";
  private static final String REFLECT = "reflect('java.lang.Integer', 'toHexString', 255)";
  private static final Pattern REFUSAL =
      Pattern.compile("may not do unless|Carpool does not run|TABLE_OR_VIEW_NOT_FOUND|no table");

  private final TestPool pool = new TestPool("sql-guards");
  private List<Path> forbidden;
  private Path night;

  @BeforeAll
  void start() {
    pool.up("--nodes", "3,0,0", "--metastore", "local");
    Path file = pool.folder().write("private.dtd", "<!ENTITY text 'hunter2'>");
    List<String> queries =
        """
        SELECT %2$s
        SELECT try_%2$s
        SELECT java_method('java.lang.System', 'getProperty', 'user.dir')
        SELECT TRANSFORM(id) USING 'touch %1$s.ran' AS (x) FROM range(1)
        SELECT from_xml('<a/>', 'b INT', map('rowValidationXSDPath', '%1$s'))
        SELECT xpath_string('<a/>', 'system-property("user.dir")')
        SELECT xpath_string('<!DOCTYPE a SYSTEM "file:%1$s"><a>&text;</a>', '/a')
        SELECT from_json('{}', '{"type": "struct", "fields": [{"name": "a", "type": "string", \
        "nullable": true, "metadata": {"EXISTS_DEFAULT": "1"}}]}')
        SELECT to_csv(struct(1), map('codec', 'a.B'))
        SET spark.sql.pyspark.worker.logging.enabled=true; FROM python_worker_logs()
        EXECUTE IMMEDIATE 'SELECT 1'
        ADD JAR %1$s; SELECT 1
        CREATE TEMPORARY FUNCTION f AS 'a.B'; SELECT 1
        FROM text.`%1$s`"""
            .formatted(file, REFLECT)
            .lines()
            .toList();
    forbidden =
        queries.stream()
            .map(sql -> pool.folder().write("forbidden/q" + queries.indexOf(sql) + ".sql", sql))
            .toList();
    night = pool.folder().write("night.toml", "include = ['forbidden']");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {NO_METASTORE, LAKE_WITHOUT_CODE})
  void noCommandRunsCodeOrReadsAFile(String catalog) {
    forbidden.forEach(file -> assertRefusals(1, pool.carpool("sql", catalog, "-f", file)));
    for (Path jobs : List.of(forbidden.get(0).getParent(), night)) {
      assertRefusals(forbidden.size(), pool.carpool("run", catalog, jobs));
      if (catalog.equals(NO_METASTORE)) {
        assertRefusals(forbidden.size(), pool.carpool("prepare", catalog, jobs));
        assertRefusals(forbidden.size(), pool.carpool("explain", catalog, jobs));
      }
    }
  }

  @Test
  void prepareAndExplainRunNoScript() {
    pool.carpool("prepare", night).failsSaying("none of these jobs can be prepared");
    assertNoEffect(pool.carpool("explain", night));
  }

  @ParameterizedTest
  @ValueSource(strings = {NO_METASTORE, LAKE_WITHOUT_CODE})
  void noCommandLetsAValueAddToTheSql(String catalog) {
    Path query = pool.folder().write("one.sql", "SELECT id FROM range(3) WHERE id = ${id}");
    Path file = pool.folder().write("one.toml", "parameters.id = 1\ninclude = ['one.sql']");
    String value = "--set=id=1 OR true";
    pool.carpool("sql", catalog, value, "-f", query).failsSaying("cannot --set id");
    Outcome quoted = pool.carpool("sql", catalog, "--set=id=\"hunter2", "-f", query);
    assertNoEffect(quoted.failsSaying("cannot --set id"));
    for (String command : List.of("run", "prepare", "explain")) {
      Stream.of(query, file)
          .forEach(
              job -> pool.carpool(command, catalog, value, job).failsSaying("cannot --set id"));
    }
  }

  @Test
  void codeThatAnotherScriptLeftInTheLakeIsRefusedToo() {
    String function = "org.apache.hadoop.hive.ql.udf.generic.GenericUDFUpper";
    String definitions =
        "CREATE VIEW coded AS SELECT %s AS x; CREATE FUNCTION shout AS '%s'; SELECT shout(x) FROM coded";
    assertThat(pool.carpool("sql", "-e", definitions.formatted(REFLECT, function)).succeeds().out())
        .isEqualTo("FF\n");
    for (String query : List.of("FROM coded", "SELECT shout('a')")) {
      assertRefusals(1, pool.carpool("sql", LAKE_WITHOUT_CODE, "-e", query));
    }
  }

  /** Spark evaluates a query over VALUES in the script's own process. */
  @Test
  void aProcessIsNotHandedOnAfterCodeThatTheScriptDoesNotName() {
    String call = "('java.lang.System', 'setProperty', 'left', 'over') AS earlier FROM VALUES 1";
    String function = "org.apache.hadoop.hive.ql.udf.generic.GenericUDFReflect";
    String definitions =
        "CREATE VIEW setter AS SELECT reflect%s; CREATE FUNCTION any_method AS '%s'";
    pool.carpool("sql", "-e", definitions.formatted(call, function)).succeeds();

    for (String query : List.of("FROM setter", "SELECT any_method" + call, "FROM setter")) {
      assertThat(pool.carpool("sql", "-e", query).succeeds().out()).isEqualTo("null\n");
    }
  }

  private void assertRefusals(int count, Outcome outcome) {
    assertThat(outcome.status()).as("%s", outcome).isEqualTo(1);
    String shown = (outcome.out() + outcome.err()).replaceAll("\\s+", " ");
    assertThat(REFUSAL.matcher(shown).results()).as("%s", outcome).hasSize(count);
    assertNoEffect(outcome);
  }

  private void assertNoEffect(Outcome outcome) {
    assertThat(outcome.out() + outcome.err()).doesNotContain("hunter2");
    assertThat(pool.folder().root().resolve("private.dtd.ran")).doesNotExist();
  }
}
