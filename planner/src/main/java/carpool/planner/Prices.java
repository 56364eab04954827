package carpool.planner;

import carpool.coding.Family;

/**
 * Puts the link, the cores and the disks on one scale, so that one can be spent to save another. A
 * driver decides by these rules, and the planner foresees its decisions by them.
 *
 * @param diskBytesPerSecond of the whole pod. It is infinite if the pool file gives no speed.
 */
public record Prices(double linkBytesPerSecond, int cores, double diskBytesPerSecond) {
  /** A trial of a stage takes about this long. */
  private static final double TRIAL_SECONDS = 0.25;

  /** Below this, a second round of calls and tasks costs more than it saves. */
  private static final long MIN_TWIN_SAVING_BYTES = 2L << 20;

  /** What coding costs besides the maps, which no trial sees. See journal/choosing-r.md. */
  private static final double CODED_BYTES_PER_CPU_SECOND = 8e6;

  /** What mapping a stage once reads of its tables, writes, and takes. */
  public record Mapping(double scannedBytes, double bytes, double cpuSeconds) {}

  public Prices(double linkBytesPerSecond, int cores) {
    this(linkBytesPerSecond, cores, Double.POSITIVE_INFINITY);
  }

  /** For how long this much would occupy the pod. Either may be negative, for a saving. */
  public double seconds(double linkBytes, double cpuSeconds) {
    return linkBytes / linkBytesPerSecond + cpuSeconds / cores;
  }

  /** Whether the link would carry a stage's whole input before its r could be chosen. */
  public boolean isTooSmallToCode(double tableBytes) {
    return seconds(tableBytes, 0) < TRIAL_SECONDS;
  }

  /** For how long a stage would occupy the pod at this r, if its table has this code. */
  public double stageSeconds(Family code, int r, double linkBytes, Mapping once) {
    double codingSeconds = r > 1 ? once.bytes / CODED_BYTES_PER_CPU_SECOND : 0;
    return seconds(linkBytes, once.cpuSeconds * r + codingSeconds)
        + diskBytes(code, r, once) / diskBytesPerSecond;
  }

  /**
   * Each mapper scans its chunk, writes its output, and reads that to send or to cancel it. Each
   * receiver writes its inbox, reads it, and writes runs.
   */
  public static double diskBytes(Family code, int r, Mapping once) {
    int receivers = code == Family.MIRRORED && r != 2 ? 2 : 1;
    return r * (once.scannedBytes + 2 * once.bytes) + receivers * 3 * once.bytes;
  }

  /** Whether writing an output twice beats copying it, if that keeps so much off the link. */
  public boolean twinsPay(double savedBytes, double cpuSeconds) {
    return savedBytes > MIN_TWIN_SAVING_BYTES && seconds(-savedBytes, cpuSeconds) < 0;
  }
}
