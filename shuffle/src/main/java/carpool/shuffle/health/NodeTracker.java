package carpool.shuffle.health;

import carpool.coding.Member;
import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.TcpCalls;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Probe;
import carpool.shuffle.protocol.ShuffleRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The driver's view of its nodes. It may be wrong in either direction: that costs time only, since
 * nothing is taken from a node or denied to it for being suspected.
 *
 * <p>It combines what its parts know. {@link PodMembership} lists the nodes, {@link Reachability}
 * and {@link SlowNodeDetector} judge their networks, and {@link ExclusionPolicy} judges their
 * tasks.
 */
public final class NodeTracker {
  /** A little longer than it takes a driver that is cut off to give up. */
  private static final long MAX_DOUBT_MILLIS = 8_000;

  private static final long TICK_MILLIS = 250;

  /** A node's name, for messages, and its failure domain. Its capacity is its cores. */
  public record Node(Member member, String name, String host) {}

  private static final class State {
    Reachability reachability;
    boolean hasExecutor;
    boolean isExecutorSilent;
    long pieceBudgetBytes;
  }

  private final Loop loop;
  private final AwakeClock clock;
  private final Calls calls;
  private final RandomGenerator random;
  private final long epoch;
  private final Map<Integer, State> states = new ConcurrentHashMap<>();
  private final PodMembership membership = new PodMembership();
  private final ExclusionPolicy exclusions = new ExclusionPolicy(membership);
  private final Meter control = new Meter();
  private final StageSweeper sweeper = new StageSweeper(this, control);
  private final ExecutorHeaps heaps = new ExecutorHeaps();
  private final IsolatedNodes isolatedNodes = new IsolatedNodes();
  private final CoreUse cores = new CoreUse(this);
  private final FaultLog faultLog = new FaultLog(this);
  private final KnownStages knownStages = new KnownStages();
  private final PassQueue passQueue = new PassQueue();
  private final TransferLimiter transferLimiter = new TransferLimiter(() -> loop().nowMillis());
  private final PendingTransfers transfers = new PendingTransfers();
  private final SlowNodeDetector slowNodes = new SlowNodeDetector(this, transfers);
  private List<Integer> excludedMembers = List.of();
  private long strandedAtMillis = Long.MIN_VALUE;
  private Long mostSilentSinceMillis;
  private volatile List<List<Integer>> pairs = List.of();
  private Integer home;
  private boolean isHomeOffTheLink;
  private boolean sharesAnExecutor;
  private boolean hasMulticast = true;
  private BooleanSupplier idle = () -> false;

  /** From any thread. */
  public NodeTracker(List<Node> nodes, long epoch, Loop loop, Calls calls, RandomGenerator random) {
    this(nodes, List.of(), epoch, loop, calls, random);
  }

  /**
   * @param neighbours nodes of other pods that may keep an output's second copy, and do nothing
   *     else
   */
  public NodeTracker(
      List<Node> nodes,
      List<Node> neighbours,
      long epoch,
      Loop loop,
      Calls calls,
      RandomGenerator random) {
    this.loop = loop;
    this.clock = new AwakeClock(loop);
    this.calls = calls;
    this.random = random;
    this.epoch = epoch;
    nodes.forEach(node -> watch(node, true));
    neighbours.forEach(node -> watch(node, false));
    loop.execute(
        () -> membersAndNeighbours().forEach(node -> states.get(node).reachability.beat()));
    loop.execute(this::tick);
  }

