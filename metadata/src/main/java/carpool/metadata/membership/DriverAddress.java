package carpool.metadata.membership;

import carpool.metadata.spec.SparkSite;
import java.net.InetSocketAddress;
import java.net.URI;

/**
 * Where a pod's executors find their driver.
 *
 * @param epoch of the attempt that published it
 * @param node whose child it is, or {@link #CREW}
 * @param ready whether the driver takes jobs yet
 */
public record DriverAddress(long epoch, int node, String url, boolean ready) {
  public static final int CREW = -1;

  private static final int CONNECT_PORT_OFFSET = 3;

  public boolean belongsToNode() {
    return node != CREW;
  }

  DriverAddress notReady() {
    return new DriverAddress(epoch, node, url, false);
  }

  /** Where a Spark Connect server on that site would listen: its tenth port. */
  public static InetSocketAddress connectAddress(SparkSite site) {
    return new InetSocketAddress(site.address(), site.driverPort() + CONNECT_PORT_OFFSET);
  }

  /** The same for the site of the driver at that URL. */
  public static InetSocketAddress connectAddress(String url) {
    URI rpc = URI.create(url);
    return new InetSocketAddress(rpc.getHost(), rpc.getPort() + CONNECT_PORT_OFFSET);
  }
}
