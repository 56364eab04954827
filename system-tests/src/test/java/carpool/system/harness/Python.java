package carpool.system.harness;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The interpreter that Carpool would choose for a job. .ci/run gives it PySpark. */
public final class Python {
  public static final String COMMAND = System.getenv().getOrDefault("PYSPARK_PYTHON", "python3");

  private Python() {}

  public static boolean hasPySpark() {
    String check = "import grpc, pandas, pyspark; assert pyspark.__version__.startswith('4.1.')";
    return run("-c", check).status() == 0;
  }

  /** One of the examples that come with PySpark. */
  public static Path example(String name) {
    String home = run("-c", "import pyspark; print(pyspark.__path__[0])").succeeds().out().strip();
    return Path.of(home, "examples/src/main/python", name);
  }

  public static Outcome run(Object... arguments) {
    List<String> command =
        Stream.concat(Stream.of("env", COMMAND), Stream.of(arguments).map(Object::toString))
            .toList();
    return Outcome.of(command, Map.of());
  }
}
