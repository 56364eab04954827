package carpool.cli.change;

import carpool.cli.host.Deadline;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Adds, moves and removes embedded ZooKeeper servers, one at a time. */
final class ZooKeeperServers {
  private static final long POLL_MILLIS = 1_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final String NO_SUCCESSOR =
      "no node that is up can keep ZooKeeper in its place. Start one";

  /** In the place of a leaver's id, where no server leaves. */
  private static final int NOBODY = -1;

  private final Pool pool;
  private final Progress progress;
  private final Function<String, UserError> unfinished;

  /**
   * @param unfinished makes the calling command's error out of a reason and its remedy
   */
  ZooKeeperServers(Pool pool, Progress progress, Function<String, UserError> unfinished) {
    this.pool = pool;
    this.progress = progress;
    this.unfinished = unfinished;
  }

  /**
   * Moves the node's server, if it has one. The node that replaces it is preferred, unless that
   * would put two servers in one failure domain needlessly.
   */
  void moveFrom(NodeSpec node, Optional<Integer> replacement) throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    // A lone server's successor would have nobody to copy from.
    if (spec.keepers().equals(List.of(node.id())) && !addServer(spec)) {
      throw unfinished.apply(NO_SUCCESSOR);
    }
    spec = pool.specStore().fresh();
    if (spec.keepers().contains(node.id()) && hasTooMany(spec)) {
      remove(spec, node);
    } else if (spec.keepers().contains(node.id())) {
      awaitServers(spec, node.id());
      NodeSpec successor =
          successor(spec, node.id(), replacement).orElseThrow(() -> unfinished.apply(NO_SUCCESSOR));
      move(spec, node, successor);
    }
  }

  /**
   * Adds the servers that the pool lacks, and moves servers out of any rack or host that has
   * several, as far as the nodes that are up allow.
   */
  void spread() throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    while (spec.keepers().size() < spec.wantedKeepers() && canGrow(spec) && addServer(spec)) {
      spec = pool.specStore().fresh();
    }
    while (hasTooMany(spec)) {
      remove(spec, leastNeeded(spec));
      spec = pool.specStore().fresh();
    }
    for (int keeper : spec.keepers()) {
      moveIfCrowded(keeper);
    }
  }

  /**
   * Adding a server needs all the others. A pool that works with one of them down must not wait for
   * it here, since the calling command may be about to replace it.
   */
  private boolean canGrow(PoolSpec spec) {
    return spec.keepers().size() <= 2 || pool.membership().live().containsAll(spec.keepers());
  }

  private static boolean hasTooMany(PoolSpec spec) {
    return spec.canSpareKeeper() && spec.keepers().size() > spec.wantedKeepers();
  }

  /** A server that is down or draining, or else one that shares its rack or host with the most. */
  private NodeSpec leastNeeded(PoolSpec spec) {
    Set<Integer> live = pool.membership().live();
    return spec.keepers().stream()
        .map(spec::node)
        .max(
            Comparator.comparing(
                    (NodeSpec it) -> !live.contains(it.id()) || !spec.takesWork(it.id()))
                .thenComparing(leastCrowded(spec, NOBODY)))
        .orElseThrow();
  }

  private void remove(PoolSpec spec, NodeSpec node) throws InterruptedException {
    awaitServers(spec, node.id());
    awaitServers(pool.specStore().removeKeeper(spec, node.id()), NOBODY);
    progress.print(node.name() + " no longer runs a ZooKeeper server.");
  }

  /** Returns false if no node that is up can run another server. */
  private boolean addServer(PoolSpec spec) throws InterruptedException {
    awaitServers(spec, NOBODY);
    Optional<NodeSpec> node = successor(spec, NOBODY, Optional.empty());
    if (node.isPresent()) {
      awaitServers(pool.specStore().addKeeper(spec, node.get().id()), NOBODY);
      progress.print(node.get().name() + " keeps ZooKeeper too.");
    }
    return node.isPresent();
  }

  private void moveIfCrowded(int keeper) throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    NodeSpec node = spec.node(keeper);
    Optional<NodeSpec> better =
        successor(spec, keeper, Optional.empty())
            .filter(spare -> leastCrowded(spec, keeper).compare(spare, node) < 0);
    if (spec.keepers().contains(keeper) && better.isPresent()) {
      awaitServers(spec, keeper);
      move(spec, node, better.get());
    }
  }

  private Optional<NodeSpec> successor(PoolSpec spec, int leaver, Optional<Integer> replacement) {
    Set<Integer> live = pool.membership().live();
    return spec.spareKeepers(leaver).stream()
        .filter(spare -> live.contains(spare.id()))
        .min(
            leastCrowded(spec, leaver)
                .thenComparing(spare -> !replacement.equals(Optional.of(spare.id()))));
  }

  /** By the servers in a node's failure domain, and then on its host, not counting the leaver's. */
  private static Comparator<NodeSpec> leastCrowded(PoolSpec spec, int leaver) {
    List<NodeSpec> staying =
        spec.keepers().stream().filter(id -> id != leaver).map(spec::node).toList();
    Function<Function<NodeSpec, String>, Comparator<NodeSpec>> byServersIn =
        place ->
            Comparator.comparingLong(
                node -> staying.stream().map(place).filter(place.apply(node)::equals).count());
    return byServersIn
        .apply(spec.failureDomains()::domainOf)
        .thenComparing(byServersIn.apply(NodeSpec::host));
  }

  private void move(PoolSpec spec, NodeSpec from, NodeSpec to) throws InterruptedException {
    awaitServers(pool.specStore().moveKeeper(spec, from.id(), to.id()), from.id());
    progress.print(to.name() + " keeps ZooKeeper in the place of " + from.name() + ".");
  }

  /** Waits until all servers but the leaver's serve. */
  private void awaitServers(PoolSpec spec, int leaver) throws InterruptedException {
    var deadline = Deadline.after(START_TIMEOUT);
    for (int keeper : spec.keepers()) {
      while (keeper != leaver && !ServerCheck.ofKeeper(spec.node(keeper), pool.secret()).serves()) {
        String name = spec.node(keeper).name();
        if (deadline.hasPassed()) {
          throw unfinished.apply("the keeper " + name + " does not serve. Start it");
        }
        progress.update("waiting for the keeper " + name);
        Thread.sleep(POLL_MILLIS);
      }
    }
  }
}
