package carpool.system.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws awkward values for each place in SQL where {@code --set} may put one, under each of the
 * parser's settings. A value arrives unchanged, or is refused before anything is submitted. Each is
 * a password, so no error, report or log shows a part of it. For other values, give {@code
 * -Dvalues.seed} and {@code -Dvalues.rounds}.
 */
class AwkwardValuesTest {
  private static final String ESCAPES = "spark.sql.parser.escapedStringLiterals=true";
  private static final String NAMES = "spark.sql.ansi.doubleQuotedIdentifiers=true";
  private static final String DOUBLED = "spark.sql.legacy.consecutiveStringLiterals.enabled=true";
  private static final List<String> PARSER_SETTINGS =
      List.of(ESCAPES.replace("true", "false"), ESCAPES, NAMES, DOUBLED);

  private static final List<String> PIECES =
      List.of(
          "_",
          "'",
          "''",
          "\"",
          "`",
          "\\",
          "\\\\",
          "\\n",
          "\\u0041",
          "\\%",
          "  ",
          "\n",
          "\t",
          ";",
          "--",
          "/*",
          "*/",
          "$",
          "{",
          "${env:HOME}",
          "$(id)",
          "$HOME",
          "|",
          "*",
          "?",
          ":a",
          "=");

  /** They begin and end each value, so that a part of one can be recognised. */
  private static final String HEAD = "Qzxj";

  private static final String TAIL = "Wvkq";

  /**
   * In both parts, {@code @} stands for the parameter and {@code #} for a number of its own.
   *
   * @param setUp statements that come before the query
   * @param value an expression that gives the value as it arrived
   * @param except the settings under which Spark would read this SQL in another way
   */
  private record Place(String setUp, String value, String... except) {}

  private static final List<Place> IN_ANY_SQL =
      List.of(
          new Place("", "'@'"),
          new Place("", "\"@\"", NAMES),
          new Place("", "r'@'"),
          new Place("", "substr('<' '@', 2)"),
          new Place("", "/* it's @ */ '@' -- or \"@\n"),
          new Place("", "json_object_keys(to_json(struct(1 AS `@`)))[0]"),
          new Place("", "json_object_keys(to_json(struct(1 AS @)))[0]"),
          new Place("SET own#='@';", "${own#}"),
          new Place("DECLARE own# = '@';", "own#"),
          new Place(
              "",
              "(SELECT string(unbase64(max(x))) FROM (SELECT TRANSFORM(id)"
                  + " USING 'cat > /dev/null; printf %s @ | base64 -w 0' AS (x) FROM range(1)))"));

  private static final String DYNAMIC = "DECLARE own# STRING; EXECUTE IMMEDIATE ";

  private static final List<Place> IN_SCRIPTS =
      List.of(
          new Place(DYNAMIC + "\"SELECT '@'\" INTO own#;", "own#", NAMES),
          new Place(DYNAMIC + "'SELECT ''@''' INTO own#;", "own#", DOUBLED, ESCAPES),
          new Place(DYNAMIC + "'SELECT ?' INTO own# USING '@';", "own#"));

  private record Case(int number, Place place, String value) {
    String parameter() {
      return "password_" + number;
    }

    String fill(String sql) {
      return sql.replace("#", "" + number).replace("@", "${" + parameter() + "}");
    }

    /** Empty if the value arrived. It has no string of its own that a setting could change. */
    String numberIfChanged() {
      String hex = HexFormat.of().formatHex(value.getBytes(UTF_8));
      return "if(binary(%s) = x'%s', '', ' %d')".formatted(fill(place.value()), hex, number);
    }
  }

  private static final Pattern REFUSAL = Pattern.compile("cannot --set (\\w+) to that value");

  private final TestPool pool = new TestPool("awkward-values");

