package carpool.node;

import carpool.coding.Member;
import carpool.link.Digest;
import carpool.pool.Inventory;
import carpool.pool.NodeSpec;
import carpool.pool.Pool;
import carpool.pool.Segment;
import carpool.pool.StoredFile;
import carpool.pool.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when blobs need new holders, and records what a {@link Repair} achieved. A pod's leader
 * does this. Two at once waste a copy and no more, because a list of holders changes only if it is
 * still the one that was repaired.
 */
final class Replicator {
  private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);

  /** Repairs are recorded this many at a time, so that a long pass keeps its progress. */
  private static final int REPAIRS_A_RECORD = 64;

  private record Copies(Digest digest, List<Integer> holders) {
    Copies(StoredFile file) {
      this(file.digest(), file.holders());
    }
  }

  private final Pool pool;
  private final StoreClient client;
  private final Patience patience;
  private final ExecutorService threads;
  private final Placement placement;
  private final Map<Integer, Long> absentSinceNanos = new HashMap<>();
  private Set<Integer> live = Set.of();
  private Set<Integer> absentAtLastPass = Set.of();
  private long lastPassNanos = System.nanoTime();

  Replicator(Pool pool, StoreClient client, Patience patience, ExecutorService threads) {
    this.pool = pool;
    this.client = client;
    this.patience = patience;
    this.threads = threads;
    this.placement = new Placement(pool.spec().nodes());
  }

  /** Every node keeps count of who is away, since any may come to lead. */
  synchronized void noteMembers(Set<Integer> members) {
    live = members;
    absentSinceNanos.keySet().removeAll(members);
    for (NodeSpec node : pool.spec().nodes()) {
      if (!members.contains(node.id())) {
        absentSinceNanos.putIfAbsent(node.id(), System.nanoTime());
      }
    }
  }

  /** Called often, from one thread, while this node leads. */
  void repairIfDue() throws InterruptedException {
    Set<Integer> absent = absentFor(patience.lastCopy());
    // While a node is away, jobs that wrote to it before it went may still commit.
    Duration period = absent.isEmpty() ? patience.spareCopy() : patience.lastCopy();
    if (!absentAtLastPass.containsAll(absent)
        || System.nanoTime() - lastPassNanos > period.toNanos()) {
      absentAtLastPass = absent;
      try {
        repairAll(absent);
      } finally {
        lastPassNanos = System.nanoTime();
      }
    }
  }

  private void repairAll(Set<Integer> absent) throws InterruptedException {
    Inventory inventory = pool.holdings().inventory();
    Peers peers = new Peers(client);
    // One that answers is not gone: it is catching up, or has lost only ZooKeeper.
    Set<Integer> gone = new HashSet<>(absent);
    gone.removeAll(peers.answering(absent));
    Set<Integer> longGone = absentFor(patience.spareCopy());
    longGone.retainAll(gone);
    Repair repair = new Repair(placement, peers::copy, live(), gone, longGone);

    Set<Copies> seen = new HashSet<>();
    List<Repair.Need> due =
        needs(inventory).stream()
            .filter(n -> repair.isDue(n) && seen.add(new Copies(n.file())))
            .toList();
    for (int from = 0; from < due.size(); from += REPAIRS_A_RECORD) {
      Map<Copies, List<Integer>> results = new ConcurrentHashMap<>();
      List<Callable<Object>> work = new ArrayList<>();
      for (Repair.Need need : due.subList(from, Math.min(due.size(), from + REPAIRS_A_RECORD))) {
        work.add(() -> results.put(new Copies(need.file()), repair.newHolders(need)));
      }
      threads.invokeAll(work);
      int changed =
          pool.holdings().replaceHolders(f -> results.getOrDefault(new Copies(f), f.holders()));
      LOG.info("gave new holders to {} of {} files; nodes {} are gone", changed, work.size(), gone);
    }
  }

  /** Outputs come first: they have the fewest copies. */
  private static List<Repair.Need> needs(Inventory inventory) {
    List<Repair.Need> needs = new ArrayList<>();
    inventory.outputs().stream()
        .flatMap(output -> output.files().stream())
        .forEach(file -> needs.add(new Repair.Need(file, 2, List.of())));
    for (Table table : inventory.tables()) {
      for (Segment segment : table.segments()) {
        int copies = Math.max(2, segment.layout().r());
        List<List<Integer>> lanes =
            segment.layout().lanes().stream()
                .map(lane -> lane.stream().map(Member::node).toList())
                .toList();
        segment.chunks().forEach(chunk -> needs.add(new Repair.Need(chunk, copies, lanes)));
      }
    }
    return needs;
  }

  private synchronized Set<Integer> live() {
    return live;
  }

  private synchronized Set<Integer> absentFor(Duration time) {
    Set<Integer> nodes = new HashSet<>(absentSinceNanos.keySet());
    nodes.removeIf(node -> System.nanoTime() - absentSinceNanos.get(node) < time.toNanos());
    return nodes;
  }
}
