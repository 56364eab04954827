package carpool.metadata.spec;

import carpool.coding.Pair;
import carpool.link.Groups;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Derives all of a pool's multicast addresses from its spec, so that every process finds the same.
 * They follow the pool's own address, within its /16: first one for each pod, and then those of the
 * wide pods' blocks.
 *
 * <p>A coded frame is for two pairs. If a pod's pairs are cut into B blocks, with an address for
 * every two blocks, a network card hears about 2/B of the frames. More blocks cost each node a
 * socket for each, and a switch an entry for each address.
 */
final class MulticastAddresses {
  /** A pod with fewer pairs than this has one address. */
  private static final int MIN_PAIRS = 32;

  private static final int PAIRS_PER_BLOCK = 3;

  /** That is 3,240 addresses. A Linux bridge, like many switches, has room for 4,096. */
  private static final int MAX_BLOCKS = 80;

  private static final int POD_ADDRESSES = 1024;
  private static final int BLOCK_ADDRESSES = (1 << 16) - POD_ADDRESSES;

  private MulticastAddresses() {}

  static InetSocketAddress ofPod(PoolSpec spec, int pod) {
    return after(spec.multicastGroup(), 1 + pod);
  }

  static Groups of(PoolSpec spec) {
    Groups.Place[] places = new Groups.Place[spec.nodes().get(spec.nodes().size() - 1).id() + 1];
    for (int pod : spec.pods()) {
      List<NodeSpec> nodes = spec.nodesOf(pod);
      List<Pair> pairs = nodes.size() < 2 * MIN_PAIRS ? List.of() : spec.pairsOf(pod);
      Groups.Pod addresses = addressesOf(spec, pod, pairs.size());
      Map<Integer, Integer> blocks = deal(pairs, addresses.blocks());
      // A node that drains still serves its former partner's chunks, so it stays in that block.
      for (List<Integer> stored : spec.pairs()) {
        blocks.computeIfAbsent(stored.get(0), node -> blocks.get(stored.get(1)));
        blocks.computeIfAbsent(stored.get(1), node -> blocks.get(stored.get(0)));
      }
      for (NodeSpec node : nodes) {
        places[node.id()] = new Groups.Place(addresses, blocks.getOrDefault(node.id(), 0));
      }
    }
    return new Groups(spec.multicastGroup(), id -> id < places.length ? places[id] : null);
  }

  private static Groups.Pod addressesOf(PoolSpec spec, int pod, int pairs) {
    if (pairs < MIN_PAIRS) {
      return Groups.Pod.small(ofPod(spec, pod));
    }
    int blocks = Math.min(MAX_BLOCKS, (pairs + PAIRS_PER_BLOCK - 1) / PAIRS_PER_BLOCK);
    // Beyond 19 wide pods the ranges wrap. A card then also hears some frames of another pod.
    int first = pod * Groups.Pod.addressCount(MAX_BLOCKS);
    InetSocketAddress pool = spec.multicastGroup();
    List<InetSocketAddress> addresses =
        IntStream.range(first, first + Groups.Pod.addressCount(blocks))
            .mapToObj(number -> after(pool, POD_ADDRESSES + number % BLOCK_ADDRESSES))
            .toList();
    return new Groups.Pod(ofPod(spec, pod), blocks, addresses::get);
  }

  /**
   * Gives each node's block. A large pair receives more bytes, so the pairs are dealt largest
   * first, back and forth across the blocks. Replacing a node with a like one moves no other node.
   */
  private static Map<Integer, Integer> deal(List<Pair> pairs, int blocks) {
    List<Pair> largestFirst =
        pairs.stream().sorted(Comparator.comparingDouble(Pair::capacity).reversed()).toList();
    Map<Integer, Integer> blockOf = new HashMap<>();
    for (int i = 0; i < largestFirst.size(); i++) {
      int block = i / blocks % 2 == 0 ? i % blocks : blocks - 1 - i % blocks;
      largestFirst.get(i).nodes().forEach(node -> blockOf.put(node, block));
    }
    return blockOf;
  }

  private static InetSocketAddress after(InetSocketAddress base, int offset) {
    ByteBuffer address = ByteBuffer.wrap(base.getAddress().getAddress());
    address.putShort(2, (short) (address.getShort(2) + offset));
    try {
      return new InetSocketAddress(InetAddress.getByAddress(address.array()), base.getPort());
    } catch (UnknownHostException e) {
      throw new IllegalStateException("the address has kept its length", e);
    }
  }
}
