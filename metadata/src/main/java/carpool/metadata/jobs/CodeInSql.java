package carpool.metadata.jobs;

import java.util.HashMap;
import java.util.Map;

/** The setting by which whoever submits an SQL job lets it call Java methods and run commands. */
public final class CodeInSql {
  /**
   * Gives an SQL job {@code reflect}, {@code TRANSFORM} and XML that names outside files. It is off
   * because whoever writes the job's text could then run any code on the nodes, and read the pool's
   * secret. Turn it on for a job that needs one of them, if you trust its author. There is no gain
   * to measure. See "SQL" in journal/safe-by-default.md.
   */
  public static final String SETTING = "spark.carpool.sql.allowCode";

  private CodeInSql() {}

  public static boolean isAllowed(Job job) {
    return isAllowed(job, false);
  }

  /**
   * @param byDefault the answer for a job that does not have the setting
   */
  public static boolean isAllowed(Job job, boolean byDefault) {
    return Boolean.parseBoolean(job.settings().getOrDefault(SETTING, "" + byDefault));
  }

  /** The same job with that right given or taken. Other jobs than SQL are left as they are. */
  public static Job allow(Job job, boolean isAllowed) {
    if (!job.kind().equals(Job.SQL) || isAllowed == isAllowed(job)) {
      return job;
    }
    Map<String, String> settings = new HashMap<>(job.settings());
    settings.put(SETTING, Boolean.toString(isAllowed));
    return new Job(job.name(), job.kind(), job.text(), settings, job.files(), job.needs());
  }
}
