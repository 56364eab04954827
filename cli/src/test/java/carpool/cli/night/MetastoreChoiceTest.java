package carpool.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZonedDateTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetastoreChoiceTest {
  private static final String URIS = "{ 'spark.hadoop.hive.metastore.uris' = 'thrift://hms:9083' }";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "include = ['a.sql']\nconf = " + URIS,
        "include = ['a.sql']\njobs.a.conf = " + URIS,
        "jobs.other = { file = 'a.sql', conf = " + URIS + " }",
        "jobs.a = { file = 'a.sql', files = ['hive-site.xml'] }",
        "jobs.a = { file = 'a.sql', conf = { 'spark.hive.metastore.uris' = 'thrift://hms' } }"
      })
  void anSqlJobThatNamesAMetastoreBecomesAScript(String night) throws IOException {
    assertThat(ApplicationSpec.of(job(night, MetastoreChoice.NONE)))
        .extracting(ApplicationSpec::form, ApplicationSpec::main, ApplicationSpec::sql)
        .containsExactly(ApplicationSpec.Form.SQL, "a.sql", "FROM t");
  }

  @Test
  void aLocalMetastoreServesEverySqlJobThatDoesNotDeclineIt() throws IOException {
    var local = new MetastoreChoice(true, Map.of());
    String night = "include = ['a.sql']\n";
    String declining = night + "conf = { 'spark.sql.catalogImplementation' = 'in-memory' }";

    assertThat(job(night, local).isProgram()).isTrue();
    assertThat(job(declining, local).kind()).isEqualTo(Job.SQL);
    assertThat(job(night, MetastoreChoice.NONE).kind()).isEqualTo(Job.SQL);
  }

  @Test
  void anEditedScriptIsTheSameRunUnlessItsParametersDiffer() throws IOException {
    String night = "parameters.day = '%s'\njobs.a.sql = '%s'\nconf = " + URIS;
    Job first = job(night.formatted("mon", "FROM t"), MetastoreChoice.NONE);
    Job edited = job(night.formatted("mon", "FROM u"), MetastoreChoice.NONE);
    Job next = job(night.formatted("tue", "FROM t"), MetastoreChoice.NONE);

    assertThat(ApplicationSpec.isSameProgram(first, edited)).isFalse();
    assertThat(ApplicationSpec.of(first).argumentsDigest())
        .isEqualTo(ApplicationSpec.of(edited).argumentsDigest())
        .isNotEqualTo(ApplicationSpec.of(next).argumentsDigest());
  }

  @Test
  void aStreamingJobThatNamesAMetastoreIsRefused() {
    String night = "jobs.a = { input = ['t'], mapper = 'cat' }\nconf = " + URIS;

    assertThatThrownBy(() -> job(night, MetastoreChoice.NONE))
        .hasMessageContaining("can read only the pool's tables");
  }

  @Test
  void parametersAreFilledInAndAScriptsOwnVariablesAreLeftToIt() {
    String sql =
        """
        -- SET day=${unknown}
        SELECT '${day}', '${hivevar:day}', '${spark.sql.warehouse.dir}', ${rate};
        SET hivevar:rate = 2; set least=1;
        SELECT ${rate}, ${hiveconf:least}""";
    var given = Parameters.ofCommandLine(Map.of("day", "it's", "rate", "1"));

    assertThat(given.fillSql(sql, Map.of()))
        .isEqualTo(
            """
            -- SET day=${unknown}
            SELECT 'it\\'s', 'it\\'s', '${spark.sql.warehouse.dir}', 1;
            SET hivevar:rate = 2; set least=1;
            SELECT ${rate}, ${hiveconf:least}""");
    assertThat(given.fillSql("UPDATE t SET rate = 5; SELECT ${rate}", Map.of()))
        .endsWith("SELECT 1");
    assertThat(given.fillSql("SET rate = ${rate}; SELECT 7", Map.of())).startsWith("SET rate = 1;");
    assertThatThrownBy(() -> given.fillSql("SELECT '${dya}'", Map.of()))
        .hasMessageContaining("no parameter 'dya'");
  }

  private Job job(String night, MetastoreChoice choice) throws IOException {
    Files.writeString(dir.resolve("a.sql"), "FROM t");
    Files.writeString(dir.resolve("hive-site.xml"), "<configuration/>");
    Path file = Files.writeString(dir.resolve("night.toml"), night);
    return NightFile.read(file, Map.of(), ZonedDateTime.now(), choice).jobs().get(0).job();
  }
}
