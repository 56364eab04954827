package carpool.pool;

/**
 * Where a pod's executors find their driver.
 *
 * @param epoch of the attempt that published it
 * @param ready whether the driver takes jobs yet
 */
public record DriverAddress(long epoch, int node, String url, boolean ready) {}
