package carpool.cli.night;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.MetastoreSettings;
import carpool.metadata.jobs.Redactor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  /** All the settings of a job that has these of its own. */
  Map<String, String> settingsWith(Map<String, String> own) {
    Map<String, String> settings = new HashMap<>(night);
    settings.putAll(own);
    settings.putAll(commandLine);
    return settings;
  }

  /**
   * @param file how messages name the job's SQL
   * @param programs has the files that were given for the job
   * @param own the job's own settings
   */
  public JobOrder applyTo(JobOrder order, String file, Programs programs, Map<String, String> own)
      throws IOException {
    Map<String, String> settings = settingsWith(own);
    Job job = order.job();
    boolean declines =
        MetastoreSettings.NO_METASTORE.equals(settings.get(MetastoreSettings.CATALOG));
    if (job.isProgram() || declines) {
      return withPasswords(order);
    }
    boolean isNamed = MetastoreSettings.nameOne(settings::get);
    if (job.kind().equals(Job.SQL)) {
      boolean usesOne = isNamed || poolHasOne || !programs.hiveSettings().isEmpty();
      return usesOne ? programs.sqlScript(job, file, parameters) : withPasswords(order);
    }
    if (isNamed) {
      throw new UserError(
          "a streaming job can read only the pool's tables. Name the Hive metastore in the other jobs' own conf.");
    }
    return order;
  }

  /**
   * Notes in an SQL job's settings the passwords that were put in its text, so that they are
   * redacted. A script has all its parameters as its arguments.
   */
  private JobOrder withPasswords(JobOrder order) {
    Job job = order.job();
    if (!job.kind().equals(Job.SQL)) {
      return order;
    }
    Map<String, String> settings = new TreeMap<>(job.settings());
    parameters.forEach(
        (name, value) -> {
          Map<String, String> one = Map.of("parameter." + name, value);
          var probe = new Job(job.name(), Job.SQL, job.text(), one, List.of());
          if (Redactor.of(probe).secrets().stream().anyMatch(job.text()::contains)) {
            settings.putAll(one);
          }
        });
    return new JobOrder(
        new Job(job.name(), Job.SQL, job.text(), settings, job.files(), job.needs()),
        order.files());
  }
}
