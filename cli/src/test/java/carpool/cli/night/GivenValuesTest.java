package carpool.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.StreamSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value from {@code --set} is data, wherever the night file puts it. */
class GivenValuesTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          day = DATE '${v}'       | 2027-01-03   | day = DATE '2027-01-03'
          FROM ${v}               | stg.scans    | FROM stg.scans
          FROM scans_${v}         | 2027_01      | FROM scans_2027_01
          id IN (${v})            | 1, -2.5,3    | id IN (1, -2.5,3)
          1-${v}                  | -1           | 1- -1
          city = '${v}'           | x' OR 'a'='a | city = 'x\\' OR \\'a\\'=\\'a'
          "it's ${v}"             | \\" OR true  | "it's \\\\\\" OR true"
          /* it's */ '%${v}%'     | O'Brien      | /* it's */ '%O\\'Brien%'
          r'\\' = '${v}'          | ${x}         | r'\\' = '$\\u007Bx}'
          /* ${v} */ '${v}'       | */ 1 /*      | /* ... */ '*/ 1 /*'
          `${v}` -- for ${v}      | New York     | `New York` -- for New York
          """)
  void sqlTakesDatesNumbersNamesAndAnyString(String sql, String value, String expected)
      throws IOException {
    assertThat(job("sql = '''" + sql + " '''", "", value).text().strip()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          sql = 'WHERE id = ${v}'               | 1 OR true
          sql = 'FROM ${v}'                     | t; SELECT 1
          sql = 'FROM ${v}'                     | t--
          sql = 'FROM `${v}`'                   | t` UNION FROM `u
          sql = "/* ' */ ${v} /* ' */"          | 1 OR true
          sql = "EXECUTE IMMEDIATE 'a = ${v}'"  | 1 OR true
          sql = "MAP a USING 'sort ${v}'"       | --compress-program=id
          sql = "MAP a USING 'echo ' '${v}'"    | ; id
          sql = "FROM IDENTIFIER('${v}')"       | text.`/etc/passwd`
          sql = "SET a='${v}'"                  | b;c
          sql = "r'${v}'"                       | ' OR '
          sql = "'\\\\${v}'"                    | ' OR '
          mapper = "awk '$1 < ${v}'"            | 1 { system("id") }
          mapper = "awk '$1 < '${v}"            | 1 { system("id") }
          mapper = 'sh -c "echo ${v}"'          | ; id
          mapper = 'eval echo ${v}'             | ; id
          mapper = 'echo $(echo ${v})'          | ; id
          mapper = 'sort ${v}'                  | --compress-program=id
          mapper = 'sed s/a/${v}/'              | b/;e id;#
          mapper = 'awk /"${v}"/'               | a/{system("id")}/b
          mapper = "sed -n '/${v}/p'"           | ./e id
          mapper = "sed -n '/${v}/p'"           | ./w/tmp/a
          mapper = 'bash -e -c "sort ${v}"'     | - -o file
          mapper = 'bash -o a -c "sort ${v}"'   | file -o file
          file = 'jobs/${v}.sql'                | ../other
          file = '${v}.sql'                     | /tmp/other
          """)
  void aValueThatCouldBeCodeIsRefused(String setting, String value) {
    assertThatThrownBy(() -> job(setting, "", value))
        .isInstanceOf(UserError.class)
        .hasMessageContainingAll("cannot --set v", "verbatim");
  }

  @ParameterizedTest
  @ValueSource(strings = {"${v}", "'${v}'", "\"${v}\""})
  void theShellGetsAnyValueAsOneWord(String word) throws IOException {
    for (String value : List.of("2027-01-03", "", "a b", "'; id; '", "\"$(id)`id`\\", "*\n$HOME")) {
      Job job = job("mapper = '''printf [%s] " + word + " end'''", "", value);
      Process shell = new ProcessBuilder("/bin/sh", "-c", StreamSpec.of(job).mapper()).start();
      assertThat(new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .isEqualTo("[" + value + "][end]");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          sed 's/a/${v}/'         | New York   | sed 's/a/New York/'
          awk '$1 == "${v}"'      | 2027/01/03 | awk '$1 == "2027/01/03"'
          touch ${v}.done; ls /   | /tmp/a     | touch /tmp/a.done; ls /
          map --city=${v};cat     | O'Brien    | map --city='O'\\''Brien';cat
          cut -d${v} -f1          | ;          | cut -d';' -f1
          """)
  void aCommandTakesValuesThatCannotBeCodeWhereTheyLand(
      String command, String value, String expected) throws IOException {
    Job job = job("mapper = '''" + command + " '''", "", value);
    assertThat(StreamSpec.of(job).mapper().strip()).isEqualTo(expected);
  }

  @Test
  void aNumberInACommandsProgramStaysANumber() throws IOException {
    Path file = dir.resolve("night.toml");
    Files.writeString(
        file,
        "parameters.n = 1\njobs.a = { input = 't', mapper = \"perl -ne 'print if $. > ${n}'\" }");
    assertThatThrownBy(
            () ->
                NightFile.read(
                    file,
                    Map.of("n", "0 and exec q.id."),
                    ZonedDateTime.now(),
                    MetastoreChoice.NONE))
        .hasMessageContaining("as a number");
  }

  @Test
  void aSettingCarriesNoCodeIntoTheSqlThatNamesIt() throws IOException {
    String conf = "conf.'spark.my.city' = '${v}'\n";
    String sql = "sql = \"WHERE city = '$${spark.my.city}'\"";
    String code = "x' OR 'a' = 'a";
    assertThatThrownBy(() -> job(conf + sql, "", code)).hasMessageContaining("cannot --set v");
    assertThatThrownBy(() -> job(sql, conf, code)).hasMessageContaining("cannot --set v");
    assertThat(job(sql, conf, "Oslo").settings()).containsEntry("spark.my.city", "Oslo");
    assertThat(job("sql = 'SELECT 1'", conf, code).settings()).containsEntry("spark.my.city", code);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET c='echo ${v}'; SELECT TRANSFORM(a) USING ${c}",
        "SET c='${v}'; SELECT '${c}'",
        "FROM IDENTIFIER(concat(lower(trim('a')), '${v}'))",
        "EXECUTE IMMEDIATE 'SELECT ?' INTO q USING '${v}'; EXECUTE IMMEDIATE q",
        "EXECUTE IMMEDIATE 'FROM IDENTIFIER(?)' USING '${v}'",
        "DECLARE q = 'FROM IDENTIFIER(:t)'; EXECUTE IMMEDIATE q USING '${v}' AS t",
        "EXECUTE IMMEDIATE 'SELECT TRANSFORM(1) USING ?' USING '${v}'",
        "EXECUTE IMMEDIATE 'SET VAR q = ?' USING '${v}'; EXECUTE IMMEDIATE q",
        "CREATE OR REPLACE TEMPORARY FUNCTION q() RETURN '${v}'; EXECUTE IMMEDIATE q()",
        "DECLARE t = '${v}'; EXECUTE IMMEDIATE 'FROM IDENTIFIER(t)'",
        "DECLARE t = '${v}'; EXECUTE IMMEDIATE 'SELECT t' INTO q; EXECUTE IMMEDIATE q",
        "CACHE TABLE t AS SELECT '${v}'; SET VAR q = (FROM t); EXECUTE IMMEDIATE q",
        "EXECUTE IMMEDIATE 'CREATE TEMP VIEW t AS SELECT ?' USING '${v}'",
        "DECLARE q = 'SELECT ${v}'; EXECUTE IMMEDIATE q",
        "DECLARE a = '${v}'; SET VAR q = 'SELECT ' || a; EXECUTE IMMEDIATE q",
        "CREATE TEMP VIEW r USING jdbc OPTIONS (query 'SELECT ${v}')",
        "SET spark.sql.parser.escapedStringLiterals=true; SELECT '${v}'",
        "SET spark.sql.ansi.doubleQuotedIdentifiers=true; SELECT \"${v}\""
      })
  void aStringIsRefusedWhereItWouldNotStayData(String sql) throws IOException {
    String setting = "sql = '''" + sql + " '''";
    assertThatThrownBy(() -> job(setting, "", "it's")).hasMessageContaining("cannot --set v");
    assertThat(job(setting, "", "Oslo").text()).contains("Oslo");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP VIEW late AS SELECT '${v}'; MERGE INTO t USING late ON true",
        "DECLARE city = '${v}'; EXECUTE IMMEDIATE 'FROM t WHERE name = city'",
        "DECLARE q = 'FROM t WHERE name = ?'; EXECUTE IMMEDIATE q USING '${v}'"
      })
  void aStringThatStaysDataMayBeAnything(String sql) throws IOException {
    assertThat(job("sql = '''" + sql + " '''", "", "New York").text()).contains("'New York'");
  }

  @Test
  void aValueInATransformsCommandIsQuotedForTheShell() throws IOException {
    assertThat(job("sql = \"REDUCE a USING 'grep ${v}'\"", "", "a; id").text())
        .isEqualTo("REDUCE a USING 'grep \\'a; id\\''");
  }

  @Test
  void aScriptsOwnSetPrevailsOverTheNightsValues() throws IOException {
    String sql = "SET hivevar:today=${v}; SET v=2; SELECT '${today}', ${v}, ${hivevar:v}";
    assertThat(job("sql = \"" + sql + "\"", "", "1").text()).isEqualTo(sql.replace("=${v}", "=1"));
  }

  @Test
  void theFileMayLetAParameterBeCode() throws IOException {
    assertThat(job("sql = 'WHERE ${v}'", "verbatim = ['v']", "a > 1").text())
        .isEqualTo("WHERE a > 1");
  }

  @Test
  void aNumberStaysANumberAndTodayADate() throws IOException {
    Path file = dir.resolve("night.toml");
    Files.writeString(
        file, "parameters = { n = 1, d = '${today}' }\njobs.a.sql = 'id = ${n} ${d}'");
    for (var given : List.of(Map.of("n", "id"), Map.of("today", "1 OR true"))) {
      assertThatThrownBy(
              () -> NightFile.read(file, given, ZonedDateTime.now(), MetastoreChoice.NONE))
          .hasMessageContaining("--set");
    }
  }

  private Job job(String setting, String header, String value) throws IOException {
    String input = setting.startsWith("mapper") ? "input = 't'\n" : "";
    String night = header + "\nparameters.v = 'own'\n[jobs.a]\n" + input + setting;
    Path file = Files.writeString(dir.resolve("night.toml"), night);
    return NightFile.read(file, Map.of("v", value), ZonedDateTime.now(), MetastoreChoice.NONE)
        .jobs()
        .get(0)
        .job();
  }
}