  @BeforeAll
  void start() {
    pool.up("--nodes", "3,0,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueArrivesOrIsRefusedAndIsNeverShown(boolean isScript) throws IOException {
    var random = new Random(2 * Long.getLong("values.seed", 1) + (isScript ? 1 : 0));
    for (int round = 0; round < Integer.getInteger("values.rounds", 1); round++) {
      for (String setting : PARSER_SETTINGS) {
        var way = new Way(isScript, setting, random.nextBoolean());
        List<Case> cases = draw(isScript, random);
        cases.removeIf(it -> List.of(it.place().except()).contains(setting));
        assertArrivalOfThoseNotRefused(way, cases);
        if (!setting.equals(ESCAPES)) {
          assertThat(cases).as("a plain string takes anything").anyMatch(it -> it.number() == 0);
        }
        if (!cases.isEmpty()) {
          assertNoErrorShows(way, cases.get(random.nextInt(cases.size())), random);
        }
      }
    }
    assertNoNodesLogShowsAValue();
  }

  private static List<Case> draw(boolean isScript, Random random) {
    List<Case> cases = new ArrayList<>();
    for (Place place :
        Stream.concat(IN_ANY_SQL.stream(), IN_SCRIPTS.stream().filter(it -> isScript)).toList()) {
      String middle =
          random
              .ints(1 + random.nextInt(3), 0, PIECES.size())
              .mapToObj(PIECES::get)
              .collect(joining());
      String end = random.nextBoolean() ? "" : PIECES.get(random.nextInt(PIECES.size()));
      cases.add(new Case(cases.size(), place, HEAD + middle + TAIL + end));
    }
    return cases;
  }

  /** Removes the cases that are refused. */
  private void assertArrivalOfThoseNotRefused(Way way, List<Case> cases) {
    while (true) {
      String changed = cases.stream().map(it -> it.numberIfChanged() + ", ").collect(joining());
      Outcome outcome = submit(way, cases, "SELECT concat('changed:', " + changed + "'.') AS x");
      var refusal = REFUSAL.matcher(outcome.err());
      if (!refusal.find()) {
        outcome.succeeds();
        Outcome rows = way.isScript() ? outcome : pool.carpool("show", "values");
        assertThat(rows.out()).as("%s, %s", way, cases).contains("changed:.");
        return;
      }
      assertThat(cases.removeIf(it -> it.parameter().equals(refusal.group(1)))).isTrue();
      assertThat(outcome.err()).doesNotContain(HEAD, TAIL);
    }
  }

  /**
   * Spark's parser, its analyser and its tasks each quote the SQL or the value in their own way.
   */
  private void assertNoErrorShows(Way way, Case one, Random random) {
    for (String mistake : List.of("%s,%s) FROM", "%s,%s nowhere", "CAST(%s%s AS INT)")) {
      String query =
          mistake.formatted(one.fill(one.place().value()), " ".repeat(random.nextInt(32)));
      Outcome failure = submit(way, List.of(one), "SELECT " + query).failsSaying("SQLSTATE");
      String shown = failure.out() + failure.err();
      if (!way.isScript()) {
        shown += pool.carpool("logs", "values").out() + pool.carpool("report", "--json").out();
      }
      assertThat(shown).as("%s, %s", way, one).doesNotContain(HEAD, TAIL);
    }
  }

  private void assertNoNodesLogShowsAValue() throws IOException {
    for (var node : pool.nodes()) {
      try (Stream<Path> logs = Files.walk(node.folder().root().resolve("logs"))) {
        for (Path log : logs.filter(Files::isRegularFile).toList()) {
          assertThat(Files.readAllLines(log, ISO_8859_1))
              .filteredOn(line -> line.contains(HEAD) || line.contains(TAIL))
              .as("%s", log)
              .isEmpty();
        }
      }
    }
  }

  private record Way(boolean isScript, String setting, boolean isSetInTheText) {}

  private Outcome submit(Way way, List<Case> cases, String query) {
    String text =
        (way.isSetInTheText() ? "SET " + way.setting() + ";\n" : "")
            + cases.stream().map(it -> it.fill(it.place().setUp())).collect(joining())
            + query;
    List<Object> command = new ArrayList<>(way.isScript() ? List.of("sql", "-f") : List.of("run"));
    command.add(pool.folder().write("values.sql", text));
    command.add("--conf=spark.carpool.sql.allowCode=true");
    if (!way.isSetInTheText()) {
      command.add("--conf=" + way.setting());
    }
    cases.forEach(it -> command.add("--set=" + it.parameter() + "=" + it.value()));
    return pool.carpool(command.toArray());
  }
}
