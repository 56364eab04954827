package carpool.shuffle.health;

import carpool.coding.Member;
import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ShuffleRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The driver's view of its nodes. It may be wrong in either direction: that costs time only, since
 * nothing is taken from a node or denied to it for being suspected.
 *
 * <p>It combines what its parts know. {@link PodMembership} lists the nodes, {@link NetworkHealth}
 * judges their networks, and {@link ExecutorHealth} judges their tasks.
 */
public final class NodeTracker {
  private static final long TICK_MILLIS = 250;

  /** A node's name, for messages, and its failure domain. Its capacity is its cores. */
  public record Node(Member member, String name, String host) {}

  private final Loop loop;
  private final AwakeClock clock;
  private final Calls calls;
  private final RandomGenerator random;
  private final long epoch;
  private final Map<Integer, Long> pieceBudgetBytes = new ConcurrentHashMap<>();
  private final PodMembership membership = new PodMembership();
  private final ExecutorHealth executors = new ExecutorHealth(this, membership);
  private final Meter control = new Meter();
  private final StageSweeper sweeper = new StageSweeper(this, control);
  private final ExecutorHeaps heaps = new ExecutorHeaps();
  private final IsolatedNodes isolatedNodes = new IsolatedNodes();
  private final CoreUse cores = new CoreUse(this);
  private final FaultLog faultLog = new FaultLog(this);
  private final Fencing fencing = new Fencing(this);
  private final KnownStages knownStages = new KnownStages();
  private final PassQueue passQueue = new PassQueue();
  private final TransferLimiter transferLimiter = new TransferLimiter(() -> loop().nowMillis());
  private final PendingTransfers transfers = new PendingTransfers();
  private final NetworkHealth network = new NetworkHealth(this, transfers, control);
  private volatile List<List<Integer>> pairs = List.of();
  private Integer home;
  private boolean isHomeOffTheLink;
  private boolean sharesAnExecutor;
  private ExclusiveTurns exclusiveTurns = new ExclusiveTurns();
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
    loop.execute(() -> membership.membersAndNeighbours().forEach(network::startPinging));
    loop.execute(this::tick);
  }

  private void tick() {
    loop.schedule(TICK_MILLIS, this::tick);
    clock.tick();
    network.tick();
    fencing.tick();
    faultLog.tick();
  }

  private void watch(Node node, boolean isMember) {
    network.add(node.member.node(), isMember);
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
    if (!network.knows(node.member.node())) {
      watch(node, isMember);
      network.startPinging(node.member.node());
    }
  }

  /** From now on it is no member, and never reachable. Stages under way may still name it. */
  public void retire(int node) {
    membership.retire(node);
    network.stopPinging(node);
  }

  public Loop loop() {
    return loop;
  }

  public AwakeClock clock() {
    return clock;
  }

  Calls calls() {
    return calls;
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

  /** The nodes that can be given tasks. */
  public List<Member> availableMembers() {
    return members().stream().filter(member -> isAvailable(member.node())).toList();
  }

  /** Is some member lost, excluded or draining, so that others have its work? */
  public boolean isShortOfNodes() {
    return !members().stream().allMatch(member -> isAvailable(member.node()));
  }

  /**
   * Is the node unavailable, and not just because its executor is late? On an overloaded host that
   * happens to sound nodes, and P6 must hold there too.
   */
  public boolean hasFailed(int node) {
    return !isReachable(node)
        || network.isTolerated(node)
        || membership.isDraining(node)
        || executors.hasFailed(node);
  }

  public boolean hasFailedMembers() {
    return members().stream().anyMatch(member -> hasFailed(member.node()));
  }

  /** Those that are unavailable only because their executors are late. */
  public Stream<Integer> laggingMembers() {
    return members().stream().map(Member::node).filter(it -> !isAvailable(it) && !hasFailed(it));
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

  /** Is it neither {@link NodeState#GONE} nor excluded as too slow? */
  public boolean isReachable(int node) {
    return network.isReachable(node);
  }

  /** Are there too many nodes for each to keep a connection to every other? From any thread. */
  public boolean isWide() {
    return membership.isWide();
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

  /** The node and its partner, if it has one. */
  public List<Integer> pairOf(int node) {
    return pairs.stream().filter(pair -> pair.contains(node)).findAny().orElse(List.of(node));
  }

  /**
   * Says that one process runs the tasks of all nodes.
   *
   * @param turns the same for every pod whose tasks that process runs
   */
  public void shareAnExecutor(ExclusiveTurns turns) {
    exclusiveTurns = turns;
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
    return pieceBudgetBytes.getOrDefault(node, 0L);
  }

  void setPieceBudgetBytes(int node, long bytes) {
    pieceBudgetBytes.put(node, bytes);
  }

  public PodMembership membership() {
    return membership;
  }

  public NetworkHealth network() {
    return network;
  }

  public ExecutorHealth executors() {
    return executors;
  }

  public ExecutorHeaps heaps() {
    return heaps;
  }

  public IsolatedNodes isolatedNodes() {
    return isolatedNodes;
  }

  public ExclusiveTurns exclusiveTurns() {
    return exclusiveTurns;
  }

  public CoreUse cores() {
    return cores;
  }

  public Fencing fencing() {
    return fencing;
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
    return isReachable(node) && executors.isPresent(node);
  }

  /** Is its network slow, while its daemon and its executors answer? That is no failure. */
  public boolean isOnlySlow(int node) {
    return network.isSlowButAnswers(node) && executors.isPresent(node) && !executors.isSilent(node);
  }

  public boolean isAvailable(int node) {
    return isHealthy(node) && !membership.isDraining(node);
  }

  /** May it be given a task that another node has, as a move or as a copy? */
  public boolean takesOthersTasks(int node) {
    return isAvailable(node) && !network.isSuspect(node);
  }

  private boolean isHealthy(int node) {
    return isReachable(node) && !network.isTolerated(node) && executors.isSound(node);
  }

  /** What is wrong with each unhealthy member, for the operator. Draining is no fault. */
  public Map<Integer, String> troubles() {
    return members().stream()
        .map(Member::node)
        .filter(node -> !isHealthy(node))
        .collect(Collectors.toMap(node -> node, this::trouble));
  }

  private String trouble(int node) {
    if (network.isSlow(node) || network.isTolerated(node)) {
      return "its network is much slower than its peers'";
    }
    return isReachable(node) ? executors.trouble(node) : "its driver or its peers cannot reach it";
  }

  /** Has the nodes that answer delete these stages, or all but these. */
  public void drop(boolean allBut, List<Digest> stages) {
    DropStages.Builder drop = DropStages.newBuilder().setEpoch(epoch).setAllBut(allBut);
    stages.forEach(stage -> drop.addStages(Messages.bytes(stage)));
    network
        .reachableMembers()
        .forEach(node -> call(node, Messages.request().setDropStages(drop), control));
  }
}
