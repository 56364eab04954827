package carpool.planner;

/**
 * How fast a node's disks and network card are. A speed that is not known is infinite, so that it
 * never limits a plan.
 *
 * @param diskBytesPerSecond of all its disks together, reading or writing in long runs
 * @param diskSeeksPerSecond of all its disks together
 * @param cardBytesPerSecond in each direction
 */
public record Speeds(
    double diskBytesPerSecond, double diskSeeksPerSecond, double cardBytesPerSecond) {
  public static final Speeds UNLIMITED =
      new Speeds(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** A disk transfers nothing while it seeks, so the two times add up. */
  double diskSeconds(double bytes, double seeks) {
    return bytes / diskBytesPerSecond + seeks / diskSeeksPerSecond;
  }
}