  private void tick() {
    loop.schedule(TICK_MILLIS, this::tick);
    clock.tick();
    excludedMembers = members().stream().map(Member::node).filter(this::isExcluded).toList();
    transfers.abandon(this::isExcluded, this::name);
    slowNodes.tick();
    faultLog.tick();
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
    state.reachability = new Reachability(this, node.member.node(), isMember ? epoch : 0, control);
    states.put(node.member.node(), state);
    membership.add(node, isMember);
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
      states.get(node.member.node()).reachability.beat();
    }
  }

  /**
   * They change for all nodes when a pool gains its second rack, or is left with one.
   *
   * @param awaited nodes that have never joined. No output waits for a copy in their domains.
   */
  public void setFailureDomains(IntFunction<String> domainOf, List<Integer> awaited) {
    membership.setFailureDomains(domainOf, awaited);
  }

  /** A node that drains is given only the work that no other can do, and no copies. */
  public void setDraining(int node, boolean isDraining) {
    membership.setDraining(node, isDraining);
  }

  public boolean isDraining(int node) {
    return membership.isDraining(node);
  }

  /** From now on it is no member, and never reachable. Stages under way may still name it. */
  public void retire(int node) {
    membership.retire(node);
    states.get(node).reachability.end();
  }

  public Loop loop() {
    return loop;
  }

  public AwakeClock clock() {
    return clock;
  }

  public long epoch() {
    return epoch;
  }

  public long newId() {
    return random.nextLong();
  }

  /** Completes on the loop, and fails once the node is excluded. */
  public CompletableFuture<byte[]> call(int node, ShuffleRequest.Builder request, Meter meter) {
    Meter counted = isOffTheLink(node) ? new Meter() : meter;
    return await(List.of(node), calls.call(node, Messages.encode(request), counted));
  }

  /** A call that tests a node's health, and so goes on while the node is excluded. */
  CompletableFuture<byte[]> probe(int node, ShuffleRequest.Builder request, Meter meter) {
    return onLoop(calls.call(node, Messages.encode(request), meter));
  }

  /** Completes on the loop as the transfer does, or fails once one of its nodes is excluded. */
  public <T> CompletableFuture<T> await(List<Integer> nodes, CompletableFuture<T> transfer) {
    return transfers.add(nodes, onLoop(transfer).copy(), clock.nowMillis());
  }

  public <T> CompletableFuture<T> onLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((value, failure) -> {}, loop);
  }

  /** From any thread. */
  public List<Member> members() {
    return membership.members();
  }

  boolean isMember(int node) {
    return membership.isMember(node);
  }

  public List<Integer> membersAndNeighbours() {
    return membership.membersAndNeighbours();
  }

  List<Integer> reachableMembers() {
    return members().stream().map(Member::node).filter(this::isReachable).toList();
  }

  /** The nodes that can be given tasks. */
  public List<Member> availableMembers() {
    return members().stream().filter(member -> isAvailable(member.node())).toList();
  }

  /** Is some member lost, excluded or draining, so that others have its work? */
  public boolean isShortOfNodes() {
    return !members().stream().allMatch(member -> isAvailable(member.node()));
  }

  public double capacity(int node) {
    return membership.capacity(node);
  }

  public String name(int node) {
    return membership.name(node);
  }

  /** From any thread. Would copies on these two nodes outlive the loss of any one machine? */
  public boolean areApart(int one, int other) {
    return membership.areApart(one, other);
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

  /** Says that what the driver exchanges with its own node stays within their machine. */
  public void keepHomeOffTheLink() {
    isHomeOffTheLink = true;
  }

  /** Whether the driver reaches this node without the link, so that nothing of it is counted. */
  public boolean isOffTheLink(int node) {
    return isHomeOffTheLink && home != null && home == node;
  }

  public KnownStages knownStages() {
    return knownStages;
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

  public FaultLog faultLog() {
    return faultLog;
  }

  public StageSweeper sweeper() {
    return sweeper;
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
    return isHealthy(node) && !isDraining(node);
  }

  private boolean isHealthy(int node) {
    return canWork(node)
        && !states.get(node).isExecutorSilent
        && !slowNodes.isTolerated(node)
        && !exclusions.isExcluded(node, clock.nowMillis());
  }

  /** What is wrong with each unhealthy member, for the operator. Draining is no fault. */
  public Map<Integer, String> troubles() {
    return members().stream()
        .map(Member::node)
        .filter(node -> !isHealthy(node))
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
    return canWork(node) ? exclusions.reason(node) : "it has no executor";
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
    exclusions.recordRunningTask(node, clock.nowMillis());
  }

  /**
   * The deadline for starting a task. A queue may be long, but a node that has one must be running
   * something. That does not hold where other pods can keep a shared executor busy.
   */
  public void recordQueuedTask(int node, long queuedAtMillis) {
    if (!sharesAnExecutor) {
      exclusions.recordQueuedTask(node, queuedAtMillis, clock.nowMillis());
    }
  }

  public void succeeded(int node) {
    exclusions.recordSuccess(node);
  }

  /** Takes note of a task's failure. A node that looks well but finishes nothing is benched. */
  public void failed(int node, String reason) {
    if (canWork(node)) {
      exclusions.recordFailure(node, reason, clock.nowMillis());
    }
  }

  /** Takes note that a task ran this much longer than it was allowed, or shorter if negative. */
  public void lagged(int node, long millis) {
    exclusions.recordLag(node, millis, clock.nowMillis());
  }

  /** Gives a node no work for a while that others can do, and for longer each time. */
  public void bench(int node, String reason) {
    exclusions.exclude(node, reason, clock.nowMillis());
  }

  /** Forgets how the nodes have done so far: a slow start says nothing of them. */
  public void pardonAll() {
    exclusions.readmitAll();
  }

  /** Has the nodes that answer delete these stages, or all but these. */
  public void drop(boolean allBut, List<Digest> stages) {
    DropStages.Builder drop = DropStages.newBuilder().setEpoch(epoch).setAllBut(allBut);
    stages.forEach(stage -> drop.addStages(Messages.bytes(stage)));
    reachableMembers().forEach(node -> call(node, Messages.request().setDropStages(drop), control));
  }
}
