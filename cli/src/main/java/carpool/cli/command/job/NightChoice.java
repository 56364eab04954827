package carpool.cli.command.job;

import carpool.cli.command.Assignments;
import carpool.cli.night.ListedJobs;
import carpool.cli.night.MetastoreChoice;
import carpool.cli.night.NightFile;
import carpool.cli.night.NightOrder;
import carpool.cli.night.Programs;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** How {@code run} and {@code explain} read the paths that they are given. */
final class NightChoice {
  @Option(
      names = "--set",
      parameterConsumer = Assignments.class,
      paramLabel = "NAME=VALUE",
      description = "A value for one of the night file's parameters, or for $${NAME} in SQL files.")
  private Map<String, String> parameters = Map.of();

  NightOrder read(List<Path> paths, Programs programs, MetastoreChoice metastore)
      throws IOException {
    return read(paths, programs, metastore, LocalDate.now());
  }

  NightOrder read(List<Path> paths, Programs programs, MetastoreChoice metastore, LocalDate today)
      throws IOException {
    if (paths.stream().noneMatch(NightFile::isOne)) {
      return NightOrder.of(ListedJobs.read(paths, programs, parameters, metastore));
    }
    if (!programs.equals(Programs.PLAIN)) {
      throw new UserError(
          "a night file gives each program its own files, main class, interpreter and arguments."
              + " Write them there, as `files`, `main`, `python` and `args`.");
    }
    if (paths.size() > 1) {
      throw new UserError("a night file runs alone. Name the other jobs in it, under `include`.");
    }
    return NightFile.read(paths.get(0), parameters, ZonedDateTime.now(), today, metastore);
  }
}
