package carpool.shuffle.tasks;

import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.Setback;
import carpool.shuffle.health.SharedLag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Times a stage's running tasks, counts their lateness against their nodes, and starts and ends the
 * copies that {@link SpeculationPolicy} asks for.
 */
final class Speculator<R> {
  private final NodeTracker pod;
  private final TaskSet<R> tasks;
  private final TaskPlacement<R> placement;
  private final StragglerDetector stragglers;

  Speculator(
      NodeTracker pod, TaskSet<R> tasks, TaskPlacement<R> placement, StragglerDetector stragglers) {
    this.pod = pod;
    this.tasks = tasks;
    this.placement = placement;
    this.stragglers = stragglers;
  }

  /** Call it at each tick, before any task is judged: lateness that many nodes share is excused. */
  void recordLags() {
    Map<Integer, Long> lagsByNode = new HashMap<>();
    for (Task<R> task : tasks.started()) {
      if (pod.canWork(task.node())) {
        stragglers
            .expectedMillis(tasks.attemptOf(task).bytes)
            .ifPresent(
                expected ->
                    lagsByNode.merge(task.node(), task.runningMillis() - expected, Math::max));
      }
    }
    stragglers.excuse(SharedLag.of(lagsByNode.values(), pod.members().size()));
    stragglers.excuse(pod.executors().sharedDelayMillis());
  }

  /** A task that is merely on time so far earns its node no credit until it has finished. */
  void chargeLag(Task<R> task, boolean finished) {
    TaskSet.Attempt attempt = tasks.attemptOf(task);
    OptionalLong allowed = stragglers.allowedMillis(attempt.bytes);
    if (allowed.isEmpty()) {
      return;
    }
    long lag = task.runningMillis() - allowed.getAsLong();
    if (lag > 0 || finished) {
      pod.executors().recordLag(task.node(), lag - attempt.lagChargedMillis);
      attempt.lagChargedMillis = lag;
    }
  }

  /**
   * For a running task that may be repeated: gives it a copy, or ends it if it is a copy too many.
   */
  void review(Task<R> task) {
    TaskSet.Attempt attempt = tasks.attemptOf(task);
    if (attempt.isSpeculative && mustYield(task)) {
      tasks.withdraw(task);
      for (int index : task.inputs()) {
        SpeculationPolicy.recordYield(tasks.input(index), pod.clock().nowMillis());
      }
      return;
    }
    boolean isReplica = tasks.allInputsOf(task, input -> input.hasResult);
    SpeculationPolicy.RunningTask running =
        new SpeculationPolicy.RunningTask(
            attempt.bytes,
            task.runningMillis(),
            attempt.lagChargedMillis,
            attempt.awaited,
            isReplica);
    SpeculationPolicy.Action action =
        SpeculationPolicy.decide(running, stragglers, tasks.running().size());
    if (action == SpeculationPolicy.Action.STOP_WAITING || placement.isBetterElsewhere(task)) {
      tasks.recordSetback(task, "its tasks were late").ifPresent(Setback::markAsLateness);
      tasks.stopAwaiting(task);
    } else if (action == SpeculationPolicy.Action.COPY_ON_FREE_CORES) {
      copyOnFreeCores(task);
    }
  }

  /** Otherwise the copies of one long task could take all the cores of a small pod. */
  private boolean mustYield(Task<R> copy) {
    return pod.cores().isWanted(copy.node())
        && tasks.allInputsOf(
            copy, input -> SpeculationPolicy.hasHadItsTurn(input, copy.runningMillis()))
        && tasks.runsElsewhereToo(copy);
  }

  /** The copies are not awaited. The first task to finish shows whether the others are late. */
  private void copyOnFreeCores(Task<R> task) {
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    for (int index : task.inputs()) {
      InputState<R> input = tasks.input(index);
      if (!input.hasResult && input.running.stream().allMatch(Task::hasStarted)) {
        Optional<Integer> node =
            placement.freeCoreForCopy(
                index, SpeculationPolicy.maxFetchedBytes(task.runningMillis()));
        if (node.isPresent()) {
          inputsByNode.computeIfAbsent(node.get(), key -> new ArrayList<>()).add(index);
          SpeculationPolicy.recordCopy(input, task.runningMillis(), pod.clock().nowMillis());
        }
      }
    }
    tasks.launch(inputsByNode).forEach(tasks::stopAwaiting);
  }
}
