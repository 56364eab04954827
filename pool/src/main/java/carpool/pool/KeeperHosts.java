package carpool.pool;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;

/**
 * Offers ZooKeeper's client the keepers in turn, each under the name in the pool's certificate.
 * Netty 4.2 checks that name whatever ZooKeeper is told. It also spares a reverse DNS lookup.
 */
final class KeeperHosts implements HostProvider {
  private static final String CERTIFIED_NAME = "carpool";

  private final List<InetSocketAddress> keepers;
  private int next;

  KeeperHosts(String connectString) {
    keepers = new ArrayList<>(new ConnectStringParser(connectString).getServerAddresses());
    Collections.shuffle(keepers);
  }

  @Override
  public int size() {
    return keepers.size();
  }

  /** Does not pause after a round: the client already waits up to a second between any two. */
  @Override
  public synchronized InetSocketAddress next(long spinDelayMillis) {
    InetSocketAddress keeper = keepers.get(next);
    next = (next + 1) % keepers.size();
    try {
      byte[] address = InetAddress.getByName(keeper.getHostString()).getAddress();
      return new InetSocketAddress(
          InetAddress.getByAddress(CERTIFIED_NAME, address), keeper.getPort());
    } catch (UnknownHostException e) {
      return keeper;
    }
  }

  @Override
  public void onConnected() {}

  /** The keepers never change. */
  @Override
  public boolean updateServerList(
      Collection<InetSocketAddress> servers, InetSocketAddress current) {
    return false;
  }
}
