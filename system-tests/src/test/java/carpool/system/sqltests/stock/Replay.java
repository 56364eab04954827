package carpool.system.sqltests.stock;

import carpool.system.sqltests.JobFolder;
import carpool.system.sqltests.Verdict;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;

/**
 * Goes through one test file. It carries out the statements that set things up, and writes each
 * query as a job that stands alone. The job's script repeats the settings, variables and functions
 * so far. Each view or table that it names is saved with its present rows, to be loaded as a table.
 */
final class Replay {
  private static final int FLAGS = Pattern.CASE_INSENSITIVE | Pattern.DOTALL;
  private static final Pattern ONLY_SHOWS = Pattern.compile("(desc|show|explain|list).*", FLAGS);
  private static final Pattern PROCEDURAL =
      Pattern.compile("(\\w+:\\s*)?(begin|execute|call)\\b.*", FLAGS);
  private static final Pattern VARIABLE =
      Pattern.compile("(declare|set\\s+var(iable)?|drop\\s+temp\\w*\\s+var(iable)?)\\b.*", FLAGS);
  private static final Pattern DECLARATION =
      Pattern.compile(
          "declare\\s+(?:or\\s+replace\\s+)?(?:var(?:iable)?\\s+)?(?:\\w+\\.)*(\\w+)(.*)", FLAGS);
  private static final Pattern NO_FUNCTION =
      Pattern.compile(
          "UNRESOLVED_ROUTINE|UNRESOLVABLE_TABLE_VALUED_FUNCTION|CANNOT_LOAD_FUNCTION_CLASS");
  private static final Pattern SETTING =
      Pattern.compile("(set\\s.*=|set\\s+time\\s|reset).*", FLAGS);
  private static final Pattern FUNCTION =
      Pattern.compile(
          "create\\s+(?:or\\s+replace\\s+)?(?:temp\\w*\\s+)?function\\s+(\\w+)(\\s*\\(.*)", FLAGS);
  private static final Pattern VIEW =
      Pattern.compile("create\\s+(?:or\\s+replace\\s+)?(?:temp\\w*\\s+)?view\\s+(\\w+)(.*)", FLAGS);

  private final SparkSession spark;
  private final QueryFile file;
  private final JobFolder folder;
  private final List<String> settings = new ArrayList<>();
  private final List<String> variables = new ArrayList<>();
  private final Map<String, String> functions = new LinkedHashMap<>();
  private final Map<String, String> views = new LinkedHashMap<>();

  /** The saved table of each relation, until the next statement that may change something. */
  private final Map<String, Optional<String>> saved = new HashMap<>();

  Replay(SparkSession spark, QueryFile file, JobFolder folder) {
    this.spark = spark;
    this.file = file;
    this.folder = folder;
  }

  /** A job is named by the prefix and its statement's number. Returns the statements left out. */
  List<Verdict> writeJobs(String prefix) throws IOException {
    var skipped = new ArrayList<Verdict>();
    for (int number = 0; number < file.statements().size(); number++) {
      String job = "%s_%04d".formatted(prefix, number);
      String statement = file.statements().get(number);
      take(statement, number, job)
          .ifPresent(why -> skipped.add(new Verdict(job, Verdict.Kind.SKIPPED, why, statement)));
    }
    return skipped;
  }

  /** Gives the reason if it skips the statement. */
  private Optional<String> take(String statement, int number, String job) throws IOException {
    if (ONLY_SHOWS.matcher(statement).matches()) {
      return Optional.of("SHOW, DESCRIBE or EXPLAIN, which is not a query");
    }
    if (PROCEDURAL.matcher(statement).matches()) {
      return Optional.of("BEGIN, EXECUTE or CALL, which is not a query");
    }
    try {
      LogicalPlan parsed = spark.sessionState().sqlParser().parsePlan(statement);
      if (!Answer.isQuery(parsed) || !Answer.isQuery(analysed(parsed))) {
        saved.clear();
        spark.sql(statement);
        remember(statement);
        return Optional.empty();
      }
    } catch (Exception | StackOverflowError | AssertionError rejected) {
      return Optional.of(
          NO_FUNCTION.matcher(rejected.toString()).find()
              ? "it calls a function that Spark's test suite defines in Scala or Python"
              : "stock Spark rejects it");
    }
    var script = new ArrayList<>(settings);
    script.addAll(definitionsFor(statement));
    script.addAll(file.alternativeSettings(number));
    script.add(statement);
    Files.writeString(
        folder.script(job), String.join(QueryFile.SEPARATOR, script) + QueryFile.SEPARATOR);
    return Optional.empty();
  }

