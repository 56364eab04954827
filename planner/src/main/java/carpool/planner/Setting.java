package carpool.planner;

import carpool.coding.Family;

/**
 * How tables are loaded and jobs are run.
 *
 * @param copies {@code load --coding}: in each pod that stores a table
 * @param code {@code load --code}, or null for the one that {@code load} chooses by itself
 * @param coding {@code run --coding}, or {@link #AUTO}
 * @param chunkBytes {@code load --chunk-size} for every table, or null to leave it to the plan
 */
public record Setting(int copies, Family code, int coding, Long chunkBytes) {
  public static final int AUTO = 0;

  /** A table survives the loss of a node even when its jobs run uncoded. */
  public static final int MIN_COPIES = 2;

  public static final int MAX_COPIES = 4;

  public Setting(int copies, Family code, int coding) {
    this(copies, code, coding, null);
  }

  public Setting(int copies, int coding) {
    this(copies, null, coding);
  }

  public Setting withChunkBytes(Long bytes) {
    return new Setting(copies, code, coding, bytes);
  }

  /**
   * What giving both {@code load} and {@code run} this {@code --coding} does. A mirrored table has
   * four copies, whatever r its jobs run at.
   */
  public static Setting forced(Family code, int coding) {
    boolean hasMost = coding == AUTO || code == Family.MIRRORED;
    return new Setting(hasMost ? MAX_COPIES : Math.max(MIN_COPIES, coding), code, coding);
  }
}
