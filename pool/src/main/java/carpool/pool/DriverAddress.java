package carpool.pool;

/**
 * Where a pod's executors find their driver.
 *
 * @param epoch of the attempt that published it
 * @param node whose child it is, or {@link #CREW}
 * @param ready whether the driver takes jobs yet
 */
public record DriverAddress(long epoch, int node, String url, boolean ready) {
  public static final int CREW = -1;

  public boolean belongsToNode() {
    return node != CREW;
  }
}
