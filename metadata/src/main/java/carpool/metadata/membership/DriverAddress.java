package carpool.metadata.membership;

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

  public boolean belongsToNode() {
    return node != CREW;
  }

  /** Where a Spark Connect server of the driver at that URL would listen: its site's tenth port. */
  public static InetSocketAddress connectAddress(String url) {
    URI rpc = URI.create(url);
    return new InetSocketAddress(rpc.getHost(), rpc.getPort() + 3);
  }
}
