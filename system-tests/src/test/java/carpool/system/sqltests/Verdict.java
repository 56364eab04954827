package carpool.system.sqltests;

/**
 * How one job's answer on the pool compares with stock Spark's.
 *
 * @param reason one of a few fixed phrases, by which a summary counts
 * @param detail what someone needs who looks into this job
 */
public record Verdict(String job, Kind kind, String reason, String detail) {
  public enum Kind {
    SAME,
    BOTH_FAIL,
    /** Stock Spark has no one answer, so only the columns were compared. */
    UNDETERMINED,
    /** Carpool said that it does not run such a job, and why. */
    REFUSED,
    /** The statement was not made into a job. */
    SKIPPED,
    DIFFERENT,
    FAILED
  }

  public boolean showsABug() {
    return kind == Kind.DIFFERENT || kind == Kind.FAILED;
  }
}
