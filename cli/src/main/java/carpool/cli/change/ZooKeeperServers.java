package carpool.cli.change;

import carpool.cli.host.Deadline;
import carpool.cli.text.Progress;
import carpool.pool.FailureDomains;
import carpool.pool.NodeSpec;
import carpool.pool.Pool;
import carpool.pool.PoolSpec;
import carpool.pool.ServerCheck;
import carpool.pool.UserError;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Moves the embedded ZooKeeper servers from node to node, one at a time. */
final class ZooKeeperServers {
  private static final long POLL_MILLIS = 1_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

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
    PoolSpec spec = pool.lineup().fresh();
    if (spec.keepers().contains(node.id())) {
      awaitServers(spec, node);
      NodeSpec successor =
          successor(spec, node, replacement)
              .orElseThrow(
                  () ->
                      unfinished.apply(
                          "no node that is up can keep ZooKeeper in its place. Start one"));
      move(spec, node, successor);
    }
  }

  /** Moves servers out of any rack that has several, while nodes of emptier racks are up. */
  void spreadOverRacks() throws InterruptedException {
    for (int keeper : pool.lineup().fresh().keepers()) {
      PoolSpec spec = pool.lineup().fresh();
      NodeSpec node = spec.node(keeper);
      Optional<NodeSpec> better =
          successor(spec, node, Optional.empty())
              .filter(spare -> serversBeside(spec, spare, node) < serversBeside(spec, node, node));
      if (spec.failureDomains() == FailureDomains.RACKS
          && spec.keepers().contains(keeper)
          && better.isPresent()) {
        awaitServers(spec, node);
        move(spec, node, better.get());
      }
    }
  }

  private Optional<NodeSpec> successor(
      PoolSpec spec, NodeSpec leaver, Optional<Integer> replacement) {
    Set<Integer> live = pool.membership().live();
    return spec.spareKeepers(leaver.id()).stream()
        .filter(spare -> live.contains(spare.id()))
        .min(
            Comparator.comparingLong((NodeSpec spare) -> serversBeside(spec, spare, leaver))
                .thenComparing(spare -> !replacement.equals(Optional.of(spare.id()))));
  }

  /** How many servers, not counting the leaver's, are in the node's failure domain. */
  private static long serversBeside(PoolSpec spec, NodeSpec node, NodeSpec leaver) {
    String domain = spec.failureDomain(node.id());
    return spec.keepers().stream()
        .filter(keeper -> keeper != leaver.id() && spec.failureDomain(keeper).equals(domain))
        .count();
  }

  private void move(PoolSpec spec, NodeSpec from, NodeSpec to) throws InterruptedException {
    awaitServers(pool.lineup().moveKeeper(spec, from.id(), to.id()), from);
    progress.print(to.name() + " keeps ZooKeeper in the place of " + from.name() + ".");
  }

  /** Waits until all servers but the leaver's serve. */
  private void awaitServers(PoolSpec spec, NodeSpec leaver) throws InterruptedException {
    var deadline = Deadline.after(START_TIMEOUT);
    for (int keeper : spec.keepers()) {
      while (keeper != leaver.id()
          && !ServerCheck.ofKeeper(spec.node(keeper), pool.secret()).serves()) {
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
