package carpool.cli.submit;

import carpool.cli.job.Statements;
import carpool.cli.night.ListedJobs;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The options that spark-sql has besides those of spark-submit. */
final class SqlOptions {
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, String> settings = new HashMap<>();
  private String text;
  private Path file;
  private String database;

  /** Spark's parser would drop the value from {@code --database=NAME}, which it does not know. */
  static List<String> withValuesApart(List<String> words) {
    String joined = "(?s)--(database|define|hivevar|hiveconf)=.*";
    return words.stream()
        .flatMap(word -> Stream.of(word.split("=", word.matches(joined) ? 2 : 1)))
        .toList();
  }

  static SqlOptions parse(List<String> words) {
    var options = new SqlOptions();
    for (Iterator<String> rest = words.iterator(); rest.hasNext(); ) {
      String word = rest.next();
      if (word.matches("-S|--silent")) {
        continue;
      }
      if (!rest.hasNext()) {
        throw new UserError("Missing argument for option '" + word + "'.");
      }
      options.set(word, rest.next());
    }
    if ((options.text == null) == (options.file == null)) {
      throw new UserError("give either -e SQL or -f FILE: this spark-sql has no prompt.");
    }
    return options;
  }

  private void set(String option, String value) {
    switch (option) {
      case "-e" -> text = value;
      case "-f" -> file = Path.of(value);
      case "--database" -> database = value;
      case "-d", "--define", "--hivevar" ->
          variables.putAll(SparkArguments.assignment(option, value));
      case "--hiveconf" -> SparkArguments.assignment(option, value).forEach(this::setHiveConf);
      default -> throw new UserError("Unrecognized option: " + option);
    }
  }

  /** Scripts use these as variables too. */
  private void setHiveConf(String key, String value) {
    variables.putIfAbsent(key, value);
    if (key.contains(".")) {
      settings.put(key.startsWith("spark.") ? key : "spark.hadoop." + key, value);
    }
  }

  Map<String, String> settings() {
    return settings;
  }

  Map<String, String> variables() {
    return variables;
  }

  /** How messages name the script. */
  String shown() {
    return file == null ? "sql" : file.toString();
  }

  String script(Map<String, String> jobSettings) throws IOException {
    String use = database == null ? "" : "USE `" + database.replace("`", "``") + "`; ";
    String own = file == null ? text : Statements.read(file);
    return use + ListedJobs.withHiveVariables(own, variables, jobSettings);
  }
}
