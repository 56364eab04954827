package carpool.cli.change;

import carpool.cli.host.Deadline;
import carpool.cli.setup.PoolRequest;
import carpool.cli.text.Progress;
import carpool.cli.text.Units;
import carpool.coding.Family;
import carpool.link.TcpCalls;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.spec.FailureDomains;
import carpool.metadata.spec.PoolSpec;
import carpool.node.repair.ExposedFiles;
import carpool.node.repair.Mover;
import carpool.node.repair.Rebalancer;
import carpool.node.store.StoreClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives the nodes of a running pool their racks, and sees that ZooKeeper's servers and the stored
 * files follow. After any failure the command is simply run again.
 */
public record RackChange(Pool pool, Progress progress) {
  private static final long POLL_MILLIS = 1_000;
  private static final int MAX_PASSES = 5;
  private static final Duration MAX_TIME_WITHOUT_PROGRESS = Duration.ofMinutes(5);

  /**
   * @throws UserError if the file does not match the pool's nodes, or if jobs are running
   */
  public void assign(PoolRequest described) {
    PoolSpec spec = pool.specStore().fresh();
    if (described.racksFor(spec).equals(spec.racksByNode())) {
      return;
    }
    List<String> running =
        pool.journal().jobs().stream()
            .filter(record -> record.runState() == JobRecord.State.RUNNING)
            .filter(record -> !ApplicationSpec.isServer(record.job()))
            .map(record -> record.job().name())
            .toList();
    if (!running.isEmpty()) {
      throw new UserError(
          "the drivers restart when the racks change, and jobs are running (%s). Run this again when they have ended."
              .formatted(String.join(", ", running)));
    }
    pool.specStore().assignRacks(described::racksFor, podsWithMirroredTables(spec));
  }

  private Set<Integer> podsWithMirroredTables(PoolSpec spec) {
    return pool.holdings().tables().stream()
        .flatMap(table -> table.segments().stream())
        .flatMap(segment -> segment.layouts().stream())
        .filter(layout -> layout.family() == Family.MIRRORED)
        .map(layout -> Segment.podOf(spec, layout))
        .collect(Collectors.toSet());
  }

  public void spreadZooKeeper() throws InterruptedException {
    new ZooKeeperServers(
            pool,
            progress,
            reason ->
                new UserError(
                    "ZooKeeper's servers are not yet spread over the pool, because %s, and run this again."
                        .formatted(reason)))
        .spread();
  }

  /** Mirrored tables follow the nodes' new partners. */
  public void moveMirroredTables() throws InterruptedException {
    try (TcpCalls calls = pool.newCalls(null)) {
      for (int pod : podsWithMirroredTables(pool.specStore().fresh())) {
        try (var mover =
            new Mover(
                pool,
                new StoreClient(calls),
                tally -> progress.update("moved " + Units.bytes(tally.bytes())))) {
          for (int pass = 1; !new Rebalancer(pool, mover).followPairs(pod); pass++) {
            if (pass == MAX_PASSES) {
              throw new UserError(
                  "some mirrored chunks could not move to their new pairs. Start the nodes that are down, or make room, and run `carpool racks` again.");
            }
          }
        }
      }
    }
  }

  /** The pods' leaders make the copies. A load that began earlier may still add to their work. */
  public void awaitCopies() throws InterruptedException {
    String domain = pool.spec().failureDomains() == FailureDomains.RACKS ? "rack" : "host";
    Set<String> earlierLoads = new HashSet<>(pool.catalog().leases());
    var deadline = Deadline.after(MAX_TIME_WITHOUT_PROGRESS);
    int fewest = Integer.MAX_VALUE;
    while (true) {
      earlierLoads.retainAll(pool.catalog().leases());
      ExposedFiles exposed = ExposedFiles.of(pool);
      if (exposed.count() == 0 && earlierLoads.isEmpty()) {
        return;
      }
      if (exposed.count() < fewest || !earlierLoads.isEmpty()) {
        fewest = exposed.count();
        deadline = Deadline.after(MAX_TIME_WITHOUT_PROGRESS);
      } else if (deadline.hasPassed()) {
        throw new UserError(
            "%d files of %s could still be lost with one %s. Start the nodes that are down, or make room in the rest of the pool, and run this again."
                .formatted(exposed.count(), String.join(", ", exposed.owners()), domain));
      }
      progress.update(
          exposed.count() == 0
              ? "waiting for loads that began earlier"
              : exposed.count() + " files still need a second " + domain);
      Thread.sleep(POLL_MILLIS);
    }
  }
}
