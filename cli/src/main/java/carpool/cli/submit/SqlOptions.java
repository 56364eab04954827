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
  private final Map<String, String> defined = new HashMap<>();
  private final Map<String, String> hiveVariables = new HashMap<>();
  private final Map<String, String> hiveSettings = new HashMap<>();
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

  /** As in Spark, the first of a repeated option counts, but the last value of a key. */
  private void set(String option, String value) {
    switch (option) {
      case "-e" -> text = text == null ? value : text;
      case "-f" -> file = file == null ? Path.of(value) : file;
      case "--database" -> database = database == null ? value : database;
      case "-d", "--define" -> defined.putAll(SparkArguments.assignment(option, value));
      case "--hivevar" -> hiveVariables.putAll(SparkArguments.assignment(option, value));
      case "--hiveconf" -> SparkArguments.assignment(option, value).forEach(this::setHiveConf);
      default -> throw new UserError("Unrecognized option: " + option);
    }
  }

  /** Scripts use these as variables too. */
  private void setHiveConf(String key, String value) {
    hiveSettings.put(key, value);
    if (key.contains(".")) {
      settings.put(key.startsWith("spark.") ? key : "spark.hadoop." + key, value);
    }
  }

  Map<String, String> settings() {
    return settings;
  }

  /** Where options share a name, Spark's order decides, and not that of the command line. */
  Map<String, String> variables() {
    Map<String, String> all = new HashMap<>(defined);
    all.putAll(hiveVariables);
    all.putAll(hiveSettings);
    return all;
  }

  /** How messages name the script. */
  String shown() {
    return file == null ? "sql" : file.toString();
  }

  String script(Map<String, String> jobSettings) throws IOException {
    String use = database == null ? "" : "USE `" + database.replace("`", "``") + "`; ";
    String own = file == null ? text : Statements.read(file);
    return use + ListedJobs.withHiveVariables(own, variables(), jobSettings);
  }
}
