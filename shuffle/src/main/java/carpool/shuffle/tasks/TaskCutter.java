package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Cuts each node's inputs into enough tasks to use its cores, of about equal bytes. Inputs that a
 * fault has heaped on a node get smaller tasks, which the {@link TaskStealer} can hand out singly.
 */
final class TaskCutter<R> {
  /** Launching a task crosses the link, so small inputs share one. */
  private static final long SMALL_TASK_BYTES = 1 << 20;

  private static final long LARGE_TASK_BYTES = 24 << 20;

  /**
   * Beyond about this many for a stage, tasks grow instead. The driver keeps a few kilobytes for
   * each task, and looks at every unfinished one four times a second.
   */
  private static final int MAX_TASKS = 20_000;

  /** One node's excess is cut into at most so many tasks for each core of the pod. */
  private static final int FINE_TASKS_A_CORE = 4;

  /** A node that has this many times the median node's bytes for each core has too many. */
  private static final double OVERLOAD = 1.25;

  private final NodeTracker pod;
  private final Work<R> work;
  private final Predicate<Integer> runsAlone;
  private final Set<Task<R>> excessTasks = new LinkedHashSet<>();

  /**
   * @param runsAlone tells the inputs that must not share a task
   */
  TaskCutter(NodeTracker pod, Work<R> work, Predicate<Integer> runsAlone) {
    this.pod = pod;
    this.work = work;
    this.runsAlone = runsAlone;
  }

  List<Task<R>> cut(Map<Integer, List<Integer>> inputsByNode) {
    return cut(inputsByNode, node -> Double.POSITIVE_INFINITY);
  }

  /**
   * For inputs that run on one node each. If a node stands in for another and is overloaded, its
   * excess goes last in its queue.
   */
  List<Task<R>> cutExcessFinely(Map<Integer, List<Integer>> inputsByNode) {
    double[] loads =
        inputsByNode.entrySet().stream()
            .mapToDouble(mine -> bytesOf(mine.getValue()) / pod.capacity(mine.getKey()))
            .sorted()
            .toArray();
    return cut(
        inputsByNode,
        node ->
            absentees(node, inputsByNode.get(node)).isEmpty()
                ? Double.POSITIVE_INFINITY
                : loads[(loads.length - 1) / 2]);
  }

  /**
   * The unavailable nodes whose work has fallen to this one: its partner, and those that should
   * have run these inputs. A wide pod nearly always lacks some node, which is no reason to move the
   * tasks of all the others.
   */
  List<Integer> absentees(int node, List<Integer> inputs) {
    return Stream.concat(pod.pairOf(node).stream(), inputs.stream().map(work::firstCandidate))
        .distinct()
        .filter(it -> !pod.isAvailable(it))
        .toList();
  }

  /** For inputs that come on top of what their nodes have to do. */
  List<Task<R>> cutFinely(Map<Integer, List<Integer>> inputsByNode) {
    return cut(inputsByNode, node -> 0);
  }

  /** The tasks that were cut finely and have not started, oldest first. */
  List<Task<R>> waitingExcess() {
    excessTasks.removeIf(task -> task.hasStarted() || task.outcome().isDone());
    return List.copyOf(excessTasks);
  }

  private List<Task<R>> cut(
      Map<Integer, List<Integer>> inputsByNode, IntToDoubleFunction fairBytesPerCore) {
    double podCores = pod.members().stream().mapToDouble(Member::capacity).sum();
    long maxRounds = (long) Math.ceil(MAX_TASKS / podCores);
    long maxFineTasks =
        (long) Math.min(FINE_TASKS_A_CORE * podCores, MAX_TASKS / (inputsByNode.size() + 1.0));
    List<Task<R>> tasks = new ArrayList<>();
    inputsByNode.forEach(
        (node, inputs) -> {
          List<Integer> sharing = inputs.stream().filter(runsAlone.negate()).toList();
          int fair =
              countWithin(sharing, fairBytesPerCore.applyAsDouble(node) * pod.capacity(node));
          List<Integer> usual = sharing.subList(0, fair);
          List<Integer> excess = sharing.subList(fair, sharing.size());
          Stream.of(
                  inputs.stream().filter(runsAlone).map(List::of).toList(),
                  shares(usual, taskCount(node, usual, maxRounds)))
              .flatMap(Collection::stream)
              .forEach(share -> tasks.add(new Task<>(node, share, pod)));
          for (List<Integer> share :
              shares(excess, Math.max(maxFineTasks, taskCount(node, excess, maxRounds)))) {
            Task<R> task = new Task<>(node, share, pod);
            tasks.add(task);
            excessTasks.add(task);
          }
        });
    return tasks;
  }

  /** How many of the first inputs make about so many bytes. All do, unless they are far more. */
  private int countWithin(List<Integer> inputs, double bytes) {
    if (bytesOf(inputs) <= OVERLOAD * bytes) {
      return inputs.size();
    }
    int count = 0;
    double left = bytes;
    while (count < inputs.size() && bytesOf(inputs.get(count)) / 2.0 < left) {
      left -= bytesOf(inputs.get(count++));
    }
    return count;
  }

  private long taskCount(int node, List<Integer> inputs, long maxRounds) {
    long total = bytesOf(inputs);
    long cores = (long) Math.ceil(pod.capacity(node));
    long rounds = Math.min(maxRounds, (total - 1) / (LARGE_TASK_BYTES * cores) + 1);
    return Math.min(cores * rounds, (total - 1) / SMALL_TASK_BYTES + 1);
  }

  private Collection<List<Integer>> shares(List<Integer> inputs, long count) {
    long total = bytesOf(inputs);
    Map<Long, List<Integer>> shares = new TreeMap<>();
    long before = 0;
    for (int input : inputs) {
      long share = (long) ((before + bytesOf(input) / 2.0) / total * count);
      shares.computeIfAbsent(share, key -> new ArrayList<>()).add(input);
      before += bytesOf(input);
    }
    return shares.values();
  }

  private long bytesOf(List<Integer> inputs) {
    return inputs.stream().mapToLong(this::bytesOf).sum();
  }

  /** An empty input counts a little. */
  private long bytesOf(int input) {
    return work.bytes(input) + 1;
  }
}
