package carpool.metadata.client;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;

/**
 * Offers ZooKeeper's client the keepers in turn, each under the name in the pool's certificate.
 * Netty 4.2 checks that name whatever ZooKeeper is told. It also spares a reverse DNS lookup.
 */
final class ZooKeeperHosts implements HostProvider {
  private static final String CERTIFIED_NAME = "carpool";

  private final Supplier<String> connectString;

  /** Or all of a lost keeper's clients would move to the same one. */
  private final int direction = new Random().nextBoolean() ? 1 : -1;

  private int turn = new Random().nextInt(Short.MAX_VALUE);

  ZooKeeperHosts(Supplier<String> connectString) {
    this.connectString = connectString;
  }

  @Override
  public int size() {
    return keepers().size();
  }

  /** Does not pause after a round: the client already waits up to a second between any two. */
  @Override
  public synchronized InetSocketAddress next(long spinDelayMillis) {
    List<InetSocketAddress> keepers = keepers();
    InetSocketAddress keeper = keepers.get(Math.floorMod(direction * turn++, keepers.size()));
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

  /** Each turn looks the keepers up afresh. */
  @Override
  public boolean updateServerList(
      Collection<InetSocketAddress> servers, InetSocketAddress current) {
    return false;
  }

  private List<InetSocketAddress> keepers() {
    return new ConnectStringParser(connectString.get()).getServerAddresses();
  }
}
