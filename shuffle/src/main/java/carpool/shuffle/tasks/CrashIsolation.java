package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.IsolatedNodes;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a stage apart from the others once it keeps losing executors together with them. A crash
 * does not say which task caused it, so the stage may be the cause or a victim. Either way its
 * tasks are retried on nodes of its own, where it neither harms others nor is harmed. That lasts
 * until the inputs that lost the executors have finished.
 *
 * <p>Where the nodes share an executor, or none can be spared, the stage takes a turn with the
 * whole pod instead: see {@link carpool.shuffle.health.ExclusiveTurns}.
 */
final class CrashIsolation {
  private static final int SUSPICIOUS_LOSSES = 3;
  private static final int MAX_EXCUSED_LOSSES = 100;

  /** Then the stage takes another node, since this one may be too small or at fault. */
  private static final int MAX_CRASHES_ON_A_NODE = 4;

  private static final class Crashes {
    int count;
    long lastAtMillis;
  }

  private final NodeTracker pod;
  private final IsolatedNodes nodes;
  private final IsolatedNodes.Stage stage = new IsolatedNodes.Stage();
  private final Map<Integer, Integer> lossesByInput = new HashMap<>();
  private final Set<Integer> suspects = new HashSet<>();
  private final Set<Integer> needingATurn = new HashSet<>();
  private final Map<Integer, Crashes> crashesByOwnNode = new HashMap<>();

  /** The nodes that it has given up after their crashes. It goes round all before it returns. */
  private final Set<Integer> givenUp = new HashSet<>();

  CrashIsolation(NodeTracker pod) {
    this.pod = pod;
    this.nodes = pod.isolatedNodes();
  }

  /** The task has ended with its executor. */
  void recordLoss(Task<?> task) {
    if (pod.sharesAnExecutor()) {
      return;
    }
    long now = pod.clock().nowMillis();
    nodes.recordLoss(stage, task.node(), now);
    stage.hasSharedACrash |= task.wasPreempted();
    for (int input : task.inputs()) {
      if (lossesByInput.merge(input, 1, Integer::sum) >= SUSPICIOUS_LOSSES) {
        suspects.add(input);
      }
    }
    if (isOurs(task.node())) {
      Crashes crashes = crashesByOwnNode.computeIfAbsent(task.node(), node -> new Crashes());
      if (crashes.count == 0 || now - crashes.lastAtMillis >= IsolatedNodes.ONE_CRASH_MILLIS) {
        crashes.lastAtMillis = now;
        if (++crashes.count == MAX_CRASHES_ON_A_NODE) {
          release(task.node());
          givenUp.add(task.node());
        }
      }
    }
  }

  /** A crash has cost the input a try, and it has few left. */
  void requestTurn(int input) {
    if (pod.sharesAnExecutor() || stage.hasSharedACrash && ownNodes().isEmpty() && !mayClaim()) {
      needingATurn.add(input);
      pod.exclusiveTurns().request(stage, pod.loop().nowMillis());
    }
  }

  void recordRunning(Task<?> task) {
    if (!needingATurn.isEmpty() && task.inputs().stream().anyMatch(needingATurn::contains)) {
      pod.exclusiveTurns().recordRunning(stage, pod.loop().nowMillis());
    }
  }

  /** Whether another stage has the whole pod to itself. */
  boolean mustWait() {
    return pod.exclusiveTurns().mustWait(stage, pod.loop().nowMillis());
  }

  boolean hasSharedACrash() {
    return stage.hasSharedACrash;
  }

  int losses(int input) {
    return lossesByInput.getOrDefault(input, 0);
  }

  /** A speculative copy may run beside other stages, and its loss says nothing of the input. */
  boolean excusesLoss(int index, InputState<?> input) {
    return runsInIsolation(input) && losses(index) <= MAX_EXCUSED_LOSSES;
  }

  /**
   * Those of the usual candidates on which the input may run. If none of them can, any other node
   * that it may use is one, since that can fetch the input.
   */
  List<Integer> restrict(int index, InputState<?> input, List<Integer> usual) {
    if (nodes.isEmpty() && !isIsolated() || usual.stream().noneMatch(pod::isReachable)) {
      return usual;
    }
    if (reachable().stream().allMatch(node -> belongsToAnother(node) || givenUp.contains(node))) {
      givenUp.clear();
    }
    Predicate<Integer> isAllowed = node -> !belongsToAnother(node) && !givenUp.contains(node);
    if (isIsolated() && !runsInIsolation(input) && !ownNodes().isEmpty() && !mayClaim()) {
      isAllowed = this::isOurs;
    }
    List<Integer> allowed = new ArrayList<>(usual.stream().filter(isAllowed).toList());
    if (allowed.stream().noneMatch(pod::canWork)) {
      allowed = new ArrayList<>(reachable().stream().filter(isAllowed).toList());
    }
    if (!allowed.isEmpty() && !allowed.get(0).equals(usual.get(0))) {
      Collections.rotate(allowed, -index);
    }
    return allowed.isEmpty() ? usual : allowed;
  }

  /** The input is about to run on the node. */
  void recordPlacement(InputState<?> input, int node) {
    if (isIsolated() && !runsInIsolation(input) && nodes.isOpen(node) && mayClaim()) {
      nodes.claim(stage, node);
    }
  }

  boolean belongsToAnother(int node) {
    return !nodes.isOpen(node) && !isOurs(node);
  }

  void recordSettled(int input) {
    if (needingATurn.remove(input) && needingATurn.isEmpty()) {
      endTurn();
    }
    if (suspects.remove(input) && suspects.isEmpty()) {
      releaseUnless(node -> false);
      givenUp.clear();
    }
  }

  void releaseAll() {
    releaseUnless(node -> false);
    endTurn();
  }

  private void endTurn() {
    pod.exclusiveTurns().leave(stage, pod.loop().nowMillis());
  }

  void releaseUnless(Predicate<Integer> isNeeded) {
    nodes.nodesOf(stage).stream().filter(isNeeded.negate()).forEach(this::release);
  }

  private void release(int node) {
    nodes.release(stage, node);
    crashesByOwnNode.remove(node);
  }

  private boolean isIsolated() {
    return stage.hasSharedACrash && !suspects.isEmpty();
  }

  private boolean runsInIsolation(InputState<?> input) {
    return input.running.stream().anyMatch(task -> task.hasStarted() && isOurs(task.node()));
  }

  /** A stage's first node leaves at least one open to all, and its others leave over half. */
  private boolean mayClaim() {
    List<Integer> all = reachable();
    long openAfterwards = all.stream().filter(nodes::isOpen).count() - 1;
    return ownNodes().isEmpty() ? openAfterwards >= 1 : 2 * openAfterwards > all.size();
  }

  private boolean isOurs(int node) {
    return nodes.belongsTo(stage, node);
  }

  private List<Integer> ownNodes() {
    return nodes.nodesOf(stage).stream().filter(pod::isReachable).toList();
  }

  private List<Integer> reachable() {
    return pod.members().stream().map(Member::node).filter(pod::isReachable).toList();
  }
}
