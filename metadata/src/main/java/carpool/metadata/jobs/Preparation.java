package carpool.metadata.jobs;

import carpool.metadata.common.UserError;
import java.util.Optional;

/**
 * The job that {@code carpool prepare} submits for an SQL job. It has a name of its own, so that
 * the SQL job's record and output are left alone.
 */
public final class Preparation {
  private static final String SUFFIX = "@prepare";

  private Preparation() {}

  /** The reason completes "it is not prepared, because". */
  public static Optional<String> whyNot(Job job) {
    if (!job.kind().equals(Job.SQL)) {
      return Optional.of("it is not a query on the pool's tables");
    }
    return job.needs().isEmpty() ? Optional.empty() : Optional.of("it waits for other jobs");
  }

  public static Job of(Job job) {
    return new Job(job.name() + SUFFIX, Job.PREPARE, job.text(), job.settings(), job.files());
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
    return isOne(job) ? name.substring(0, name.length() - SUFFIX.length()) : name;
  }
}
