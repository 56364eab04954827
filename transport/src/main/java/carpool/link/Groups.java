package carpool.link;

import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The multicast addresses that frames go to. The kernel offers a datagram to every socket that has
 * joined its address, and a switch to every port, so a frame goes no wider than it must: to the
 * address of two blocks of a pod, else to the pod's, and else to the pool's.
 *
 * @param everyone the address that all nodes listen to
 * @param placeOf gives null for a node that is not known, which only {@code everyone} reaches
 */
public record Groups(InetSocketAddress everyone, IntFunction<Place> placeOf) {
  /**
   * The addresses of one pod. A wide pod is cut into blocks, with an address for every two of them
   * and one for each alone.
   *
   * @param whole the address that all nodes of the pod listen to
   * @param blocks 1 for a small pod, which has only that address
   * @param blockAddress the addresses of the blocks, numbered from 0 up to {@link #addressCount}
   */
  public record Pod(
      InetSocketAddress whole, int blocks, IntFunction<InetSocketAddress> blockAddress) {
    public static Pod small(InetSocketAddress whole) {
      return new Pod(whole, 1, number -> whole);
    }

    public static int addressCount(int blocks) {
      return blocks * (blocks + 1) / 2;
    }

    /** It does not depend on the number of blocks, so a pod that grows keeps its addresses. */
    InetSocketAddress ofBlocks(int one, int other) {
      return blockAddress.apply(addressCount(Math.max(one, other)) + Math.min(one, other));
    }
  }

  /** A node's pod, and its block in that pod. */
  public record Place(Pod pod, int block) {}

  public static Groups single(InetSocketAddress group) {
    Place place = new Place(Pod.small(group), 0);
    return new Groups(group, node -> place);
  }

  public int blockOf(int node) {
    Place place = placeOf.apply(node);
    return place == null ? 0 : place.block;
  }

  public Set<InetSocketAddress> joinedBy(int node) {
    Set<InetSocketAddress> joined = new LinkedHashSet<>(List.of(everyone));
    Place place = placeOf.apply(node);
    if (place != null) {
      joined.add(place.pod.whole);
      for (int other = 0; other < place.pod.blocks; other++) {
        joined.add(place.pod.ofBlocks(place.block, other));
      }
    }
    return joined;
  }

  /** The narrowest address that all of the receivers listen to. */
  public InetSocketAddress reaching(List<Integer> receivers) {
    Place first = placeOf.apply(receivers.get(0));
    if (first == null) {
      return everyone;
    }
    int secondBlock = first.block;
    boolean hasThirdBlock = false;
    for (int node : receivers) {
      Place place = placeOf.apply(node);
      if (place == null || !place.pod.whole.equals(first.pod.whole)) {
        return everyone;
      }
      if (place.block != first.block) {
        hasThirdBlock |= secondBlock != first.block && secondBlock != place.block;
        secondBlock = place.block;
      }
    }
    return hasThirdBlock ? first.pod.whole : first.pod.ofBlocks(first.block, secondBlock);
  }

  /** An address that reaches the receivers whichever blocks they believe to be theirs. */
  InetSocketAddress reachingWithoutBlocks(List<Integer> receivers) {
    return reaching(receivers).equals(everyone)
        ? everyone
        : placeOf.apply(receivers.get(0)).pod.whole;
  }
}
