package carpool.system.harness;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The interpreter that the tests' programs run with. */
public final class Python {
  /** The one that $PYSPARK_PYTHON names, or else one with a PySpark that the tests fetch. */
  public static final String COMMAND =
      Optional.ofNullable(System.getenv("PYSPARK_PYTHON")).orElseGet(Python::fetch);

  private Python() {}

  /** Without PySpark the tests of programs fail, but the others can still run. */
  private static String fetch() {
    Outcome fetched = Outcome.of(List.of(Host.ROOT + "/tools/fetch-pyspark"), Map.of());
    System.err.print(fetched.err());
    return fetched.status() == 0 ? fetched.out().strip() : "python3";
  }

  /** One of the examples that come with PySpark. */
  public static Path example(String name) {
    return sparkHome().resolve("examples/src/main/python").resolve(name);
  }

  /** PySpark comes with the whole of stock Spark. */
  public static Path sparkHome() {
    return Path.of(
        run("-c", "import pyspark; print(pyspark.__path__[0])").succeeds().out().strip());
  }

  public static Outcome run(Object... arguments) {
    return runWith(Map.of(), arguments);
  }

  public static Outcome runWith(Map<String, String> variables, Object... arguments) {
    List<String> command =
        Stream.concat(Stream.of("env", COMMAND), Stream.of(arguments).map(Object::toString))
            .toList();
    return Outcome.of(command, variables);
  }
}
