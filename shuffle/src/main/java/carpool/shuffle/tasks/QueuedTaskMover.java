package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.CoreUse;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Takes tasks out of the queues of nodes whose cores are held by other stages' long tasks. That may
 * cost a stage some of its coding, so it is done only after several times as long as one of its own
 * tasks takes, and not on a node whose running tasks it must wait for anyway.
 */
final class QueuedTaskMover<R> {
  /** A node is held once it has started no task for this much longer than ours may run. */
  private static final long HELD_AFTER_MILLIS = 10_000;

  /** A task that has not started after this long is waiting for a core, and not for its launch. */
  private static final long LAUNCH_MILLIS = 3_000;

  /** A wait that is so many times too long is ended, even if that may not save any time. */
  private static final int LONG_WAIT_FACTOR = 10;

  private final NodeTracker pod;
  private final CoreUse cores;
  private final TaskSet<R> tasks;
  private final TaskPlacement<R> placement;
  private final StragglerDetector stragglers;

  QueuedTaskMover(
      NodeTracker pod, TaskSet<R> tasks, TaskPlacement<R> placement, StragglerDetector stragglers) {
    this.pod = pod;
    this.cores = pod.cores();
    this.tasks = tasks;
    this.placement = placement;
    this.stragglers = stragglers;
  }

  void leaveHeldNodes(long nowMillis) {
    Set<Integer> staying = new HashSet<>();
    List<Task<R>> waiting = new ArrayList<>();
    long minPatienceMillis = HELD_AFTER_MILLIS + stragglers.roughlyAllowedMillis(0);
    tasks.started().stream()
        .filter(task -> tasks.attemptOf(task).awaited)
        .forEach(task -> staying.add(task.node()));
    tasks
        .queuesByNode()
        .forEach(
            (node, queue) -> {
              if (!staying.contains(node) && cores.heldMillis(node) > minPatienceMillis) {
                queue.stream().filter(task -> isKeptWaiting(task, nowMillis)).forEach(waiting::add);
              }
            });
    boolean hasFreeCore = !waiting.isEmpty() && !cores.nodesWithAFreeCore().isEmpty();
    for (Task<R> task : waiting) {
      if (!tasks.isStopped() && !staying.contains(task.node()) && !leave(task, hasFreeCore)) {
        cores.recordWanted(task.node());
        staying.add(task.node());
      }
    }
  }

  private boolean isKeptWaiting(Task<R> task, long nowMillis) {
    return !task.hasStarted()
        && task.queuedAtMillis() != Task.NOT_STARTED
        && task.queuedAtMillis() < nowMillis - LAUNCH_MILLIS
        && isHeld(task.node(), tasks.attemptOf(task), 1);
  }

  private boolean isHeld(int node, TaskSet.Attempt attempt, int factor) {
    long patienceMillis = HELD_AFTER_MILLIS + stragglers.roughlyAllowedMillis(attempt.bytes);
    return cores.heldMillis(node) > factor * patienceMillis;
  }

  /** Withdraws a queued task, if each of its inputs has a result or somewhere better to run. */
  private boolean leave(Task<R> task, boolean podHadFreeCore) {
    TaskSet.Attempt attempt = tasks.attemptOf(task);
    Predicate<Integer> isMoving = node -> pod.takesOthersTasks(node) && !isHeld(node, attempt, 1);
    boolean isLongHeld = isHeld(task.node(), attempt, LONG_WAIT_FACTOR);
    Predicate<Integer> hasRoom =
        node ->
            node != task.node() && (cores.hasFreeCore(node) || isLongHeld && isMoving.test(node));
    if (!isLongHeld
        && !(podHadFreeCore && pod.members().stream().map(Member::node).anyMatch(hasRoom))) {
      return false;
    }
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    for (int index : task.inputs()) {
      InputState<R> input = tasks.input(index);
      if (input.hasResult) {
        continue;
      }
      // A replica that is under way will soon give it a result.
      if (input.running.stream()
          .filter(other -> other != task && tasks.attemptOf(other).awaited)
          .anyMatch(other -> other.hasStarted() || isMoving.test(other.node()))) {
        return false;
      }
      Optional<Integer> better = betterNode(index, hasRoom, isMoving, isLongHeld);
      if (better.isEmpty()) {
        return false;
      }
      inputsByNode.computeIfAbsent(better.get(), key -> new ArrayList<>()).add(index);
    }
    if (task.preventStart()) {
      tasks.withdraw(task);
      task.inputs().forEach(input -> tasks.input(input).recordLeavingQueue(task.node()));
      tasks.launch(inputsByNode);
    }
    return true;
  }

  /** If all of an input's candidates are held, any node is one: it can fetch the input. */
  private Optional<Integer> betterNode(
      int index, Predicate<Integer> hasRoom, Predicate<Integer> isMoving, boolean isLongHeld) {
    InputState<R> input = tasks.input(index);
    Predicate<Integer> isUntried =
        node -> placement.mayAlsoTry(index, node) && !input.heldNodes.contains(node);
    List<Integer> candidates =
        placement.candidates(index).stream().filter(isUntried.and(hasRoom.or(isMoving))).toList();
    return (candidates.isEmpty() ? pod.members().stream().map(Member::node) : candidates.stream())
        .filter(isUntried.and(hasRoom))
        .findFirst()
        .flatMap(
            node ->
                isLongHeld
                    ? Optional.of(node)
                    : placement.orAHolder(index, node, isUntried.and(isMoving)));
  }
}
