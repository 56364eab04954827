package carpool.cli.change;

import carpool.cli.host.Deadline;
import carpool.cli.host.LocalPool;
import carpool.cli.host.Startup;
import carpool.cli.report.KeeperLoss;
import carpool.cli.report.RackLoss;
import carpool.cli.setup.NewNode;
import carpool.cli.setup.RackRules;
import carpool.cli.text.Progress;
import carpool.cli.text.Units;
import carpool.link.TcpCalls;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.repair.Mover;
import carpool.node.repair.Rebalancer;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Adds, drains and replaces the nodes of a running pool. See docs/deploying.md. */
public final class PoolChange implements AutoCloseable {
  private static final Duration JOIN_PATIENCE = Duration.ofMinutes(30);
  private static final long POLL_MILLIS = 500;
  private static final int MAX_PASSES = 3;

  private final LocalPool local;
  private final Pool pool;
  private final TcpCalls calls;
  private final Progress progress = new Progress();
  private final Mover mover;

  /** The pool is closed with this. */
  public PoolChange(LocalPool local, Pool pool) {
    this.local = local;
    this.pool = pool;
    calls = pool.newCalls(null);
    mover =
        new Mover(
            pool,
            new StoreClient(calls),
            tally -> progress.update("moved " + Units.bytes(tally.bytes())));
  }

  /** Returns when the node is up, and has its share of the tables if it is to be given one. */
  public Moved add(NewNode wanted, boolean share) throws IOException, InterruptedException {
    NodeSpec node = enrol(wanted, Optional.empty());
    var rebalancer = new Rebalancer(pool, mover);
    for (int pass = 1; share && !rebalancer.welcome(node); pass++) {
      if (pass == MAX_PASSES) {
        throw new UserError(
            "%s is in the pool, but lacks its share of the tables (%s). Run this again to finish."
                .formatted(
                    node.name(),
                    mover
                        .refusals()
                        .getOrDefault(
                            node.id(),
                            "some chunks could not be read, or its partner cannot take them")));
      }
    }
    spreadZooKeeper();
    if (share) {
      awaitCopiesOn(node.id());
    }
    return moved("%s is in pod %d.".formatted(node.name(), node.pod()));
  }

  public Moved drain(String name, boolean giveUpRack) throws IOException, InterruptedException {
    return takeOut(leaver(name), Optional.empty(), giveUpRack);
  }

  public Moved cancelDrain(String name) throws InterruptedException {
    NodeSpec node = pool.spec().node(name);
    pool.specStore().keep(node.id());
    boolean isInPlace = new Rebalancer(pool, mover).joinMirroredTables(node);
    spreadZooKeeper();
    String rest = " Some mirrored chunks could not move back to it; run this again to finish.";
    return moved(name + " takes work again." + (isInPlace ? "" : rest));
  }

  public Moved replace(String name, NewNode wanted) throws IOException, InterruptedException {
    NodeSpec leaver = leaver(name);
    if (name.equals(wanted.name())) {
      throw new UserError("give the new node another name than " + name + ".");
    }
    NodeSpec heir = enrol(wanted, Optional.of(leaver));
    if (heir.pod() != leaver.pod()) {
      throw new UserError(
          "%s is in another pod than %s. Name a new node, or one of its pod."
              .formatted(heir.name(), name));
    }
    RackRules.checkReplacement(pool.spec(), leaver, heir);
    return takeOut(leaver, Optional.of(heir.id()), false);
  }

  @Override
  public void close() {
    mover.close();
    progress.close();
    calls.close();
    pool.close();
  }

  private NodeSpec leaver(String name) {
    return pool.spec().retired(name).orElseGet(() -> pool.spec().node(name));
  }

  private Moved takeOut(NodeSpec node, Optional<Integer> heir, boolean giveUpRack)
      throws IOException, InterruptedException {
    if (pool.spec().has(node.id())) {
      new Drain(pool, mover, node, progress).run(heir, giveUpRack);
    }
    // Any daemon ends when it learns that it has retired, but a paused one would not learn.
    if (node.isOnLoopback()) {
      local.stop(List.of(node));
    }
    spreadZooKeeper();
    if (heir.isPresent()) {
      awaitCopiesOn(heir.get());
    }
    return moved(
        "%s has left the pool, and its folder %s may be deleted."
            .formatted(node.name(), node.dir()));
  }

  private void spreadZooKeeper() throws InterruptedException {
    new RackChange(pool, progress).spreadZooKeeper();
    RackLoss.warning(pool.spec()).ifPresent(progress::print);
    KeeperLoss.of(pool.spec()).map(KeeperLoss::toText).ifPresent(progress::print);
  }

  /**
   * If the node has given the pool its second host or rack, every older file needs a copy there.
   */
  private void awaitCopiesOn(int node) throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    String domain = spec.failureDomain(node);
    boolean isAlone =
        spec.nodes().stream()
            .map(NodeSpec::id)
            .filter(other -> other != node && spec.takesWork(other))
            .noneMatch(other -> spec.failureDomain(other).equals(domain));
    if (isAlone && spec.failureDomainCount() == 2) {
      new RackChange(pool, progress).awaitCopies();
    }
  }

  private NodeSpec enrol(NewNode wanted, Optional<NodeSpec> model)
      throws IOException, InterruptedException {
    if (pool.spec().nodes().get(0).isOnLoopback()) {
      local.requireOriginal();
    }
    NodeSpec node =
        pool.specStore()
            .add(
                wanted.name(),
                spec -> withUnusedFolder(spec, wanted.toSpec(spec, model, local.dir())),
                model.map(NodeSpec::id))
            .node(wanted.name());
    wanted.requireSame(node);
    if (node.isOnLoopback()) {
      try (var lock = local.lock()) {
        Startup.inRunningPool(local, node, progress).run();
      }
    } else {
      awaitRemote(node);
    }
    return node;
  }

  /** A node on another machine checks its folder when it starts. */
  private NodeSpec withUnusedFolder(PoolSpec spec, NodeSpec node) {
    if (local.isHere(node)) {
      NodeFolder.allOf(node).forEach(folder -> folder.requireUnused(spec));
    }
    return node;
  }

  private void awaitRemote(NodeSpec node) throws InterruptedException {
    if (!pool.membership().live().contains(node.id())) {
      progress.print(
          "Copy pool.json and secret/ from %s to the same path on %s, and there run `carpool node %s`."
              .formatted(local.dir(), node.address(), node.name()));
    }
    var deadline = Deadline.after(JOIN_PATIENCE);
    while (!pool.membership().live().contains(node.id())) {
      if (deadline.hasPassed()) {
        throw new UserError(
            "%s has not come up. Start it and run this again, or take it out with `carpool drain %s`."
                .formatted(node.name(), node.name()));
      }
      progress.update("waiting for " + node.name());
      Thread.sleep(POLL_MILLIS);
    }
  }

  private Moved moved(String outcome) {
    Mover.Tally tally = mover.tally();
    return new Moved(outcome, tally.files(), tally.bytes(), tally.wireBytes());
  }
}
