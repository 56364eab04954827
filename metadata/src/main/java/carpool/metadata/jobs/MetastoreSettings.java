package carpool.metadata.jobs;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The settings of Spark and Hive by which a job names a Hive metastore. */
public final class MetastoreSettings {
  public static final String FILE = "hive-site.xml";
  public static final String THRIFT_URIS = "hive.metastore.uris";
  public static final String DATABASE_URL = "javax.jdo.option.ConnectionURL";

  /** It names a metastore, such as AWS Glue, that only a patched Hive client can use. */
  public static final String CLIENT_FACTORY = "hive.metastore.client.factory.class";

  public static final List<String> KEYS = List.of(THRIFT_URIS, DATABASE_URL, CLIENT_FACTORY);

  /** With the value {@link #NO_METASTORE}, a job uses the pool's tables whatever else it has. */
  public static final String CATALOG = "spark.sql.catalogImplementation";

  public static final String NO_METASTORE = "in-memory";

  private MetastoreSettings() {}

  /**
   * The values that are not blank, under each of the names by which Spark passes a key to Hive.
   *
   * @param settings gives a setting's value, or null
   */
  public static List<String> valuesOf(String key, UnaryOperator<String> settings) {
    return Stream.of(key, "spark." + key, "spark.hadoop." + key)
        .map(settings)
        .filter(value -> value != null && !value.isBlank())
        .map(String::strip)
        .toList();
  }

  public static boolean nameOne(UnaryOperator<String> settings) {
    return KEYS.stream().anyMatch(key -> !valuesOf(key, settings).isEmpty());
  }
}
