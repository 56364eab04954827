package carpool.coding;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Divides a pool into pods with the same mix of nodes. */
public final class Pods {
  /** A pod keeps two copies of everything. */
  public static final int MIN_NODES = 2;

  /** The size at which r=4 has few batches and large units, and gains most. */
  private static final int USUAL_NODES = 15;

  private Pods() {}

  /** How many pods suit so many nodes when nothing is known of their tables and jobs. */
  public static int usualCount(int nodes) {
    return Math.max(1, nodes / USUAL_NODES);
  }

  /**
   * The pod of each node, in the order of {@code nodes}, counted from 0. Any two pods differ by at
   * most one in their nodes of each capacity, and by at most one in all.
   *
   * @param hostOf a node's failure domain, by its id
   * @param keepHostsTogether whether a pod should have as few hosts as its mix allows. Otherwise it
   *     is spread over them, so that the loss of one costs each pod little.
   */
  public static int[] divide(
      List<Member> nodes, Function<Integer, String> hostOf, int pods, boolean keepHostsTogether) {
    if (pods < 1 || pods > nodes.size()) {
      throw new IllegalArgumentException(nodes.size() + " nodes cannot form " + pods + " pods");
    }
    Map<Double, int[]> seatsByCapacity = seats(nodes, pods);
    Map<String, int[]> seatedByHost = new HashMap<>();
    int[] podOf = new int[nodes.size()];
    Comparator<Integer> byHost = comparing(index -> hostOf.apply(nodes.get(index).node()));
    for (int index : IntStream.range(0, nodes.size()).boxed().sorted(byHost).toList()) {
      Member node = nodes.get(index);
      int[] seats = seatsByCapacity.get(node.capacity());
      int[] neighbours =
          seatedByHost.computeIfAbsent(hostOf.apply(node.node()), h -> new int[pods]);
      Comparator<Integer> preference =
          keepHostsTogether
              ? comparing(pod -> -neighbours[pod])
              : comparing((Integer pod) -> neighbours[pod]).thenComparing(pod -> -seats[pod]);
      int pod =
          IntStream.range(0, pods).filter(p -> seats[p] > 0).boxed().min(preference).orElseThrow();
      seats[pod]--;
      neighbours[pod]++;
      podOf[index] = pod;
    }
    return podOf;
  }

  /** How many nodes of each capacity each pod takes: they are dealt in turn, largest first. */
  private static Map<Double, int[]> seats(List<Member> nodes, int pods) {
    Map<Double, int[]> seats = new HashMap<>();
    int dealt = 0;
    for (Member node : nodes.stream().sorted(comparingDouble(m -> -m.capacity())).toList()) {
      seats.computeIfAbsent(node.capacity(), capacity -> new int[pods])[dealt++ % pods]++;
    }
    return seats;
  }
}