  private LogicalPlan analysed(LogicalPlan parsed) {
    return spark.sessionState().executePlan(parsed, CommandExecutionMode.SKIP()).analyzed();
  }

  private void remember(String statement) {
    Matcher function = FUNCTION.matcher(statement);
    Matcher view = VIEW.matcher(statement);
    if (VARIABLE.matcher(statement).matches()) {
      Matcher declared = DECLARATION.matcher(statement);
      if (declared.matches() && !isNamedIn(declared.group(2), declared.group(1))) {
        variables.removeIf(earlier -> isNamedIn(earlier, declared.group(1)));
      }
      variables.add(statement);
    } else if (SETTING.matcher(statement).matches()) {
      settings.add(statement);
    } else if (function.matches()) {
      String definition = function.group(1) + function.group(2);
      functions.put(lower(function.group(1)), "CREATE TEMPORARY FUNCTION " + definition);
    } else if (view.matches()) {
      views.put(lower(view.group(1)), "CREATE TEMP VIEW " + view.group(1) + view.group(2));
    }
  }

  private List<String> definitionsFor(String query) {
    var definitions = new LinkedHashMap<String, String>();
    variables.forEach(statement -> define(statement, definitions));
    var all = new ArrayList<>(definitions.values());
    all.addAll(variables);
    int known = definitions.size();
    define(query, definitions);
    all.addAll(List.copyOf(definitions.values()).subList(known, definitions.size()));
    return all;
  }

  /** Adds the definitions of whatever the text names, each after those that it needs itself. */
  private void define(String text, Map<String, String> definitions) {
    for (Row relation : spark.sql("SHOW TABLES").collectAsList()) {
      String name = lower(relation.getString(1));
      if (isNamedIn(text, name) && !definitions.containsKey(name)) {
        // A view that Parquet cannot hold stays a view.
        saved
            .computeIfAbsent(name, this::save)
            .map(table -> "CREATE TEMP VIEW `%s` AS SELECT * FROM %s".formatted(name, table))
            .ifPresentOrElse(
                view -> definitions.put(name, view), () -> add(name, views.get(name), definitions));
      }
    }
    functions.forEach(
        (name, function) -> {
          if (isNamedIn(text, name)) {
            add(name + "()", function, definitions);
          }
        });
  }

  private void add(String name, String definition, Map<String, String> definitions) {
    if (definition != null && !definitions.containsKey(name)) {
      definitions.put(name, definition); // So that a definition that names itself ends the search.
      define(definition, definitions);
      definitions.put(name, definitions.remove(name));
    }
  }

  /** The table is named after its columns and rows, so equal ones are loaded only once. */
  private Optional<String> save(String relation) {
    try {
      var rows = spark.table("`" + relation + "`");
      String content = rows.schema().json() + Answer.of(rows).rows();
      UUID digest = UUID.nameUUIDFromBytes(content.getBytes(StandardCharsets.UTF_8));
      String table = "saved_" + digest.toString().substring(0, 8);
      Path path = folder.tables().resolve(table);
      if (Files.notExists(path)) {
        Path draft = Path.of("draft").toAbsolutePath();
        rows.coalesce(1).write().mode("overwrite").parquet(draft.toString());
        Files.move(draft, path);
      }
      return Optional.of(table);
    } catch (Exception cannotBeSaved) {
      return Optional.empty();
    }
  }

  private static boolean isNamedIn(String text, String name) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)").matcher(text).find();
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
