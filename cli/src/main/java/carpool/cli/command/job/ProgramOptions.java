package carpool.cli.command.job;

import carpool.cli.night.Programs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of commands that start a Spark program. They are named as in spark-submit. */
final class ProgramOptions {
  @Option(
      names = {"--files", "--py-files", "--jars"},
      split = ",",
      paramLabel = "FILE",
      description =
          "Files and folders to ship with a program. Modules, zips, wheels and jars among them"
              + " can be imported.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--python",
      paramLabel = "PATH",
      description =
          "The interpreter, which needs pyspark on every node. Default: $PYSPARK_PYTHON, or else"
              + " this shell's python3.")
  private String python;

  Programs programs(String mainClass, List<String> arguments) {
    return new Programs(arguments, files, mainClass, python);
  }
}
