package carpool.cli.night;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The jobs of a night that has no night file, but was listed on the command line. */
public final class ListedJobs {
  private ListedJobs() {}

  /**
   * A script, whether or not it names a metastore.
   *
   * @param file how messages name it
   * @param settings those that it will be given
   */
  public static JobOrder script(
      String name,
      String file,
      String text,
      Programs programs,
      Map<String, String> given,
      Map<String, String> settings)
      throws IOException {
    String filled =
        given.isEmpty() ? text : Parameters.ofCommandLine(given).fillSql(text, settings);
    return programs.sqlScript(new Job(name, Job.SQL, filled), file, given);
  }

  /** The text with the values of {@code spark-sql --hivevar}, which are pasted as they are. */
  public static String withHiveVariables(
      String text, Map<String, String> given, Map<String, String> settings) {
    return Parameters.ofCommandLine(given, List.copyOf(given.keySet())).fillSql(text, settings);
  }

  /**
   * @param given the values of {@code --set}
   */
  public static List<JobOrder> read(
      List<Path> paths, Programs programs, Map<String, String> given, MetastoreChoice metastore)
      throws IOException {
    List<JobOrder> found = JobFiles.read(paths, programs);
    if (!given.isEmpty() && found.stream().noneMatch(it -> it.job().kind().equals(Job.SQL))) {
      throw new UserError(
          "--set is for SQL files and night files. A program takes arguments after --.");
    }
    List<JobOrder> jobs = new ArrayList<>();
    for (JobOrder job : found) {
      String name = job.job().name();
      try {
        JobOrder filled =
            given.isEmpty()
                ? job
                : JobEntry.filled(
                    job, name, Parameters.ofCommandLine(given), metastore.commandLine());
        jobs.add(
            metastore
                .inNightWith(Map.of(), given)
                .applyTo(filled, name + ".sql", programs, Map.of()));
      } catch (UserError e) {
        throw new UserError("job " + name + ": " + e.getMessage());
      }
    }
    programs.requireUsedBy(jobs);
    return jobs;
  }
}
