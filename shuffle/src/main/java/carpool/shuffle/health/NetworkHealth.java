package carpool.shuffle.health;

import carpool.coding.Member;
import carpool.link.Meter;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Probe;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Which daemons the driver and their peers can reach at a useful speed. It combines each node's
 * {@link Reachability} with the {@link SlowNodeDetector}.
 */
public final class NetworkHealth {
  /** A little longer than it takes a driver that is cut off to give up. */
  private static final long MAX_DOUBT_MILLIS = 8_000;

  /** Of a wide pod's nodes, over one in so many are many. */
  static final int PARTS_OF_A_WIDE_POD = 20;

  private static final long BRIEF_SILENCE_MEMORY_MILLIS = 300_000;

  private static final long OVERDUE_MILLIS = 1_500;

  /** Work that is stranded says so again at every tick of its stage. */
  private static final long STRANDED_MILLIS = 1_000;

  private final NodeTracker pod;
  private final PendingTransfers transfers;
  private final Meter control;
  private final SlowNodeDetector slowNodes;
  private final Map<Integer, Reachability> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, Long> brieflySilentAtMillis = new HashMap<>();
  private List<Integer> excludedMembers = List.of();
  private List<Integer> lateMembers = List.of();
  private long strandedAtMillis = Long.MIN_VALUE;
  private BooleanSupplier hasQuorum = () -> true;
  private Long mostSilentSinceMillis;

  NetworkHealth(NodeTracker pod, PendingTransfers transfers, Meter control) {
    this.pod = pod;
    this.transfers = transfers;
    this.control = control;
    this.slowNodes = new SlowNodeDetector(pod);
  }

  /** A neighbour is not told our epoch, which would fence its own pod's driver. */
  void add(int node, boolean isMember) {
    nodes.put(node, new Reachability(pod, node, isMember ? pod.epoch() : 0, control));
  }

  boolean knows(int node) {
    return nodes.containsKey(node);
  }

  void startPinging(int node) {
    nodes.get(node).beat();
  }

  void stopPinging(int node) {
    nodes.get(node).end();
  }

  void tick() {
    excludedMembers = pod.members().stream().map(Member::node).filter(this::isExcluded).toList();
    lateMembers = pod.members().stream().map(Member::node).filter(this::isLate).toList();
    transfers.abandon(this::isExcluded, pod::name);
    slowNodes.tick();
    long answering = reachableMembers().stream().filter(node -> !isSuspect(node)).count();
    if (2 * answering >= pod.members().size() && !haveManyJustFallenSilent()) {
      mostSilentSinceMillis = null;
    } else if (mostSilentSinceMillis == null) {
      mostSilentSinceMillis = pod.loop().nowMillis();
    }
  }

  /**
   * That happens when the driver's own share of a full link overflows. Their queues would be dealt
   * out again, which sends yet more. Nodes that have lately been silent for a moment count too,
   * since the link may strike them one by one. A pod that is not wide has few tasks to lose by
   * that.
   */
  private boolean haveManyJustFallenSilent() {
    if (!pod.isWide()) {
      return false;
    }
    long now = pod.loop().nowMillis();
    boolean isAnySilent = false;
    for (Member member : pod.members()) {
      Reachability node = nodes.get(member.node());
      if (node == null || !node.isFallingSilent()) {
        continue;
      } else if (node.silentMillis() < MAX_DOUBT_MILLIS) {
        brieflySilentAtMillis.put(member.node(), now);
        isAnySilent = true;
      } else {
        brieflySilentAtMillis.remove(member.node());
      }
    }
    brieflySilentAtMillis.values().removeIf(at -> now - at > BRIEF_SILENCE_MEMORY_MILLIS);
    return isAnySilent && brieflySilentAtMillis.size() > pod.members().size() / PARTS_OF_A_WIDE_POD;
  }

  /**
   * Have most nodes, or many of a wide pod, just fallen silent? The fault is then likely the
   * driver's own, and stages pause. Going on with the few that are left would accept outputs that
   * have too few replicas to be coded.
   */
  public boolean isInDoubt() {
    return mostSilentSinceMillis != null
        && pod.loop().nowMillis() - mostSilentSinceMillis < MAX_DOUBT_MILLIS;
  }

  boolean isReachable(int node) {
    return knows(node) && nodes.get(node).isReachable() && !isSlow(node);
  }

  /** Are its answers to the driver late, although it still sends? See {@link NodeState}. */
  public boolean isSuspect(int node) {
    return knows(node) && nodes.get(node).state() == NodeState.SUSPECT;
  }

