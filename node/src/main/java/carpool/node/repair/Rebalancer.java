package carpool.node.repair;

import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.coding.Reshaping;
import carpool.coding.Reshaping.Chunk;
import carpool.link.Digest;
import carpool.metadata.BlobReference;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.membership.StandIns.StandIn;
import carpool.metadata.spec.FailureDomains;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.repair.Mover.Move;
import carpool.node.store.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What moves when a node comes, goes or returns. Each method plans from the catalog as it is, and
 * changes a layout only after its chunks have moved, so it can be repeated after any failure. Each
 * returns whether all that it planned was done.
 */
public final class Rebalancer {
  /** Chunks move to a new node only if that saves this share of their shuffles' bytes. */
  private static final double MIN_SAVING = 0.02;

  private final Pool pool;
  private final Mover mover;

  /** A segment as one pod stores it, and what is to become of it. */
  private record Plan(Segment segment, Reshaping before, Reshaping after) {}

  public Rebalancer(Pool pool, Mover mover) {
    this.pool = pool;
    this.mover = mover;
  }

  /** Gives a new node its share of each segment in its pod, where that pays. */
  public boolean welcome(NodeSpec newcomer) throws InterruptedException {
    PoolSpec spec = pool.spec();
    List<Member> owners = spec.nodesOf(newcomer.pod()).stream().map(NodeSpec::member).toList();
    // What a node can save is less than its share of the keys, so large pods are spared the sums.
    double cores = owners.stream().mapToDouble(Member::capacity).sum();
    boolean mayPay = newcomer.cores() / cores >= MIN_SAVING / 2;
    return joinMirroredTables(newcomer)
        && reshape(
            newcomer.pod(),
            before ->
                Optional.of(before)
                    .filter(it -> mayPay && !isMirrored(it))
                    .filter(it -> !it.isMember(newcomer.id()) && isWhole(it))
                    .flatMap(it -> it.with(newcomer.member(), domainsIn(spec, newcomer.pod())))
                    .filter(
                        after -> hasBegun(before, newcomer.id()) || pays(before, after, owners)));
  }

