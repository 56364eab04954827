package carpool.system.lake;

import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The unchanged Spark that comes with PySpark, whose results Carpool's must equal. */
public final class StockSpark {
  private static final String OPTIONS =
      "--master local[2] --conf spark.ui.enabled=false --conf spark.sql.adaptive.enabled=false"
          + " --driver-java-options -XX:TieredStopAtLevel=1";

  private StockSpark() {}

  /** Starts {@code spark-submit}. An array among the arguments is spread. */
  public static CompletableFuture<Outcome> submit(Object... arguments) {
    String home = Python.sparkHome().toString();
    List<String> command =
        Stream.concat(
                Stream.of(home + "/bin/spark-submit", OPTIONS.split(" ")), Stream.of(arguments))
            .flatMap(word -> word instanceof Object[] many ? Stream.of(many) : Stream.of(word))
            .map(Object::toString)
            .toList();
    Map<String, String> variables =
        Map.of(
            // With only the first compiler the code cache is 48 MB, and the JVM reports on stdout
            // when it is full.
            "SPARK_SUBMIT_OPTS",
            "-XX:ReservedCodeCacheSize=240m",
            "TZ",
            "UTC",
            "SPARK_HOME",
            home,
            "SPARK_LOCAL_IP",
            "127.0.0.1",
            "PYSPARK_PYTHON",
            Python.COMMAND);
    return CompletableFuture.supplyAsync(
        () -> Outcome.of(command, variables), task -> new Thread(task).start());
  }
}
