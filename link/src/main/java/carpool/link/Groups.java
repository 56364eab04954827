package carpool.link;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The multicast addresses that frames go to. The kernel offers a datagram to every socket that has
 * joined its address, and a switch to every port, so a frame goes no wider than it must.
 *
 * @param everyone the address that all nodes listen to
 * @param ofNode the address that a node shares with its pod
 */
public record Groups(InetSocketAddress everyone, IntFunction<InetSocketAddress> ofNode) {
  public static Groups single(InetSocketAddress group) {
    return new Groups(group, node -> group);
  }

  List<InetSocketAddress> joinedBy(int node) {
    return Stream.of(everyone, ofNode.apply(node)).distinct().toList();
  }

  InetSocketAddress reaching(List<Integer> receivers) {
    InetSocketAddress first = ofNode.apply(receivers.get(0));
    return receivers.stream().allMatch(node -> ofNode.apply(node).equals(first)) ? first : everyone;
  }
}
