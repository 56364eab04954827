package carpool.cli.night;

import carpool.cli.host.Folders;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.MetastoreSettings;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeSet;

/** Where Spark would look for spark-defaults.conf and hive-site.xml. */
public record SparkConfFolder(Path path) {
  /** These decide which table a name without a catalog means. */
  private static final List<String> CATALOG_KEYS =
      List.of("spark.sql.defaultCatalog", "spark.sql.catalog.spark_catalog");

  public static Optional<SparkConfFolder> of(Map<String, String> environment) {
    Optional<String> home = Optional.ofNullable(environment.get("SPARK_HOME"));
    return Optional.ofNullable(environment.get("SPARK_CONF_DIR"))
        .filter(it -> !it.isEmpty())
        .map(Path::of)
        .or(() -> home.filter(it -> !it.isEmpty()).map(it -> Path.of(it, "conf")))
        .filter(Files::isDirectory)
        .map(SparkConfFolder::new);
  }

  public Map<String, String> defaults() throws IOException {
    Path file = path.resolve("spark-defaults.conf");
    return Files.exists(file) ? propertiesIn(file) : Map.of();
  }

  /** Spark has the folder on its class path, so Hadoop and Hive find these. */
  public List<Path> siteFiles() throws IOException {
    return Folders.list(path).stream()
        .filter(file -> file.toString().endsWith("-site.xml") && Files.isReadable(file))
        .toList();
  }

  /**
   * For the commands that do not read this folder. Under them a table's name could mean another
   * table than under spark-submit in the same shell, and either may be the one that is wanted.
   *
   * @throws UserError if the folder chooses a catalog, and one of the jobs has made no such choice
   */
  public static void requireCatalogChosenBy(List<JobOrder> jobs, Map<String, String> environment)
      throws IOException {
    Optional<SparkConfFolder> folder = of(environment);
    for (JobOrder order : jobs) {
      Job job = order.job();
      boolean hasCatalog = job.isProgram() || job.kind().equals(Job.SQL);
      if (folder.isPresent()
          && hasCatalog
          && !MetastoreSettings.NO_METASTORE.equals(
              job.settings().get(MetastoreSettings.CATALOG))) {
        folder.get().requireCatalogChosenBy(order);
      }
    }
  }

  private void requireCatalogChosenBy(JobOrder order) throws IOException {
    Map<String, String> own = order.job().settings();
    Map<String, String> defaults = defaults();
    var lacking = new TreeSet<String>();
    if (!MetastoreSettings.NO_METASTORE.equals(defaults.get(MetastoreSettings.CATALOG))
        && !MetastoreSettings.nameOne(own::get)
        && Programs.hiveSettingsAmong(order.files()).isEmpty()) {
      for (Path file : siteFiles()) {
        if (Programs.namesMetastore(file)) {
          lacking.add("--files " + file);
        }
      }
      defaults.keySet().stream()
          .filter(key -> MetastoreSettings.nameOne(it -> it.equals(key) ? defaults.get(key) : null))
          .forEach(key -> lacking.add("--conf " + key + "=..."));
    }
    CATALOG_KEYS.stream()
        .filter(key -> defaults.containsKey(key) && !own.containsKey(key))
        .filter(key -> !defaults.get(key).equals("spark_catalog"))
        .forEach(key -> lacking.add("--conf " + key + "=..."));
    if (!lacking.isEmpty()) {
      throw new UserError(
          ("nothing was submitted, because Spark's settings in %s choose a catalog, which job %s would not use:"
                  + " only spark-submit and spark-sql read them. For those tables, add %s. For the pool's own, add --conf %s=%s.")
              .formatted(
                  path,
                  order.job().name(),
                  String.join(" ", lacking),
                  MetastoreSettings.CATALOG,
                  MetastoreSettings.NO_METASTORE));
    }
  }

  public static Map<String, String> propertiesIn(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new UserError("the properties file " + file + " does not exist.");
    }
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    var properties = new Properties();
    try {
      properties.load(new StringReader(text.replaceFirst("^\uFEFF", "")));
    } catch (IllegalArgumentException e) {
      throw new UserError("cannot read " + file + ": " + e.getMessage());
    }
    Map<String, String> settings = new HashMap<>();
    // As in Spark, an escaped line break stays: it may be a delimiter.
    properties.forEach(
        (key, value) ->
            settings.put((String) key, ((String) value).replaceAll("^[ \t\f]+|[ \t\f]+\\z", "")));
    return settings;
  }
}
