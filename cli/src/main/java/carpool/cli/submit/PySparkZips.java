package carpool.cli.submit;

import carpool.cli.host.Folders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * An environment that was packed for YARN seldom has PySpark, because spark-submit ships that from
 * the submitting machine. This finds the same two zips.
 */
final class PySparkZips {
  private static final String WHERE_PIP_PUT_IT =
      "import importlib.util as u; print(*u.find_spec('pyspark').submodule_search_locations)";

  private PySparkZips() {}

  /** Those of $SPARK_HOME, or else of python3, if they suit the pool's Spark. Otherwise none. */
  static List<Path> find(SparkArguments given) throws IOException {
    Optional<String> home = given.variable("SPARK_HOME");
    List<Path> zips = home.isPresent() ? under(home.get()) : List.of();
    return zips.isEmpty() ? under(installedByPip()) : zips;
  }

  private static List<Path> under(String home) throws IOException {
    Path lib = Path.of(home, "python/lib");
    if (home.isEmpty() || !Files.isRegularFile(lib.resolve("pyspark.zip"))) {
      return List.of();
    }
    try (var zip = new ZipFile(lib.resolve("pyspark.zip").toFile())) {
      ZipEntry version = zip.getEntry("pyspark/version.py");
      String text =
          version == null
              ? ""
              : new String(zip.getInputStream(version).readAllBytes(), StandardCharsets.UTF_8);
      if (!text.matches("(?s).*__version__[^\n]*['\"]\\Q" + release() + "\\E.*")) {
        return List.of();
      }
    }
    return Folders.list(lib).stream().filter(file -> file.toString().endsWith(".zip")).toList();
  }

  private static String installedByPip() {
    try {
      var python =
          new ProcessBuilder("python3", "-c", WHERE_PIP_PUT_IT).redirectError(Redirect.DISCARD);
      return python.start().inputReader().lines().findFirst().orElse("");
    } catch (IOException noPython) {
      return "";
    }
  }

  /** Such as "4.1.". */
  private static String release() throws IOException {
    return SparkArguments.sparkVersion().replaceFirst("[^.]*$", "");
  }
}
