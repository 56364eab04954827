package carpool.node.store;

import carpool.link.Digest;
import carpool.metadata.spec.FailureDomains;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Where a further copy of a blob should go, when its planned holder cannot have it. */
public final class Placement {
  private final PoolSpec pool;
  private final FailureDomains domains;
  private final long domainCount;
  private final long hostCount;

  /** How many pods a blob's copies must be in. */
  private final long leastPods;

  public Placement(PoolSpec pool) {
    this(pool, pool.failureDomainCount(), 1);
  }

  private Placement(PoolSpec pool, long domainCount, long leastPods) {
    this.pool = pool;
    this.domains = pool.failureDomains();
    this.domainCount = domainCount;
    this.hostCount = count(pool, NodeSpec::host);
    this.leastPods = leastPods;
  }

  /** For a file that came with a job. Nothing can make it again, so it must outlive a pod too. */
  public Placement acrossPods() {
    return new Placement(pool, domainCount, Math.min(2, count(pool, NodeSpec::pod)));
  }

  /** Whether copies on these nodes outlive any one failure domain, as far as the pool allows. */
  public boolean isSafe(Collection<Integer> holders) {
    return holders.size() >= Math.min(2, pool.nodes().size())
        && spanDomains(holders)
        && spanPods(holders);
  }

  /**
   * Whether a blob would lose a protection by changing its holders so. Copies that share a rack
   * while they wait for another must at least stay on two hosts.
   */
  public boolean isLessSafe(Collection<Integer> before, Collection<Integer> after) {
    return isSafe(before) && !isSafe(after) || spanHosts(before) && !spanHosts(after);
  }

  /**
   * The candidates that could join {@code holders}, best first: in a new failure domain and a new
   * pod if the blob needs them, then preferred, then in the same pod, then at random in proportion
   * to their disks. The draw is seeded by the digest, so a repair that is repeated picks the same
   * node.
   */
  public List<Integer> rank(
      Digest digest,
      List<Integer> holders,
      Collection<Integer> candidates,
      List<Integer> preferred) {
    boolean needsDomain = !spanDomains(holders);
    // While every other rack is down, another host is still better than the same one.
    boolean needsHost = holders.stream().map(this::host).distinct().count() < 2;
    boolean needsPod = !spanPods(holders);
    return candidates.stream()
        .filter(node -> !holders.contains(node) && pool.takesWork(node))
        .sorted(
            Comparator.<Integer, Boolean>comparing(
                    node -> needsDomain && sharesDomain(node, holders))
                .thenComparing(node -> needsPod && sharesPod(node, holders))
                .thenComparing(node -> needsHost && sharesHost(node, holders))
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
    return pool.eligibleHolders().stream().map(domain).distinct().count();
  }

  private boolean spanDomains(Collection<Integer> holders) {
    return holders.stream().map(this::domain).distinct().count() >= Math.min(2, domainCount);
  }

  private boolean spanHosts(Collection<Integer> holders) {
    return holders.stream().map(this::host).distinct().count() >= Math.min(2, hostCount);
  }

  private boolean spanPods(Collection<Integer> holders) {
    return holders.stream().map(this::pod).distinct().count() >= leastPods;
  }

  private boolean sharesPod(int node, List<Integer> holders) {
    return holders.stream().anyMatch(holder -> pod(holder) == pod(node));
  }

  private boolean sharesDomain(int node, List<Integer> holders) {
    return holders.stream().anyMatch(holder -> domain(holder).equals(domain(node)));
  }

  private String domain(int node) {
    return domains.domainOf(pool.node(node));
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
