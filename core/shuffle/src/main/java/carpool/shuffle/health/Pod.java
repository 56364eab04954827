package carpool.shuffle.health;

import carpool.coding.Member;
import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.TcpCalls;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.KeptStages;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Probe;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.SweepStages;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver's view of its nodes. It may be wrong in either direction: that costs time only, since
 * nothing is taken from a node or denied to it for being suspected.
 */
public final class Pod {
  private static final Logger LOG = LoggerFactory.getLogger(Pod.class);
  private static final long FIRST_BENCH_MILLIS = 30_000;
  private static final long LONGEST_BENCH_MILLIS = 600_000;
  private static final double MAX_CAPACITY_BENCHED = 0.25;
  private static final long MAX_LAG_MILLIS_PER_CORE = 3_000;
  private static final int MAX_FAILURES_IN_A_ROW = 3;

  /** Failures this close count as one: a crash fails many tasks before it is noticed. */
  private static final long BURST_MILLIS = 1_000;

  /** How long a node may have tasks in its queue while it runs none. */
  private static final long MAX_IDLE_WITH_QUEUE_MILLIS = 10_000;

  /** A little longer than it takes a driver that is cut off to give up. */
  private static final long MAX_DOUBT_MILLIS = 8_000;

  private static final long TICK_MILLIS = 250;

  /** A node's name, for messages, and its failure domain. Its capacity is its cores. */
  public record Node(Member member, String name, String host) {}

  private static final class State {
    volatile Node node;
    volatile boolean isMember;
    volatile boolean hasRetired;
    boolean isDraining;
    boolean isAwaited;
    Reachability reachability;
    boolean hasExecutor;
    boolean isExecutorSilent;
    long ranTaskAtMillis = Long.MIN_VALUE;
    long lagMillis;
    long pieceBudgetBytes;
    String benchedBecause;
    int failuresInARow;
    long failedAtMillis;
    long benchedUntilMillis = Long.MIN_VALUE;
    long nextBenchMillis = FIRST_BENCH_MILLIS;
  }

  private final Loop loop;
  private final Calls calls;
  private final RandomGenerator random;
  private final long epoch;
  private final Map<Integer, State> states = new ConcurrentHashMap<>();

  // These three follow from the states. They are asked for so often that they are kept.
  private volatile List<Integer> watched = List.of();
  private volatile List<Member> members = List.of();
  private volatile boolean isOnOneHost;

  private final Meter control = new Meter();
  private final ExecutorHeaps heaps = new ExecutorHeaps();
  private final IsolatedNodes isolatedNodes = new IsolatedNodes();
  private final CoreUse cores = new CoreUse(this);
  private final PassQueue passQueue = new PassQueue();
  private final TransferLimiter transferLimiter = new TransferLimiter(() -> loop().nowMillis());
  private final PendingTransfers transfers = new PendingTransfers();
  private final SlowNodeDetector slowNodes = new SlowNodeDetector(this, transfers);
  private List<Integer> excludedMembers = List.of();
  private long strandedAtMillis = Long.MIN_VALUE;
  private Long mostSilentSinceMillis;
  private volatile List<List<Integer>> pairs = List.of();
  private long sweeps;
  private Integer home;
  private boolean sharesAnExecutor;
  private boolean hasMulticast = true;
  private BooleanSupplier idle = () -> false;

  /** From any thread. */
  public Pod(List<Node> nodes, long epoch, Loop loop, Calls calls, RandomGenerator random) {
    this(nodes, List.of(), epoch, loop, calls, random);
  }

  /**
   * @param neighbours nodes of other pods that may keep an output's second copy, and do nothing
   *     else
   */
  public Pod(
      List<Node> nodes,
      List<Node> neighbours,
      long epoch,
      Loop loop,
      Calls calls,
      RandomGenerator random) {
    this.loop = loop;
    this.calls = calls;
    this.random = random;
    this.epoch = epoch;
    nodes.forEach(node -> watch(node, true));
    neighbours.forEach(node -> watch(node, false));
    summarize();
    loop.execute(() -> watched.forEach(node -> states.get(node).reachability.beat()));
    loop.execute(this::tick);
  }

