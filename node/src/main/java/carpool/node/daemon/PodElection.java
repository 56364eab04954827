package carpool.node.daemon;

import carpool.metadata.common.Subscription;
import carpool.metadata.membership.Membership;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Stands in the election that ZooKeeper holds. Any thread may ask for the term. */
final class PodElection implements Election {
  /**
   * When a keeper's machine is lost, its sessions all move to the others at once, and many expire
   * on the way. The larger the pool, the longer a sound leader can take: see
   * journal/real-machines.md.
   */
  private static final Duration GRACE_A_NODE = Duration.ofMillis(20);

  /** Time enough for a larger node to check its connectivity, even on a congested link. */
  private static final Duration DELAY_A_SIZE = Duration.ofSeconds(2);

  private static final Duration DELAY_OF_A_KEEPER = Duration.ofMillis(300);

  /** Keeps every delay below what an unfit node loses in its {@link ConnectivityCheck}. */
  private static final int MAX_SIZES = 3;

  private final Membership membership;
  private final NodeSpec self;
  private final Duration grace;
  private final Membership.Preference preference;
  private final AtomicLong victories = new AtomicLong();
  private volatile AtomicLong term = new AtomicLong(NONE);
  private Subscription election;

  PodElection(
      Membership membership, PoolSpec pool, NodeSpec self, Membership.Preference preference) {
    this.preference = preference;
    this.membership = membership;
    this.self = self;
    grace = GRACE_A_NODE.multipliedBy(pool.nodes().size() - pool.nodesOf(self.pod()).size());
  }

  /**
   * How long a node leaves a vacant seat to better ones: those with more cores, and those with as
   * many and no ZooKeeper server to lose along with the driver.
   */
  static Duration delay(PoolSpec pool, NodeSpec self) {
    long largerSizes =
        pool.nodesOf(self.pod()).stream()
            .mapToInt(NodeSpec::cores)
            .filter(cores -> cores > self.cores())
            .distinct()
            .count();
    Duration delay = DELAY_A_SIZE.multipliedBy(Math.min(largerSizes, MAX_SIZES));
    return pool.keepers().contains(self.id()) ? delay.plus(DELAY_OF_A_KEEPER) : delay;
  }

  @Override
  public void stand() {
    // Each election has a term of its own, so late news of an old one changes nothing.
    AtomicLong current = new AtomicLong(NONE);
    term = current;
    election =
        membership.elect(
            self.pod(),
            self.id(),
            grace,
            preference,
            () -> current.set(victories.incrementAndGet()),
            () -> current.set(NONE));
  }

  @Override
  public long term() {
    return term.get();
  }

  @Override
  public void resign() {
    term = new AtomicLong(NONE);
    election.close();
  }
}
