package carpool.shuffle.retention;

import carpool.link.Digest;
import java.time.Duration;

/**
 * The limits that a node sets to its kept runs, besides the room on its disk. No answer depends on
 * them, because a run that is gone is made again. See journal/kept-runs.md.
 */
public final class RunRetention {
  /** A run goes when no task has read it for this long. A weekly job still finds its own. */
  public static final Duration MAX_IDLE = Duration.ofDays(8);

  /** A daemon has a record of about 400 bytes for each file. */
  public static final int MAX_FILES = 100_000;

  private RunRetention() {}

  /**
   * Puts a table's tag in the first 32 bits of a family's id, so that its runs go with the table.
   */
  public static Digest withTable(Digest family, int tag) {
    return new Digest((long) tag << 32 | family.high() >>> 32, family.low());
  }

  public static int tableOf(Digest family) {
    return (int) (family.high() >>> 32);
  }
}