  private void tick() {
    loop.schedule(TICK_MILLIS, this::tick);
    excludedMembers = members().stream().map(Member::node).filter(this::isExcluded).toList();
    transfers.abandon(this::isExcluded, this::name);
    slowNodes.tick();
    if (2 * reachableMembers().size() >= members().size()) {
      mostSilentSinceMillis = null;
    } else if (mostSilentSinceMillis == null) {
      mostSilentSinceMillis = loop.nowMillis();
    }
  }

  /**
   * Have most nodes just fallen silent? The fault is then likely the driver's own, and stages
   * pause. Going on with the few that are left would accept outputs that have too few replicas to
   * be coded.
   */
  public boolean isInDoubt() {
    return mostSilentSinceMillis != null
        && loop.nowMillis() - mostSilentSinceMillis < MAX_DOUBT_MILLIS;
  }

  /** A neighbour is not told our epoch, which would fence its own pod's driver. */
  private void watch(Node node, boolean isMember) {
    State state = new State();
    state.node = node;
    state.isMember = isMember;
    state.reachability = new Reachability(this, node.member.node(), isMember ? epoch : 0, control);
    states.put(node.member.node(), state);
  }

  /** Call after a node has been added or retired. */
  private void summarize() {
    watched = states.keySet().stream().sorted().toList();
    List<State> all = watched.stream().map(states::get).toList();
    members = all.stream().filter(it -> it.isMember).map(it -> it.node.member).toList();
    isOnOneHost =
        all.stream()
                .filter(it -> !it.hasRetired && !it.isAwaited)
                .map(it -> it.node.host)
                .distinct()
                .count()
            <= 1;
  }

  /** Makes a node a member, unless it is known. Stages that start later give it its share. */
  public void admit(Node node) {
    begin(node, true);
  }

  /** Makes a node of another pod a neighbour, unless it is known. */
  public void befriend(Node node) {
    begin(node, false);
  }

  private void begin(Node node, boolean isMember) {
    if (!states.containsKey(node.member.node())) {
      watch(node, isMember);
      summarize();
      states.get(node.member.node()).reachability.beat();
    }
  }

  /**
   * They change for all nodes when a pool gains its second rack, or is left with one.
   *
   * @param awaited nodes that have never joined. No output waits for a copy in their domains.
   */
  public void setFailureDomains(IntFunction<String> domainOf, List<Integer> awaited) {
    states.forEach(
        (id, state) -> {
          state.node = new Node(state.node.member, state.node.name, domainOf.apply(id));
          state.isAwaited = awaited.contains(id);
        });
    summarize();
  }

  /** A node that drains is given only the work that no other can do, and no copies. */
  public void setDraining(int node, boolean isDraining) {
    states.get(node).isDraining = isDraining;
  }

  public boolean isDraining(int node) {
    return states.get(node).isDraining;
  }

  /** From now on it is no member, and never reachable. Stages under way may still name it. */
  public void retire(int node) {
    states.get(node).isMember = false;
    states.get(node).hasRetired = true;
    states.get(node).reachability.end();
    summarize();
  }

  public Loop loop() {
    return loop;
  }

  public long epoch() {
    return epoch;
  }

  public long newId() {
    return random.nextLong();
  }

  /** Completes on the loop, and fails once the node is excluded. */
  public CompletableFuture<byte[]> call(int node, ShuffleRequest.Builder request, Meter meter) {
    return await(List.of(node), calls.call(node, Messages.encode(request), meter));
  }

  /** A call that tests a node's health, and so goes on while the node is excluded. */
  CompletableFuture<byte[]> probe(int node, ShuffleRequest.Builder request, Meter meter) {
    return onLoop(calls.call(node, Messages.encode(request), meter));
  }

  /** Completes on the loop as the transfer does, or fails once one of its nodes is excluded. */
  public <T> CompletableFuture<T> await(List<Integer> nodes, CompletableFuture<T> transfer) {
    return transfers.add(nodes, onLoop(transfer).copy(), loop.nowMillis());
  }

