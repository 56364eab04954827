package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Cuts a node's inputs into enough tasks to use its cores, of about equal bytes. */
final class TaskCutter {
  /** Launching a task crosses the link, so small inputs share one. */
  private static final long SMALL_TASK_BYTES = 1 << 20;

  private static final long LARGE_TASK_BYTES = 24 << 20;

  /**
   * Beyond about this many for a stage, tasks grow instead. The driver keeps a few kilobytes for
   * each task, and looks at every unfinished one four times a second.
   */
  private static final int MAX_TASKS = 20_000;

  private TaskCutter() {}

  /**
   * @param runsAlone tells the inputs that must not share a task
   */
  static <R> List<Task<R>> cut(
      NodeTracker pod, Work<R> work, int node, List<Integer> inputs, Predicate<Integer> runsAlone) {
    return Stream.concat(
            inputs.stream().filter(runsAlone).map(List::of),
            shares(pod, work, node, inputs.stream().filter(runsAlone.negate()).toList()).stream())
        .map(share -> new Task<R>(node, share, pod.loop()))
        .toList();
  }

  private static Collection<List<Integer>> shares(
      NodeTracker pod, Work<?> work, int node, List<Integer> inputs) {
    long total = inputs.stream().mapToLong(input -> work.bytes(input) + 1).sum();
    long cores = (long) Math.ceil(pod.capacity(node));
    double podCores = pod.members().stream().mapToDouble(Member::capacity).sum();
    long maxRounds = (long) Math.ceil(MAX_TASKS / podCores);
    long rounds = Math.min(maxRounds, (total - 1) / (LARGE_TASK_BYTES * cores) + 1);
    long count = Math.min(cores * rounds, (total - 1) / SMALL_TASK_BYTES + 1);
    Map<Long, List<Integer>> shares = new TreeMap<>();
    long before = 0;
    for (int input : inputs) {
      long bytes = work.bytes(input) + 1;
      long share = (long) ((before + bytes / 2.0) / total * count);
      shares.computeIfAbsent(share, key -> new ArrayList<>()).add(input);
      before += bytes;
    }
    return shares.values();
  }
}
