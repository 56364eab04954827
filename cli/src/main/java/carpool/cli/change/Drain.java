package carpool.cli.change;

import carpool.cli.text.Progress;
import carpool.metadata.BlobReference;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.repair.Mover;
import carpool.node.repair.Rebalancer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Takes a node out of a running pool. Every step looks at the pool as it is and does what is still
 * missing, so after any failure the command is simply run again.
 */
final class Drain {
  private static final int MAX_PASSES = 5;
  private static final long POLL_MILLIS = 1_000;

  private final Pool pool;
  private final Mover mover;
  private final Rebalancer rebalancer;
  private final NodeSpec node;
  private final Progress progress;

  Drain(Pool pool, Mover mover, NodeSpec node, Progress progress) {
    this.pool = pool;
    this.mover = mover;
    this.rebalancer = new Rebalancer(pool, mover);
    this.node = node;
    this.progress = progress;
  }

  void run(Optional<Integer> heir, boolean giveUpRack) throws InterruptedException {
    // A pool that has lost one of its two racks completes no job until those nodes are drained.
    boolean isLost = !pool.membership().live().contains(node.id());
    pool.specStore().drain(node.id(), heir, giveUpRack || isLost);
    progress.print(node.name() + " gets no new work or data.");
    new ZooKeeperServers(pool, progress, this::unfinished).moveFrom(node, heir);
    vacate();
    if (pool.membership().live().contains(node.id())) {
      awaitWriters();
      vacate();
    }
    pool.specStore().retire(node.id());
  }

  /** A pass falls short where a node refuses, or a repair or a commit crosses it. */
  private void vacate() throws InterruptedException {
    for (int pass = 0; pass < MAX_PASSES; pass++) {
      requireDraining(pool.spec());
      if (rebalancer.vacate(node) && rebalancer.heldBy(node.id()).isEmpty()) {
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
    List<String> owners =
        rebalancer.heldBy(node.id()).stream().map(BlobReference::owner).distinct().toList();
    String reason =
        mover.refusals().values().stream()
            .findAny()
            .orElse(
                "no node that is up has an intact copy, or none can take it and keep its copies apart");
    throw unfinished(
        "data of %s cannot move (%s). Start the nodes that are down, `carpool add` one, `carpool drop` a table, or replace a lost output by running a job of that name with --again"
            .formatted(owners.isEmpty() ? "its tables" : String.join(", ", owners), reason));
  }

  /**
   * A job or load that is under way may read the node's chunks, or have files on it that it has yet
   * to commit. Those that start later know better, and no program starts on a draining node.
   */
  private void awaitWriters() throws InterruptedException {
    int changes = requireDraining(pool.specStore().fresh()).changes().count();
    Set<String> writers = writers();
    while (!writers.isEmpty() && pool.membership().live().contains(node.id())) {
      progress.update("waiting for jobs and loads that began earlier: " + writers.size() + " left");
      Thread.sleep(POLL_MILLIS);
      writers.retainAll(writers());
      int changesNow = requireDraining(pool.specStore().fresh()).changes().count();
      if (changesNow != changes) {
        // The drain may have been called off and begun again, and the node given work in between.
        writers = writers();
        changes = changesNow;
      }
    }
  }

  private PoolSpec requireDraining(PoolSpec spec) {
    if (spec.takesWork(node.id())) {
      throw new UserError("the drain of " + node.name() + " was called off.");
    }
    return spec;
  }

  /** In a pod of few hosts, other pods' jobs keep outputs here too. */
  private Set<String> writers() {
    Set<String> writers = new HashSet<>(pool.catalog().leases());
    pool.journal().jobs().stream()
        .filter(record -> record.runState() == JobRecord.State.RUNNING)
        .filter(record -> !ApplicationSpec.isServer(record.job()))
        .forEach(record -> writers.add(record.job().name() + " " + record.startedAtMillis()));
    return writers;
  }

  private UserError unfinished(String reasonAndRemedy) {
    return new UserError(
        "%s is still draining, because %s, and run this again; or call it off with `carpool drain --cancel %s`."
            .formatted(node.name(), reasonAndRemedy, node.name()));
  }
}
