package carpool.system.lake;

import java.io.File;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a program needs to use Delta Lake. */
public final class Delta {
  private Delta() {}

  /** For {@code --jars}. */
  public static String jars() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(jar -> Path.of(jar).getFileName().toString().matches("(delta|unitycatalog)-.*jar"))
        .collect(Collectors.joining(","));
  }

  /** The options of {@code run} or {@code spark-submit}. */
  public static Object[] options() {
    return new Object[] {
      "--jars",
      jars(),
      "--conf",
      "spark.sql.extensions=io.delta.sql.DeltaSparkSessionExtension",
      "--conf",
      "spark.sql.catalog.spark_catalog=org.apache.spark.sql.delta.catalog.DeltaCatalog"
    };
  }
}