  private boolean isLate(int node) {
    return knows(node) && nodes.get(node).isLate();
  }

  /** Each ping asks its node whether it still gets bytes from these. */
  List<Integer> lateMembers() {
    return lateMembers;
  }

  void recordSighting(Sighting sighting) {
    if (knows(sighting.getPeer())) {
      nodes.get(sighting.getPeer()).recordSighting(sighting.getSilentMillis());
    }
  }

  List<Integer> reachableMembers() {
    return pod.members().stream().map(Member::node).filter(this::isReachable).toList();
  }

  /** Has the driver given up on the node? Nothing waits for it until it has passed a test. */
  public boolean isExcluded(int node) {
    return knows(node) && (nodes.get(node).hasFailed() || isSlow(node));
  }

  List<Integer> excludedMembers() {
    return excludedMembers;
  }

  /** Is it excluded because its network is much slower than its peers'? */
  public boolean isSlow(int node) {
    return slowNodes.isSlow(node);
  }

  public boolean isSlowButAnswers(int node) {
    return isSlow(node) && nodes.get(node).isReachable();
  }

  /** Is it slow, and reachable only because some work can't do without it? */
  boolean isTolerated(int node) {
    return slowNodes.isTolerated(node);
  }

  /** Excludes a node that ZooKeeper does not hear from, until it answers a ping. */
  public void assumeDown(int node) {
    nodes.get(node).assumeDown();
  }

  /** Excludes a node whose driver could not reach the pod, until it reaches its peers. */
  public void assumeCutOff(int node) {
    nodes.get(node).assumeCutOff();
  }

  /** Excludes a node that an earlier driver found slow, until it passes a test. */
  public void assumeSlow(int node) {
    slowNodes.exclude(node);
  }

  public boolean hasOverdueTransfer() {
    return transfers.oldestAgeMillis(pod.clock().nowMillis()) >= OVERDUE_MILLIS;
  }

  /** Is it less than half used? */
  public boolean linkHasRoom() {
    return slowNodes.linkHasRoom();
  }

  /** The frames and the answers of all members, in the last seconds. */
  public double sentBytesPerSecond() {
    return pod.members().stream().mapToDouble(it -> sentBytesPerSecond(it.node())).sum();
  }

  double sentBytesPerSecond(int node) {
    return knows(node) ? nodes.get(node).sentBytesPerSecond() : 0;
  }

  /** Unlike a node that is slow, or cut off from its peers, it gives the driver no answer. */
  boolean isSilent(int node) {
    return knows(node) && nodes.get(node).isSilent();
  }

  /** Tells a pod that has lost some nodes from a whole pool that stands still. */
  public void setHasQuorumWhen(BooleanSupplier hasQuorum) {
    this.hasQuorum = hasQuorum;
  }

  /**
   * Have all these nodes gone down in a pool that otherwise works? A node that this driver has
   * never heard from may still be starting, as after a power cut.
   */
  public boolean haveAllGoneDown(List<Integer> some) {
    return some.stream().allMatch(node -> isSilent(node) && nodes.get(node).hasEverAnswered())
        && hasQuorum.getAsBoolean();
  }

  long silentMillis(int node) {
    return nodes.get(node).silentMillis();
  }

  /** Changes whenever the node may have been restarted, perhaps with another disk. */
  public int outages(int node) {
    return nodes.get(node).outages();
  }

  /** Says that some work needs one of these nodes and that none can do it. A slow one then must. */
  public void fallBackOn(List<Integer> needed) {
    strandedAtMillis = pod.loop().nowMillis();
    needed.stream().filter(this::isSlow).findFirst().ifPresent(slowNodes::tolerate);
  }

  /** Is some work waiting because none of the nodes that it needs can do it? */
  boolean hasStrandedWork() {
    return strandedAtMillis > pod.loop().nowMillis() - STRANDED_MILLIS;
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
                .map(node -> nodes.get(node).examine())
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (suspects.stream().allMatch(this::isReachable)) {
                pod.transferLimiter().noteCongestion();
              }
            });
  }

  /**
   * Has every node connect to every other, so that no shuffle waits or pays for the handshakes. A
   * wide pod does without, because its nodes send each other frames.
   */
  public CompletableFuture<Void> introduce() {
    List<Integer> peers = pod.isWide() ? List.of() : reachableMembers();
    ShuffleRequest.Builder probe =
        Messages.request().setProbe(Probe.newBuilder().addAllPeers(peers));
    return CompletableFuture.allOf(
        peers.stream()
            .map(node -> pod.call(node, probe, control).exceptionally(failure -> null))
            .toArray(CompletableFuture<?>[]::new));
  }
}
