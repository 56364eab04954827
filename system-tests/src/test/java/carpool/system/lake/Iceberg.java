package carpool.system.lake;

import java.net.URI;
import java.nio.file.Path;

/** What a program needs to use Apache Iceberg. */
public final class Iceberg {
  private Iceberg() {}

  /** The options of {@code run} or {@code spark-submit} for a catalog {@code ice} of that type. */
  public static Object[] options(String catalogType) {
    String url = ClassLoader.getSystemResource("org/apache/iceberg/Table.class").getPath();
    return new Object[] {
      "--jars",
      Path.of(URI.create(url.substring(0, url.indexOf('!')))),
      "--conf",
      "spark.sql.extensions=org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
      "--conf",
      "spark.sql.catalog.ice=org.apache.iceberg.spark.SparkCatalog",
      "--conf",
      "spark.sql.catalog.ice.type=" + catalogType
    };
  }
}
