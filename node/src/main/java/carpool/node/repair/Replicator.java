package carpool.node.repair;

import carpool.link.Digest;
import carpool.metadata.Inventory;
import carpool.metadata.Pool;
import carpool.metadata.membership.StandIns.StandIn;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.client.ConfirmedCopies;
import carpool.node.store.Peers;
import carpool.node.store.Placement;
import carpool.node.store.Repair;
import carpool.node.store.StoreClient;
import carpool.node.store.StoreStats;
import carpool.node.store.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the blobs in a pod's {@link RepairScope} need new holders, and records what a {@link
 * Repair} achieved. The pod's leader does this, and any node for the copies that its own disk can
 * no longer hold. Two at once waste a copy and no more, because a list of holders changes only if
 * the part of it that was repaired is still the same.
 */
final class Replicator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);

  /** Repairs are recorded this many at a time, so that a long pass keeps its progress. */
  private static final int REPAIRS_A_RECORD = 64;

  private record Copies(Digest digest, List<Integer> holders) {
    Copies(StoredFile file) {
      this(file.digest(), file.holders());
    }
  }

  /** What a repair did. Other pods may have changed their own holders of the blob meanwhile. */
  private record Change(Repair.Need need, List<Integer> after) {
    boolean appliesTo(StoredFile file) {
      return inScope(file).equals(inScope(need.file()));
    }

    List<Integer> applyTo(StoredFile file) {
      Set<Integer> holders = new TreeSet<>(after);
      file.holders().stream().filter(need.scope().negate()).forEach(holders::add);
      holders.removeIf(n -> need.file().holders().contains(n) && !file.holders().contains(n));
      return List.copyOf(holders);
    }

    private List<Integer> inScope(StoredFile file) {
      return file.holders().stream().filter(need.scope()).toList();
    }
  }

  private final Pool pool;
  private final int pod;
  private final StoreClient client;
  private final Timeouts patience;
  private final ExecutorService threads;
  private final AbsentNodes roster;
  private final RepairPace pace = new RepairPace();
  private Set<Integer> absentAtLastPass = Set.of();

  /** A node of this pod has been away since a pass last began with all of them up. */
  private boolean mayBeBehind;

  /** A new leader looks soon: its pod may have been down while tables grew. */
  private boolean hasPassed;

  private int retiredAtLastRest;

  /** The pool as it was when a pass last found nothing to repair and nothing being written. */
  private PoolSpec specAtLastRest;

  /** How many copies each absent node that answered at the last pass still had to fetch. */
  private Map<Integer, Integer> missingAtLastPass = Map.of();

  private long lastPassNanos = System.nanoTime();

  Replicator(Pool pool, int pod, StoreClient client, Timeouts patience, ExecutorService threads) {
    this.pool = pool;
    this.pod = pod;
    this.client = client;
    this.patience = patience;
    this.threads = threads;
    this.roster = new AbsentNodes(pool);
    this.specAtLastRest = pool.spec();
  }

  /** Called often, from one thread. */
  void repairIfDue(boolean leading) throws InterruptedException {
    if (!leading) {
      roster.forget();
      hasPassed = false;
      lastPassNanos = System.nanoTime();
      return;
    }
    roster.refresh();
    Set<Integer> absent = roster.absentFor(patience.lastCopy());
    boolean isWhole =
        pool.spec().nodesOf(pod).stream().allMatch(it -> roster.live().contains(it.id()));
    mayBeBehind |= !isWhole;
    // While a node is away, jobs that wrote to it before it went may still commit. When it is back,
    // its pod fetches the rows that were loaded meanwhile.
    // A node of any pod that returns, or a new host or rack, may let copies be put further apart.
    boolean isCalm =
        hasPassed
            && !pace.hasBacklog()
            && absent.isEmpty()
            && absentAtLastPass.isEmpty()
            && !hasRetirees()
            && !(mayBeBehind && isWhole)
            && !pool.spec().hasOtherFailureDomainsThan(specAtLastRest)
            && pool.spec().failureDomainCount() <= specAtLastRest.failureDomainCount();
    Duration period = isCalm ? patience.spareCopy() : patience.lastCopy();
    if (!absentAtLastPass.containsAll(absent)
        || System.nanoTime() - lastPassNanos > period.toNanos()) {
      absentAtLastPass = absent;
      try {
        repairAll(withRetired(absent));
        hasPassed = true;
        mayBeBehind = !isWhole;
      } finally {
        lastPassNanos = System.nanoTime();
      }
    }
  }

  /**
   * Finds other holders for blobs that a node of this pod has lost and cannot store again. The
   * leader would not, since to it the node looks well. The node takes its chunks back when it can.
   * May be called from any thread.
   *
   * @param inventory has at least the files that list the node
   */
  void replaceHolder(int node, Set<Digest> lost, Inventory inventory) throws InterruptedException {
    PoolSpec spec = pool.spec();
    Set<Integer> live = new HashSet<>(pool.membership().live());
    // With only this pod's nodes counted as live, all that the node holds falls to this pod.
    Set<Integer> ours = new HashSet<>(Set.of(node));
    live.stream().filter(it -> spec.has(it) && spec.node(it).pod() == pod).forEach(ours::add);
    live.removeIf(it -> it == node || !spec.has(it));
    Set<Copies> seen = new HashSet<>();
    List<Repair.Need> needs =
        new RepairScope(spec, pod, ours)
            .needs(
                inventory,
                need ->
                    lost.contains(need.file().digest())
                        && need.file().holders().contains(node)
                        && seen.add(new Copies(need.file())));
    Set<Integer> gone = holdersOf(needs);
    gone.removeAll(live);
    LOG.warn("this node's disk cannot store {} of its copies, so others are to", lost.size());
    Repair repair = new Repair(new Placement(spec), new Peers(client)::copy, live, gone, gone);
    repairAndRecord(repair, needs.stream().filter(repair::isDue).toList(), () -> false);
  }

  @Override
  public void close() {
    roster.forget();
  }

  /** Whether a node has retired since the jobs that are unfinished may have begun. */
  private boolean hasRetirees() {
    return pool.spec().changes().retired().size() > retiredAtLastRest;
  }

  /** A job that outlived a node may have committed a file on it. */
  private Set<Integer> withRetired(Set<Integer> absent) {
    Set<Integer> all = new HashSet<>(absent);
    pool.spec().changes().retired().forEach(node -> all.add(node.id()));
    return all;
  }

  private void repairAll(Set<Integer> absent) throws InterruptedException {
    PoolSpec spec = pool.spec();
    Inventory inventory = pool.holdings().inventory();
    boolean isAtRest = inventory.unfinishedJobs().isEmpty() && inventory.leases().isEmpty();
    if (isAtRest) {
      retiredAtLastRest = spec.changes().retired().size();
    }
    Peers peers = new Peers(client);
    Repair feared = repair(spec, peers, absent);
    Set<Copies> seen = new HashSet<>();
    List<Repair.Need> needs =
        new RepairScope(spec, pod, roster.live())
            .needs(inventory, n -> feared.isDue(n) && seen.add(new Copies(n.file())));
    if (isAtRest && needs.isEmpty()) {
      specAtLastRest = spec;
    }

    Set<Integer> gone = holdersOf(needs);
    gone.retainAll(absent);
    gone.removeAll(stillHolding(peers.stats(gone), needs));
    Repair repair = repair(spec, peers, gone);
    Map<Boolean, List<Repair.Need>> dueByIsSpare =
        needs.stream()
            .filter(repair::isDue)
            .collect(Collectors.partitioningBy(repair::lacksOnlySpareCopies));
    // A further loss may leave other files with one copy, and the next pass begins with those.
    BooleanSupplier isOutdated = () -> hasLostAnother(absent);
    int tried = repairAndRecord(repair, dueByIsSpare.get(false), () -> false);
    tried += repairSpareCopies(repair, dueByIsSpare.get(true), isOutdated);
    if (tried > 0) {
      MirroredHolders.recordStandIns(pool, pod);
    }
  }

  /** Returns how many it tried. It goes at full pace only while no job runs. */
  private int repairSpareCopies(Repair repair, List<Repair.Need> due, BooleanSupplier isOutdated)
      throws InterruptedException {
    BooleanSupplier jobsRun = () -> !pool.holdings().unfinishedJobs().isEmpty();
    int tried =
        repairAndRecord(repair, due, () -> jobsRun.getAsBoolean() || isOutdated.getAsBoolean());
    if (tried == due.size()) {
      pace.clear();
      return tried;
    }
    double linkBytesPerSecond =
        pool.journal().linkBytesPerSecond().orElse(Double.POSITIVE_INFINITY);
    List<Repair.Need> chosen =
        pace.choose(due.subList(tried, due.size()), linkBytesPerSecond, System.nanoTime());
    return tried + repairAndRecord(repair, chosen, isOutdated);
  }

  private boolean hasLostAnother(Set<Integer> absent) {
    roster.refresh();
    return !absent.containsAll(roster.absentFor(patience.lastCopy()));
  }

  private static Set<Integer> holdersOf(List<Repair.Need> needs) {
    Set<Integer> holders = new HashSet<>();
    needs.forEach(need -> holders.addAll(need.file().holders()));
    return holders;
  }

  /**
   * The absent nodes that are not gone, because they have lost only ZooKeeper or are catching up.
   * To answer is not enough: a node must have its copies, or have fetched some since the last pass.
   */
  private Set<Integer> stillHolding(Map<Integer, StoreStats> answering, List<Repair.Need> needs) {
    ConfirmedCopies copies =
        new ConfirmedCopies(
            client, needs.stream().map(Repair.Need::file).toList(), answering::containsKey);
    Map<Integer, Integer> before = missingAtLastPass;
    Map<Integer, Integer> now = new HashMap<>();
    answering.forEach((node, stats) -> now.put(node, stats.missingCopies()));
    missingAtLastPass = now;
    return now.keySet().stream()
        .filter(
            node ->
                copies.hasAll(node)
                    || now.get(node) > 0
                        && now.get(node) < before.getOrDefault(node, Integer.MAX_VALUE))
        .collect(Collectors.toSet());
  }

  /** Returns how many it had tried when it was told to stop, or had tried all. */
  private int repairAndRecord(Repair repair, List<Repair.Need> due, BooleanSupplier mustStop)
      throws InterruptedException {
    Set<Integer> gone = repair.gone();
    for (int from = 0; from < due.size(); from += REPAIRS_A_RECORD) {
      if (mustStop.getAsBoolean()) {
        return from;
      }
      List<Repair.Need> some = due.subList(from, Math.min(due.size(), from + REPAIRS_A_RECORD));
      int changed = record(carryOut(repair, some), gone);
      LOG.info("gave new holders to {} of {} files; nodes {} are gone", changed, some.size(), gone);
    }
    return due.size();
  }

  private Repair repair(PoolSpec spec, Peers peers, Set<Integer> gone) {
    Set<Integer> longGone = withRetired(roster.absentFor(patience.spareCopy()));
    longGone.retainAll(gone);
    return new Repair(new Placement(spec), peers::copy, roster.live(), gone, longGone);
  }

  private Collection<Change> carryOut(Repair repair, List<Repair.Need> needs)
      throws InterruptedException {
    Collection<Change> changes = new ConcurrentLinkedQueue<>();
    List<Callable<Object>> work = new ArrayList<>();
    for (Repair.Need need : needs) {
      work.add(
          () ->
              changes.add(new Change(need, repair.withoutSurplus(need, repair.newHolders(need)))));
    }
    threads.invokeAll(work);
    return changes;
  }

  /**
   * Lets a node that returns take its chunks back. Outputs follow no code, and stay where they are
   * unless the absent node is still listed, because its stand-in is too close to the other copy.
   */
  private void noteStandIns(Collection<Change> changes, Set<Integer> gone) {
    Map<Integer, List<StandIn>> byAbsent = new HashMap<>();
    for (Change change : changes) {
      StoredFile file = change.need().file();
      boolean isChunk = !change.need().lanes().isEmpty();
      List<Integer> absent =
          file.holders().stream()
              .filter(node -> gone.contains(node) && change.need().scope().test(node))
              .filter(node -> isChunk || change.after().contains(node))
              .toList();
      List<Integer> added = new ArrayList<>(change.after());
      added.removeAll(file.holders());
      for (int i = 0; i < Math.min(absent.size(), added.size()); i++) {
        byAbsent
            .computeIfAbsent(absent.get(i), node -> new ArrayList<>())
            .add(new StandIn(file.digest(), added.get(i)));
      }
    }
    byAbsent.forEach(pool.standIns()::add);
  }

  private int record(Collection<Change> changes, Set<Integer> gone) {
    noteStandIns(changes, gone);
    Map<Digest, List<Change>> byDigest =
        changes.stream().collect(Collectors.groupingBy(change -> change.need().file().digest()));
    return pool.holdings()
        .replaceHolders(
            file ->
                byDigest.getOrDefault(file.digest(), List.of()).stream()
                    .filter(change -> change.appliesTo(file))
                    .findFirst()
                    .map(change -> change.applyTo(file))
                    .orElse(file.holders()));
  }
}
