package carpool.metadata.jobs;

import carpool.metadata.common.UserError;
import java.util.Optional;

/**
 * The job that {@code carpool prepare} submits for an SQL job. It has a name of its own, so that
 * the SQL job's record and output are left alone. A load submits such jobs too, to build indexes.
 */
public final class Preparation {
  private static final String SUFFIX = "@prepare";
  private static final String FOR_A_LOAD = "@load";
  private static final String OF_A_TABLE = "@index";
  private static final int MAX_TABLE_CHARS = 120;

  private Preparation() {}

  /** The reason completes "it is not prepared, because". */
  public static Optional<String> whyNot(Job job) {
    if (!job.kind().equals(Job.SQL)) {
      return Optional.of("it is not a query on the pool's tables");
    }
    return job.needs().isEmpty() ? Optional.empty() : Optional.of("it waits for other jobs");
  }

  public static Job of(Job job) {
    return of(job, SUFFIX);
  }

  /** For {@code load --for}. Each large table that such jobs shuffle gets one index at least. */
  public static Job forALoad(Job job) {
    return of(job, FOR_A_LOAD);
  }

  private static Job of(Job job, String suffix) {
    return new Job(job.name() + suffix, Job.PREPARE, job.text(), job.settings(), job.files());
  }

  /** It builds the indexes that users have asked for, of the one table that its query reads. */
  public static Job ofIndexes(String table) {
    String name = table.substring(0, Math.min(table.length(), MAX_TABLE_CHARS)) + OF_A_TABLE;
    return new Job(name, Job.PREPARE, "SELECT * FROM `%s`".formatted(table.replace(".", "`.`")));
  }

  public static boolean isForALoad(Job job) {
    return isOne(job) && job.name().endsWith(FOR_A_LOAD);
  }

  public static boolean isOfIndexes(Job job) {
    return isOne(job) && job.name().endsWith(OF_A_TABLE);
  }

  public static boolean isOne(Job job) {
    return job.kind().equals(Job.PREPARE);
  }

  /** For whoever wants the job's output. */
  public static void requireNone(Job job) {
    if (isOne(job)) {
      throw new UserError(job.name() + " has no output, because it only prepares shuffles.");
    }
  }

  /** The name of the job that a preparation is for. Any other job gives its own. */
  public static String nameServed(Job job) {
    String name = job.name();
    return isOne(job) && !isOfIndexes(job) ? name.substring(0, name.lastIndexOf('@')) : name;
  }
}
