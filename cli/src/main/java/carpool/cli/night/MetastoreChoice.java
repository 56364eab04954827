package carpool.cli.night;

import carpool.cli.job.Programs;
import carpool.pool.Job;
import carpool.pool.UserError;
import carpool.pool.jobs.MetastoreSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the SQL and streaming jobs that name a Hive metastore. The pool's driver plans such jobs,
 * and it knows only the pool's tables, which must never stand in for the metastore's. A program
 * chooses its catalog itself.
 *
 * @param poolHasOne whether the pool has a local metastore
 * @param commandLine the settings of {@code --conf}, which prevail over a job's own
 * @param night those of the night file, over which a job's own prevail
 */
public record MetastoreChoice(boolean poolHasOne, Map<String, String> commandLine, Map<String, String> night) {
  public static final MetastoreChoice NONE = new MetastoreChoice(false, Map.of(), Map.of());

  MetastoreChoice inNightWith(Map<String, String> settings) {
    return new MetastoreChoice(poolHasOne, commandLine, settings);
  }

  /**
   * @param programs has the files that were given for the job
   * @param own the job's own settings
   */
  public JobOrder applyTo(JobOrder order, Programs programs, Map<String, String> own)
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
    if (MetastoreSettings.nameOne(settings::get)
        || job.kind().equals(Job.SQL) && (poolHasOne || !programs.hiveSettings().isEmpty())) {
      throw new UserError(
          "%s names a Hive metastore, but can read only the pool's tables. Use a program, or give the metastore only to the other jobs (see docs/lake.md)."
              .formatted(job.name()));
    }
    return order;
  }
}
