package carpool.node;

import carpool.link.Digest;
import carpool.pool.NodeSpec;
import carpool.pool.PoolSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Where a further copy of a blob should go, when its planned holder cannot have it. */
final class Placement {
  private final PoolSpec pool;
  private final long hosts;

  /** How many pods a blob's copies must be in. */
  private final long leastPods;

  Placement(PoolSpec pool) {
    this(pool, count(pool, NodeSpec::host), 1);
  }

  private Placement(PoolSpec pool, long hosts, long leastPods) {
    this.pool = pool;
    this.hosts = hosts;
    this.leastPods = leastPods;
  }

  /** For a file that came with a job. Nothing can make it again, so it must outlive a pod too. */
  Placement acrossPods() {
    return new Placement(pool, hosts, Math.min(2, count(pool, NodeSpec::pod)));
  }

  /** Whether copies on these nodes outlive any one node or host, as far as the pool allows. */
  boolean isSafe(Collection<Integer> holders) {
    return holders.size() >= Math.min(2, pool.nodes().size())
        && spanHosts(holders)
        && spanPods(holders);
  }

  /**
   * The candidates that could join {@code holders}, best first: on a new host and in a new pod if
   * the blob needs them, then preferred, then in the same pod, then at random in proportion to
   * their disks. The draw is seeded by the digest, so a repair that is repeated picks the same
   * node.
   */
  List<Integer> rank(
      Digest digest,
      List<Integer> holders,
      Collection<Integer> candidates,
      List<Integer> preferred) {
    boolean needsHost = !spanHosts(holders);
    boolean needsPod = !spanPods(holders);
    return candidates.stream()
        .filter(node -> !holders.contains(node) && pool.takesWork(node))
        .sorted(
            Comparator.<Integer, Boolean>comparing(node -> needsHost && sharesHost(node, holders))
                .thenComparing(node -> needsPod && sharesPod(node, holders))
                .thenComparing(node -> !preferred.contains(node))
                .thenComparing(node -> !sharesPod(node, holders))
                .thenComparingDouble(node -> draw(digest, node)))
        .toList();
  }

  /** Weighted rendezvous hashing: the least of these is a node's with the odds of its weight. */
  private double draw(Digest digest, int node) {
    long hash = Digest.hasher().putDigest(digest).putLong(node).finish().low();
    return -Math.log(((hash >>> 11) + 1) * 0x1p-53) / pool.node(node).diskBytes();
  }

  private static long count(PoolSpec pool, Function<NodeSpec, ?> domain) {
    return pool.nodes().stream()
        .filter(node -> pool.takesWork(node.id()))
        .map(domain)
        .distinct()
        .count();
  }

  private boolean spanHosts(Collection<Integer> holders) {
    return holders.stream().map(this::host).distinct().count() >= Math.min(2, hosts);
  }

  private boolean spanPods(Collection<Integer> holders) {
    return holders.stream().map(this::pod).distinct().count() >= leastPods;
  }

  private boolean sharesPod(int node, List<Integer> holders) {
    return holders.stream().anyMatch(holder -> pod(holder) == pod(node));
  }

  private boolean sharesHost(int node, List<Integer> holders) {
    return holders.stream().anyMatch(holder -> host(holder).equals(host(node)));
  }

  private String host(int node) {
    return pool.node(node).host();
  }

  private int pod(int node) {
    return pool.node(node).pod();
  }
}
