package carpool.coding;

/**
 * A stage that is mapped twice on mirrored pairs runs on one partner of each pair: all the first
 * ones, side 0, or all the second ones, side 1. This keeps count of the work that each side has
 * under way, so that the next stage can go to the other. See journal/balanced-partners.md.
 */
public final class PartnerSides {
  private final long[] bytes = new long[2];

  /** The side with less work, or {@code inATie}. */
  public int lighter(int inATie) {
    return bytes[inATie] <= bytes[1 - inATie] ? inATie : 1 - inATie;
  }

  /** Counts a stage's work, until the result is run. */
  public Runnable add(int side, long stageBytes) {
    bytes[side] += stageBytes;
    return () -> bytes[side] -= stageBytes;
  }
}
