package carpool.planner;

/**
 * How tables are loaded and jobs are run.
 *
 * @param copies {@code load --coding}: in each pod that stores a table
 * @param coding {@code run --coding}, or {@link #AUTO}
 */
public record Setting(int copies, int coding) {
  public static final int AUTO = 0;

  /** A table survives the loss of a node even when its jobs run uncoded. */
  public static final int LEAST_COPIES = 2;

  public static final int MOST_COPIES = 4;
}