  public <T> CompletableFuture<T> onLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((value, failure) -> {}, loop);
  }

  /** From any thread. */
  public List<Member> members() {
    return members;
  }

  boolean isMember(int node) {
    return states.containsKey(node) && states.get(node).isMember;
  }

  public List<Integer> membersAndNeighbours() {
    return watched;
  }

  List<Integer> reachableMembers() {
    return members().stream().map(Member::node).filter(this::isReachable).toList();
  }

  /** The nodes that can be given tasks. */
  public List<Member> availableMembers() {
    return members().stream().filter(member -> isAvailable(member.node())).toList();
  }

  public double capacity(int node) {
    return states.get(node).node.member.capacity();
  }

  public String name(int node) {
    return states.containsKey(node) ? states.get(node).node.name : "node " + node;
  }

  /** From any thread. Would copies on these two nodes outlive the loss of any one machine? */
  public boolean areApart(int one, int other) {
    return one != other
        && (isOnOneHost || !states.get(one).node.host.equals(states.get(other).node.host));
  }

  /** Does its daemon answer, and is it not known to be cut off from the others or too slow? */
  public boolean isReachable(int node) {
    return states.containsKey(node) && states.get(node).reachability.isReachable() && !isSlow(node);
  }

  /** Has the driver given up on the node? Nothing waits for it until it has passed a test. */
  public boolean isExcluded(int node) {
    return states.containsKey(node) && (states.get(node).reachability.hasFailed() || isSlow(node));
  }

  List<Integer> excludedMembers() {
    return excludedMembers;
  }

  /** Is it excluded because its network is much slower than its peers'? */
  public boolean isSlow(int node) {
    return slowNodes.isSlow(node);
  }

  public boolean isSlowButAnswers(int node) {
    return isSlow(node) && states.get(node).reachability.isReachable();
  }

  /** Excludes a node that ZooKeeper does not hear from, until it answers a ping. */
  public void assumeDown(int node) {
    states.get(node).reachability.assumeDown();
  }

  /** Excludes a node whose driver could not reach the pod, until it reaches its peers. */
  public void assumeCutOff(int node) {
    states.get(node).reachability.assumeCutOff();
  }

  /** Excludes a node that an earlier driver found slow, until it passes a test. */
  public void assumeSlow(int node) {
    slowNodes.exclude(node);
  }

  long silentMillis(int node) {
    return states.get(node).reachability.silentMillis();
  }

  /** Says that some work needs one of these nodes and that none can do it. A slow one then must. */
  public void fallBackOn(List<Integer> nodes) {
    strandedAtMillis = loop.nowMillis();
    nodes.stream().filter(this::isSlow).findFirst().ifPresent(slowNodes::tolerate);
  }

  /** Is some work waiting because none of the nodes that it needs can do it? */
  boolean hasStrandedWork() {
    return strandedAtMillis > loop.nowMillis() - 4 * TICK_MILLIS;
  }

  /**
   * One node got no answer from others. Completes once {@link #isReachable} shows which of them, if
   * any, are cut off.
   */
  public CompletableFuture<Void> examine(int complainant, List<Integer> silent) {
    List<Integer> suspects = silent.stream().filter(this::isReachable).toList();
    if (suspects.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
            Stream.concat(Stream.of(complainant), suspects.stream())
                .map(node -> states.get(node).reachability.examine())
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (suspects.stream().allMatch(this::isReachable)) {
                transferLimiter.noteCongestion();
              }
            });
  }

  /**
   * Has every node connect to every other, so that no shuffle waits or pays for the handshakes. A
   * wide pod does without, because its nodes send each other frames.
   */
  public CompletableFuture<Void> introduce() {
    List<Integer> nodes = isWide() ? List.of() : reachableMembers();
    ShuffleRequest.Builder probe =
        Messages.request().setProbe(Probe.newBuilder().addAllPeers(nodes));
    return CompletableFuture.allOf(
        nodes.stream()
            .map(node -> call(node, probe, control).exceptionally(failure -> null))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Are there too many nodes for each to keep a connection to every other? From any thread. */
  public boolean isWide() {
    return members().size() > TcpCalls.MAX_MESHED_NODES;
  }

  /** Says where the driver runs. Rows that go to one node go there, for it may be their reader. */
  public void setHome(int node) {
    home = node;
  }

  /** Says which nodes are mirrored pairs. From then on, stages deal their partitions to pairs. */
  public void setPairs(List<List<Integer>> pairs) {
    this.pairs = pairs;
  }

  /** From any thread. It is empty unless the pod stores a mirrored table. */
  public List<List<Integer>> pairs() {
    return pairs;
  }

  /** Says that one process runs the tasks of all nodes. */
  public void shareAnExecutor() {
    sharesAnExecutor = true;
  }

  public boolean sharesAnExecutor() {
    return sharesAnExecutor;
  }

  /** While that is true, nodes that answer are pinged seldom: a pool may have hundreds. */
  public void setIdleWhen(BooleanSupplier idle) {
    this.idle = idle;
  }

  /** The link's rate, or the pod's share of it. */
  public void setLink(double bytesPerSecond) {
    transferLimiter.setLink(bytesPerSecond, members().size());
  }

  /** Without multicast, the computed load counts a frame once for each of its receivers. */
  public void setMulticast(boolean works) {
    hasMulticast = works;
  }

  public boolean hasMulticast() {
    return hasMulticast;
  }

  /** How much heap the node's daemon has for lists of pieces, or 0 if it has named no limit. */
  public long pieceBudgetBytes(int node) {
    return states.get(node).pieceBudgetBytes;
  }

  void setPieceBudgetBytes(int node, long bytes) {
    states.get(node).pieceBudgetBytes = bytes;
  }

  public ExecutorHeaps heaps() {
    return heaps;
  }

  public IsolatedNodes isolatedNodes() {
    return isolatedNodes;
  }

  public CoreUse cores() {
    return cores;
  }

  public PassQueue passQueue() {
    return passQueue;
  }

  public TransferLimiter transferLimiter() {
    return transferLimiter;
  }

  public boolean isIdle() {
    return idle.getAsBoolean();
  }

  boolean isHome(int node) {
    return home != null && home == node;
  }

  public Optional<Integer> home() {
    return Optional.ofNullable(home).filter(this::isAvailable);
  }

  /** Could it run a task, if only slowly? */
  public boolean canWork(int node) {
    return isReachable(node) && states.get(node).hasExecutor;
  }

  public boolean isAvailable(int node) {
    return canWork(node)
        && !states.get(node).isExecutorSilent
        && !slowNodes.isTolerated(node)
        && !isBenched(node)
        && !isDraining(node);
  }

  /** Why each member that is not available is not, for the operator. */
  public Map<Integer, String> troubles() {
    return members().stream()
        .map(Member::node)
        .filter(node -> !isAvailable(node))
        .collect(Collectors.toMap(node -> node, this::trouble));
  }

  private String trouble(int node) {
    if (isSlow(node) || slowNodes.isTolerated(node)) {
      return "its network is much slower than its peers'";
    } else if (!isReachable(node)) {
      return "its driver or its peers cannot reach it";
    } else if (states.get(node).isExecutorSilent) {
      return "its executor does not answer";
    }
    return canWork(node) ? states.get(node).benchedBecause : "it has no executor";
  }

  private boolean isBenched(int node) {
    return loop.nowMillis() < states.get(node).benchedUntilMillis;
  }

  /** Changes whenever the node may have been restarted, perhaps with another disk. */
  public int outages(int node) {
    return states.get(node).reachability.outages();
  }

  public void setHasExecutor(int node, boolean hasExecutor) {
    states.get(node).hasExecutor = hasExecutor;
  }

  /**
   * While an executor is silent its work goes to other nodes. Its running tasks are not withdrawn,
   * since it may only be collecting garbage.
   */
  public void setExecutorSilent(int node, boolean isSilent) {
    states.get(node).isExecutorSilent = isSilent;
  }

  public void recordRunningTask(int node) {
    states.get(node).ranTaskAtMillis = loop.nowMillis();
  }

  /**
   * The deadline for starting a task. A queue may be long, but a node that has one must be running
   * something. That does not hold where other pods can keep a shared executor busy.
   */
  public void recordQueuedTask(int node, long queuedAtMillis) {
    long idleMillis = loop.nowMillis() - Math.max(queuedAtMillis, states.get(node).ranTaskAtMillis);
    if (idleMillis > MAX_IDLE_WITH_QUEUE_MILLIS && !sharesAnExecutor) {
      bench(node, "its tasks do not start");
    }
  }

  public void succeeded(int node) {
    states.get(node).failuresInARow = 0;
  }

  /** Takes note of a task's failure. A node that looks well but finishes nothing is benched. */
  public void failed(int node, String reason) {
    State state = states.get(node);
    long now = loop.nowMillis();
    if (canWork(node)
        && (state.failuresInARow == 0 || now >= state.failedAtMillis + BURST_MILLIS)) {
      state.failedAtMillis = now;
      if (++state.failuresInARow >= MAX_FAILURES_IN_A_ROW) {
        bench(node, "its tasks keep failing: " + reason);
      }
    }
  }

  /** Takes note that a task ran this much longer than it was allowed, or shorter if negative. */
  public void lagged(int node, long millis) {
    State state = states.get(node);
    state.lagMillis = Math.max(0, state.lagMillis + millis);
    if (state.lagMillis > MAX_LAG_MILLIS_PER_CORE * capacity(node)) {
      bench(node, "it is much slower than its peers");
    }
  }

  /** Gives a node no work for a while that others can do, and for longer each time. */
  public void bench(int node, String reason) {
    State state = states.get(node);
    state.lagMillis = 0;
    double all = 0;
    double benched = 0;
    for (Member each : members()) {
      all += each.capacity();
      benched += isBenched(each.node()) ? each.capacity() : 0;
    }
    if (!isBenched(node)
        && (benched == 0 || benched + capacity(node) <= MAX_CAPACITY_BENCHED * all)) {
      LOG.warn(
          "{} gets no new work for {} s: {}", name(node), state.nextBenchMillis / 1000, reason);
      if (state.benchedUntilMillis + LONGEST_BENCH_MILLIS < loop.nowMillis()) {
        state.nextBenchMillis = FIRST_BENCH_MILLIS;
      }
      state.benchedBecause = reason;
      state.benchedUntilMillis = loop.nowMillis() + state.nextBenchMillis;
      state.nextBenchMillis = Math.min(LONGEST_BENCH_MILLIS, 2 * state.nextBenchMillis);
    }
  }

  /** Forgets how the nodes have done so far: a slow start says nothing of them. */
  public void pardonAll() {
    for (State state : states.values()) {
      state.lagMillis = 0;
      state.failuresInARow = 0;
      state.benchedUntilMillis = Long.MIN_VALUE;
      state.nextBenchMillis = FIRST_BENCH_MILLIS;
    }
  }

  /** Has the nodes that answer delete these stages, or all but these. */
  public void drop(boolean allBut, List<Digest> stages) {
    DropStages.Builder drop = DropStages.newBuilder().setEpoch(epoch).setAllBut(allBut);
    stages.forEach(stage -> drop.addStages(Messages.bytes(stage)));
    reachableMembers().forEach(node -> call(node, Messages.request().setDropStages(drop), control));
  }

  /**
   * Tells the nodes that answer which stages are in use. They may evict any other.
   *
   * @param keepMillis for how long after its last use a stage is kept, or 0 for no limit
   */
  public void sweep(List<Digest> inUse, long keepMillis) {
    sendSweep(inUse, keepMillis, false);
  }

  /**
   * Like {@link #sweep}, and completes with the stages that are left, unless too few nodes answer.
   */
  public CompletableFuture<Optional<Set<Digest>>> sweepAndList(
      List<Digest> inUse, long keepMillis) {
    Set<Digest> kept = new HashSet<>();
    boolean isMostlyUp = 2 * reachableMembers().size() > members().size();
    return CompletableFuture.allOf(
            sendSweep(inUse, keepMillis, true).stream()
                .map(call -> call.thenApply(answer -> Messages.parse(KeptStages.parser(), answer)))
                .map(call -> call.thenApply(KeptStages::getStagesList))
                .map(
                    call ->
                        call.thenAccept(ids -> ids.forEach(id -> kept.add(Messages.digest(id)))))
                .toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> Optional.of(kept).filter(it -> isMostlyUp && failure == null));
  }

  private List<CompletableFuture<byte[]>> sendSweep(
      List<Digest> inUse, long keepMillis, boolean listsKept) {
    SweepStages.Builder sweep =
        SweepStages.newBuilder()
            .setEpoch(epoch)
            .setSequence(++sweeps)
            .addAllInUse(inUse.stream().map(Messages::bytes).toList())
            .setKeepMillis(keepMillis)
            .setListsKept(listsKept);
    return reachableMembers().stream()
        .map(node -> call(node, Messages.request().setSweepStages(sweep), control))
        .toList();
  }
}
