package carpool.planner;

/**
 * Puts the link and the cores on one scale, so that one can be spent to save the other. A driver
 * decides by these rules, and the planner foresees its decisions by them.
 */
public record Prices(double linkBytesPerSecond, int cores) {
  /** A trial of a stage takes about this long. */
  private static final double TRIAL_SECONDS = 0.25;

  /** Below this, a second round of calls and tasks costs more than it saves. */
  private static final long MIN_TWIN_SAVING_BYTES = 2L << 20;

  /** What coding costs besides the maps, which no trial sees. See journal/choosing-r.md. */
  private static final double CODED_BYTES_PER_CPU_SECOND = 8e6;

  /** For how long this much would occupy the pod. Either may be negative, for a saving. */
  public double seconds(double linkBytes, double cpuSeconds) {
    return linkBytes / linkBytesPerSecond + cpuSeconds / cores;
  }

  /** Whether the link would carry a stage's whole input before its r could be chosen. */
  public boolean isTooSmallToCode(double tableBytes) {
    return seconds(tableBytes, 0) < TRIAL_SECONDS;
  }

  /**
   * For how long a stage would occupy the pod at this r.
   *
   * @param bytes all that it shuffles
   * @param cpuSeconds of mapping it once
   */
  public double stageSeconds(int r, double linkBytes, double bytes, double cpuSeconds) {
    return seconds(linkBytes, cpuSeconds * r + (r > 1 ? bytes / CODED_BYTES_PER_CPU_SECOND : 0));
  }

  /** Whether writing an output twice beats copying it, if that keeps so much off the link. */
  public boolean twinsPay(double savedBytes, double cpuSeconds) {
    return savedBytes > MIN_TWIN_SAVING_BYTES && seconds(-savedBytes, cpuSeconds) < 0;
  }
}