  /**
   * Gives the node's pair its share of each mirrored segment, after the node was added or its drain
   * was called off. That always pays: a pair outside a layout is sent all its rows uncoded.
   */
  public boolean joinMirroredTables(NodeSpec node) throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    var planner = new MirroredPlanner(spec, node.pod(), willing(spec), domainsIn(spec, node.pod()));
    boolean done =
        reshape(
            node.pod(),
            before -> isMirrored(before) ? planner.with(before, node.id()) : Optional.empty());
    MirroredHolders.recordStandIns(pool, node.pod());
    return done && !(planner.isWaiting(node.id()) && hasMirroredTables(node.pod()));
  }

  /** Moves the pod's mirrored segments to its present pairs, after racks have changed those. */
  public boolean followPairs(int pod) throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    var planner = new MirroredPlanner(spec, pod, willing(spec), domainsIn(spec, pod));
    boolean done =
        reshape(
            pod, before -> isMirrored(before) ? planner.withoutLeavers(before) : Optional.empty());
    MirroredHolders.recordStandIns(pool, pod);
    return done;
  }

  /** Moves all that a draining node holds: to its heir if it has one. */
  public boolean vacate(NodeSpec leaver) throws InterruptedException {
    PoolSpec spec = pool.specStore().fresh();
    Optional<Integer> heir = Optional.ofNullable(spec.changes().heirs().get(leaver.id()));
    Set<Integer> willing = willing(spec);
    List<StandIn> standIns = pool.standIns().of(leaver.id());
    if (heir.isPresent() && !(willing.contains(heir.get()) && takeBack(leaver.id(), heir.get()))) {
      return false;
    }
    boolean reshaped =
        reshape(leaver.pod(), planWithout(leaver, spec, willing).andThen(Optional::of));
    boolean done =
        reshaped
            && moveTheRest(leaver.id(), heir, willing, new Placement(spec))
            && (heir.isEmpty()
                || mover.carryOut(new SurplusCopies(pool, heir.get(), standIns).moves()));
    MirroredHolders.recordStandIns(pool, leaver.pod());
    return done;
  }

  /**
   * Where chunks that are not stored yet belong, now that some members of their layout have been
   * drained or replaced. It follows the rules by which {@link #vacate} moves stored chunks.
   *
   * @param live the nodes that are up
   */
  public static Reshaping withoutLeavers(Reshaping planned, PoolSpec spec, Set<Integer> live) {
    Set<Integer> willing = live.stream().filter(spec::takesWork).collect(Collectors.toSet());
    Reshaping placed = planned;
    for (Member member : planned.layout().members()) {
      if (!spec.takesWork(member.node())) {
        placed = planWithout(spec.node(member.node()), spec, willing).apply(placed);
      }
    }
    return placed;
  }

  private static UnaryOperator<Reshaping> planWithout(
      NodeSpec leaver, PoolSpec spec, Set<Integer> willing) {
    Optional<Integer> heir = spec.changes().replacementOf(leaver.id());
    List<NodeSpec> takers =
        spec.nodesOf(leaver.pod()).stream()
            .filter(node -> willing.contains(node.id()))
            .sorted(
                Comparator.comparing((NodeSpec node) -> !heir.equals(Optional.of(node.id())))
                    .thenComparingInt(node -> Math.abs(node.cores() - leaver.cores())))
            .toList();
    IntFunction<String> domains = domainsIn(spec, leaver.pod());
    UnaryOperator<Reshaping> withoutLeaver =
        segment -> {
          List<Integer> fit = fitFor(segment, takers, leaver, heir);
          return withoutRetired(segment.without(leaver.id(), fit, domains), spec, fit, domains);
        };
    var planner = new MirroredPlanner(spec, leaver.pod(), willing, domains);
    return before ->
        isMirrored(before)
            ? planner
                .withoutLeavers(before)
                .orElseGet(() -> withoutLeaver.apply(planner.unmirrored(before, leaver.id())))
            : withoutLeaver.apply(before);
  }

  /**
   * A catalog from a backup may have layouts that name retired nodes, which would make the pod seem
   * large enough for more copies than it can hold. Their chunks are left to the {@link Replicator}.
   */
  private static Reshaping withoutRetired(
      Reshaping segment, PoolSpec spec, List<Integer> takers, IntFunction<String> domains) {
    Reshaping bare = new Reshaping(segment.layout(), List.of());
    for (Member member : segment.layout().members()) {
      if (!spec.has(member.node()) && takers.size() >= 2) {
        bare = bare.without(member.node(), takers, domains);
      }
    }
    return new Reshaping(bare.layout(), segment.chunks());
  }

  /** The files that still list the node. */
  public List<BlobReference> heldBy(int node) {
    return pool.holdings().all().stream().filter(it -> it.file().holders().contains(node)).toList();
  }

  /** Moves the chunks that others have held for an absent node to it, or to its heir. */
  boolean takeBack(int absent, int taker) throws InterruptedException {
    List<StandIn> standIns = pool.standIns().of(absent);
    if (standIns.isEmpty()) {
      return true;
    }
    Map<Digest, List<StandIn>> byChunk =
        standIns.stream().collect(Collectors.groupingBy(StandIn::chunk));
    List<Move> moves = new ArrayList<>();
    for (Table table : pool.holdings().tables()) {
      for (StoredFile chunk :
          table.segments().stream()
              .flatMap(it -> it.chunksWithDigest(byChunk::containsKey))
              .toList()) {
        List<Integer> holders = chunk.holders();
        byChunk.getOrDefault(chunk.digest(), List.of()).stream()
            .filter(standIn -> holders.contains(standIn.node()))
            .filter(standIn -> !holders.contains(absent) && !holders.contains(taker))
            .findFirst()
            .ifPresent(standIn -> moves.add(new Move(chunk, standIn.node(), Optional.of(taker))));
      }
    }
    Placement placement = new Placement(pool.spec());
    moves.removeIf(move -> !placement.isSafe(move.holdersAfter()));
    if (taker == absent) {
      moves.addAll(new SurplusCopies(pool, absent, standIns).moves());
    }
    boolean done = mover.carryOut(moves);
    if (done) {
      pool.standIns().remove(absent, standIns);
    }
    return done;
  }

  /** A pod that lies in one rack still keeps its own copies on different hosts. */
  private static IntFunction<String> domainsIn(PoolSpec spec, int pod) {
    FailureDomains domains =
        FailureDomains.of(spec.eligibleHolders().stream().filter(it -> it.pod() == pod).toList());
    return id -> domains.domainOf(spec.node(id));
  }

  private Set<Integer> willing(PoolSpec spec) {
    Set<Integer> willing = new HashSet<>(pool.membership().live());
    willing.removeIf(node -> !spec.takesWork(node) || mover.refusals().containsKey(node));
    return willing;
  }

  private boolean hasMirroredTables(int pod) {
    return pool.holdings().tables().stream()
        .flatMap(table -> table.segments().stream())
        .flatMap(segment -> segment.layoutIn(pool.spec(), pod).stream())
        .anyMatch(layout -> layout.family() == Family.MIRRORED);
  }

  private static boolean isMirrored(Reshaping segment) {
    return segment.layout().family() == Family.MIRRORED;
  }

  private static boolean isWhole(Reshaping segment) {
    return segment.chunks().stream().noneMatch(chunk -> chunk.holders().isEmpty());
  }

  private static boolean hasBegun(Reshaping segment, int newcomer) {
    return segment.chunks().stream().anyMatch(chunk -> chunk.holders().contains(newcomer));
  }

  private static boolean pays(Reshaping before, Reshaping after, List<Member> owners) {
    return after.load(owners) < (1 - MIN_SAVING) * before.load(owners);
  }

  /** A node of under half the leaver's size takes its place only if it is named, or needed. */
  private static List<Integer> fitFor(
      Reshaping segment, List<NodeSpec> takers, NodeSpec leaver, Optional<Integer> heir) {
    List<NodeSpec> fit =
        takers.stream()
            .filter(
                node ->
                    segment.isMember(node.id())
                        || heir.equals(Optional.of(node.id()))
                        || 2 * node.cores() >= leaver.cores())
            .toList();
    return (fit.size() < segment.layout().r() ? takers : fit).stream().map(NodeSpec::id).toList();
  }

  private boolean reshape(int pod, Function<Reshaping, Optional<Reshaping>> change)
      throws InterruptedException {
    boolean done = true;
    Set<Segment> seen = new HashSet<>();
    for (Table table : pool.holdings().tables()) {
      List<Plan> plans = new ArrayList<>();
      // A segment that a table shares with its snapshots is moved once, for all of them.
      for (Segment segment : table.segments().stream().filter(seen::add).toList()) {
        inPod(segment, pod)
            .flatMap(before -> change.apply(before).map(after -> new Plan(segment, before, after)))
            .filter(plan -> !plan.after.equals(plan.before))
            .ifPresent(plans::add);
      }
      done &= plans.isEmpty() || carryOut(plans);
    }
    return done;
  }

  private Optional<Reshaping> inPod(Segment segment, int pod) {
    PoolSpec spec = pool.spec();
    return segment
        .layoutIn(spec, pod)
        .map(
            layout ->
                new Reshaping(
                    layout,
                    segment.chunks().stream()
                        .map(chunk -> new Chunk(chunk.inPod(spec, pod).holders(), chunk.bytes()))
                        .toList()));
  }

  private boolean carryOut(List<Plan> plans) throws InterruptedException {
    // A chunk of a mirrored layout may need several moves, and each builds on the one before.
    List<List<Move>> rounds = new ArrayList<>();
    boolean possible = true;
    PoolSpec spec = pool.spec();
    Placement placement = new Placement(spec);
    Set<Integer> willing = willing(spec);
    for (Plan plan : plans) {
      for (int i = 0; i < plan.before.chunks().size(); i++) {
        List<Integer> before = plan.before.chunks().get(i).holders();
        List<Integer> after = plan.after.chunks().get(i).holders();
        // A copy is given up only if the pod has become too small for it, not for a node's outage.
        if (after.size() < Math.min(before.size(), plan.after.layout().r())) {
          possible = false;
          continue;
        }
        List<Move> moves = Move.between(plan.segment.chunks().get(i), before, after);
        if (moves.stream().anyMatch(move -> move.exposesFile(placement))) {
          moves = keptApart(moves, placement, willing);
          possible &= !moves.isEmpty();
        }
        for (int round = 0; round < moves.size(); round++) {
          if (round == rounds.size()) {
            rounds.add(new ArrayList<>());
          }
          rounds.get(round).add(moves.get(round));
        }
      }
    }
    for (List<Move> round : rounds) {
      if (!mover.carryOut(round)) {
        return false;
      }
    }
    if (!possible) {
      return false;
    }
    Map<String, Plan> bySegment =
        plans.stream().collect(Collectors.toMap(plan -> plan.segment.id(), plan -> plan));
    pool.holdings().replaceLayouts(segment -> relaid(segment, bySegment.get(segment.id())));
    // Another command may have changed a layout meanwhile, and then the plan was not applied to it.
    return pool.holdings().tables().stream()
        .flatMap(table -> table.segments().stream())
        .filter(segment -> bySegment.containsKey(segment.id()))
        .allMatch(
            segment -> segment.layouts().contains(bySegment.get(segment.id()).after.layout()));
  }

  /**
   * Stands in for moves that would put all of a chunk's copies in one failure domain. The chunk
   * gets its new copies before it gives up any, and a further one outside its layout if it needs
   * that.
   *
   * @return empty if no node can take that further copy
   */
  private static List<Move> keptApart(List<Move> moves, Placement placement, Set<Integer> willing) {
    StoredFile chunk = moves.get(0).file();
    List<Integer> wanted = new ArrayList<>(moves.get(moves.size() - 1).holdersAfter());
    if (placement.isLessSafe(chunk.holders(), wanted)) {
      placement.rank(chunk.digest(), wanted, willing, List.of()).stream()
          .findFirst()
          .ifPresent(wanted::add);
    }
    if (placement.isLessSafe(chunk.holders(), wanted)) {
      return List.of();
    }
    List<Integer> all =
        Stream.concat(chunk.holders().stream(), wanted.stream()).distinct().sorted().toList();
    List<Move> safe = new ArrayList<>(Move.between(chunk, chunk.holders(), all));
    safe.addAll(Move.between(chunk.withHolders(all), all, wanted));
    return safe;
  }

  private static List<Layout> relaid(Segment segment, Plan planOrNull) {
    return planOrNull == null
        ? segment.layouts()
        : segment.layouts().stream()
            .map(it -> it.equals(planOrNull.before.layout()) ? planOrNull.after.layout() : it)
            .toList();
  }

  /** Outputs, jobs' files, and chunks that are held for another pod's safety follow no code. */
  private boolean moveTheRest(
      int leaver, Optional<Integer> heir, Set<Integer> willing, Placement placement)
      throws InterruptedException {
    List<Move> moves = new ArrayList<>();
    boolean possible = true;
    for (BlobReference held : heldBy(leaver)) {
      StoredFile file = held.file();
      List<Integer> others = file.holders().stream().filter(node -> node != leaver).toList();
      Placement its = held.isShipped() ? placement.acrossPods() : placement;
      List<Integer> ranked = its.rank(file.digest(), others, willing, heir.stream().toList());
      Move move = new Move(file, leaver, ranked.stream().findFirst());
      if (move.exposesFile(its)) {
        possible = false;
      } else {
        moves.add(move);
      }
    }
    return mover.carryOut(moves) && possible;
  }
}
