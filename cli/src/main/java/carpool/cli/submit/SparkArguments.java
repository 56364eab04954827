package carpool.cli.submit;

import static java.util.Map.entry;

import carpool.cli.night.SparkConfFolder;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.spark.launcher.OpenOptionParser;

/** A command line of spark-submit or spark-sql, as Spark reads it. */
public final class SparkArguments extends OpenOptionParser {
  /** The options that stand for a setting. They prevail over {@code --conf}. */
  private static final Map<String, String> KEYS =
      Map.ofEntries(
          entry("--archives", "spark.archives"),
          entry("--deploy-mode", "spark.submit.deployMode"),
          entry("--driver-class-path", "spark.driver.extraClassPath"),
          entry("--driver-cores", "spark.driver.cores"),
          entry("--driver-default-class-path", "spark.driver.defaultExtraClassPath"),
          entry("--driver-java-options", "spark.driver.extraJavaOptions"),
          entry("--driver-library-path", "spark.driver.extraLibraryPath"),
          entry("--driver-memory", "spark.driver.memory"),
          entry("--exclude-packages", "spark.jars.excludes"),
          entry("--executor-cores", "spark.executor.cores"),
          entry("--executor-memory", "spark.executor.memory"),
          entry("--files", "spark.files"),
          entry("--jars", "spark.jars"),
          entry("--keytab", "spark.kerberos.keytab"),
          entry("--master", "spark.master"),
          entry("--name", "spark.app.name"),
          entry("--num-executors", "spark.executor.instances"),
          entry("--packages", "spark.jars.packages"),
          entry("--principal", "spark.kerberos.principal"),
          entry("--py-files", "spark.submit.pyFiles"),
          entry("--queue", "spark.yarn.queue"),
          entry("--remote", "spark.remote"),
          entry("--repositories", "spark.jars.repositories"),
          entry("--supervise", "spark.driver.supervise"),
          entry("--total-executor-cores", "spark.cores.max"));

  private final boolean isSql;
  private final Map<String, String> environment;
  private final Map<String, String> options = new HashMap<>();
  private final Map<String, String> conf = new HashMap<>();
  private final List<String> rest = new ArrayList<>();

  /**
   * @param isSql for spark-sql, whose own options may stand among these
   */
  public SparkArguments(List<String> words, boolean isSql, Map<String, String> environment) {
    this.isSql = isSql;
    this.environment = environment;
    try {
      read(isSql ? SqlOptions.withValuesApart(words) : words);
    } catch (IllegalArgumentException e) {
      throw new UserError(e.getMessage());
    }
  }

  @Override
  protected boolean handle(String option, String value) {
    if (option.equals(CONF)) {
      conf.putAll(assignment(option, value));
    } else {
      options.put(option, value == null ? "true" : value);
    }
    return true;
  }

  /** The first other word is the program, and ends the options. */
  @Override
  protected boolean handleUnknown(String word) {
    if (word.startsWith("-") && !isSql) {
      throw new UserError("Unrecognized option: " + word);
    }
    rest.add(word);
    return isSql;
  }

  @Override
  protected void handleExtraArgs(List<String> arguments) {
    rest.addAll(arguments);
  }

  static Map<String, String> assignment(String option, String text) {
    String[] sides = text.split("=", 2);
    if (sides.length < 2) {
      throw new UserError(option + " takes KEY=VALUE, and was given " + text);
    }
    return Map.of(sides[0], sides[1]);
  }

  boolean isSql() {
    return isSql;
  }

  /** The program and its arguments, or spark-sql's own options. */
  public List<String> rest() {
    return rest;
  }

  /** By its long name. A switch has the value "true". */
  public Optional<String> option(String name) {
    return Optional.ofNullable(options.get(name));
  }

  /** One of the submitter's variables. An empty one counts as none. */
  Optional<String> variable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  Map<String, String> environment() {
    return environment;
  }

  /** A setting as the user wrote it. */
  String shown(String key) {
    return options.keySet().stream().filter(it -> key.equals(KEYS.get(it))).findAny().orElse(key);
  }

  Optional<SparkConfFolder> confFolder() {
    return SparkConfFolder.of(environment);
  }

  /** Those of the defaults, of {@code --conf} and of the options, each over those before. */
  Map<String, String> settings() throws IOException {
    Map<String, String> all = new TreeMap<>();
    variable("DEPLOY_MODE").ifPresent(mode -> all.put(KEYS.get(DEPLOY_MODE), mode));
    variable("SPARK_DRIVER_MEMORY").ifPresent(size -> all.put(KEYS.get(DRIVER_MEMORY), size));
    boolean hasOwnFile = options.containsKey(PROPERTIES_FILE);
    if (confFolder().isPresent() && (!hasOwnFile || options.containsKey(LOAD_SPARK_DEFAULTS))) {
      all.putAll(confFolder().get().defaults());
    }
    if (hasOwnFile) {
      all.putAll(SparkConfFolder.propertiesIn(Path.of(options.get(PROPERTIES_FILE))));
    }
    all.putAll(conf);
    KEYS.forEach((option, key) -> option(option).ifPresent(value -> all.put(key, value)));
    return all;
  }
}
