package carpool.system.sqltests;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a JVM that has the test classes and the build's unmodified Spark, but not Carpool. */
final class StockProcess {
  private StockProcess() {}

  /** Waits for the main class, whose first argument is the folder. It must succeed. */
  static void run(Class<?> main, JobFolder folder, List<String> arguments) throws Exception {
    Path lib = sparkLibraries();
    Path testClasses = Path.of(main.getProtectionDomain().getCodeSource().getLocation().toURI());
    Path scratch = Files.createDirectories(folder.root().resolve("stock"));
    Path log = scratch.resolve(main.getSimpleName() + ".log");
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("@" + lib.resolve("jvm.options"), "-Xmx4g", "-Xss8m"));
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m"));
    command.addAll(List.of("-Duser.timezone=UTC", "-Duser.language=en", "-Duser.country=US"));
    command.addAll(List.of("-cp", testClasses + File.pathSeparator + stockJars(lib)));
    command.addAll(List.of(main.getName(), folder.root().toString()));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command)
            .directory(scratch.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(() -> "exit status of stock Spark:\n" + read(log)).isZero();
    } finally {
      process.destroy();
    }
  }

  /** A release has them in lib, and a checkout in build/lib. */
  private static Path sparkLibraries() {
    Path released = Host.ROOT.resolve("lib/spark");
    return Files.exists(released) ? released : Host.ROOT.resolve("build/lib/spark");
  }

  private static String stockJars(Path lib) throws IOException {
    try (Stream<Path> files = Files.list(lib.toRealPath())) {
      return files
          .filter(file -> file.getFileName().toString().matches("(?!carpool-).*\\.jar"))
          .map(Path::toString)
          .sorted()
          .collect(Collectors.joining(File.pathSeparator));
    }
  }

  private static String read(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
