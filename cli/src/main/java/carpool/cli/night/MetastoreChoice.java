package carpool.cli.night;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.MetastoreSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps jobs that name a Hive metastore away from the pool's driver, which knows only the pool's
 * tables. An SQL job becomes a script in a process of its own, and a streaming job is refused. A
 * program chooses its catalog itself.
 *
 * @param poolHasOne whether the pool has a local metastore
 * @param commandLine the settings of {@code --conf}, which prevail over a job's own
 * @param night those of the night file, over which a job's own prevail
 * @param parameters the values of the night's parameters
 */
public record MetastoreChoice(
    boolean poolHasOne,
    Map<String, String> commandLine,
    Map<String, String> night,
    Map<String, String> parameters) {
  public static final MetastoreChoice NONE = new MetastoreChoice(false, Map.of());

  public MetastoreChoice(boolean poolHasOne, Map<String, String> commandLine) {
    this(poolHasOne, commandLine, Map.of(), Map.of());
  }

  MetastoreChoice inNightWith(Map<String, String> settings, Map<String, String> values) {
    return new MetastoreChoice(poolHasOne, commandLine, settings, values);
  }

  /**
   * @param file how messages name the job's SQL
   * @param programs has the files that were given for the job
   * @param own the job's own settings
   */
  public JobOrder applyTo(JobOrder order, String file, Programs programs, Map<String, String> own)
      throws IOException {
    Map<String, String> settings = new HashMap<>(night);
    settings.putAll(own);
    settings.putAll(commandLine);
    Job job = order.job();
    boolean declines =
        MetastoreSettings.NO_METASTORE.equals(settings.get(MetastoreSettings.CATALOG));
    if (job.isProgram() || declines) {
      return order;
    }
    boolean isNamed = MetastoreSettings.nameOne(settings::get);
    if (job.kind().equals(Job.SQL)) {
      boolean usesOne = isNamed || poolHasOne || !programs.hiveSettings().isEmpty();
      return usesOne ? programs.sqlScript(job, file, parameters) : order;
    }
    if (isNamed) {
      throw new UserError(
          "a streaming job can read only the pool's tables. Name the Hive metastore in the other jobs' own conf.");
    }
    return order;
  }
}
