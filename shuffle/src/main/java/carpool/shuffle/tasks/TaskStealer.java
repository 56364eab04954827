package carpool.shuffle.tasks;

import carpool.shuffle.health.CoreUse;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Lets nodes that have a free core take tasks from the ends of other nodes' queues, and nodes with
 * short queues take those that a fault has heaped on another. A task moves only before it starts,
 * so no work is repeated, and only if its rows would arrive well before its turn. Replicas stay,
 * for they are useful only where they are. See journal/task-stealing.md.
 */
final class TaskStealer<R> {
  /** A smaller gain is within the noise of the estimate. */
  private static final long MIN_GAIN_MILLIS = 1_500;

  /** Tasks may wait this long for their launch on a node that has a core for them. */
  private static final long LAUNCH_MILLIS = 1_000;

  /** Tasks that stand in for no absent node may fetch this part of the stage's input. */
  private static final double FETCHED_PART = 0.03;

  /** A wait behind other stages' tasks is a rougher guess, so it counts only from this length. */
  private static final long MIN_BACKLOG_MILLIS = 10_000;

  /** Fetching a share from all of a wide pod's nodes, and sorting it, can take as long as this. */
  private static final long MIN_WAIT_TO_FETCH_MILLIS = 30_000;

  private static final int MAX_MOVES_OF_AN_INPUT = 2;

  /** Each try looks at every node, and a pod may have hundreds. */
  private static final int MAX_TRIES_A_TICK = 32;

  private record Waiting<R>(Task<R> task, long waitMillis, boolean mayFetch) {}

  private record Move(int node, long fetchedBytes) {}

  private final NodeTracker pod;
  private final Work<R> work;
  private final TaskSet<R> tasks;
  private final TaskPlacement<R> placement;
  private final StragglerDetector stragglers;
  private Long budgetBytes;

  /** When the link will have carried the rows of the tasks that have moved so far. */
  private long fetchedAtMillis = Long.MIN_VALUE;

  TaskStealer(
      NodeTracker pod,
      Work<R> work,
      TaskSet<R> tasks,
      TaskPlacement<R> placement,
      StragglerDetector stragglers) {
    this.pod = pod;
    this.work = work;
    this.tasks = tasks;
    this.placement = placement;
    this.stragglers = stragglers;
  }

  /**
   * This does not wait for an idle core. By then the running stages would all be waiting for the
   * same node, and no new one could start meanwhile.
   */
  void spreadExcess() {
    long nowMillis = pod.clock().nowMillis();
    List<Task<R>> excess = tasks.cutter.waitingExcess();
    if (excess.isEmpty() || pod.sharesAnExecutor() || !pod.isShortOfNodes()) {
      return;
    }
    excess.stream()
        .filter(task -> !tasks.isStopped() && hasItsRows(task) && isMovable(task))
        .limit(MAX_TRIES_A_TICK)
        .forEach(
            task ->
                cheapestMove(task, node -> gainMillis(task, node) > MIN_GAIN_MILLIS)
                    .ifPresent(
                        move -> tryMove(task, move, gainMillis(task, move.node), nowMillis)));
  }

  /** How much sooner the node would end its queue with this task than the task's own node does. */
  private long gainMillis(Task<R> task, int node) {
    CoreUse cores = pod.cores();
    double rounds = cores.tasksPerCore(task.node(), 0) - Math.max(1, cores.tasksPerCore(node, 1));
    return pod.takesOthersTasks(node) ? (long) (rounds * cores.recentTaskMillis()) : 0;
  }

  void feedIdleNodes(long nowMillis) {
    // A shared executor has one queue for all its nodes.
    if (pod.sharesAnExecutor() || !stragglers.hasSample()) {
      return;
    }
    Set<Integer> idle = new HashSet<>(pod.cores().nodesWithAFreeCore());
    if (idle.isEmpty()) {
      return;
    }
    List<Waiting<R>> waiting = movableTasks(nowMillis);
    waiting.sort(Comparator.comparingLong(it -> -it.waitMillis));
    for (Waiting<R> one : waiting.subList(0, Math.min(MAX_TRIES_A_TICK, waiting.size()))) {
      if (!idle.isEmpty() && !tasks.isStopped()) {
        Predicate<Integer> isIdle = idle::contains;
        cheapestMove(one.task, isIdle.or(hasFarShorterQueue(one.task, nowMillis)))
            .filter(move -> one.mayFetch || move.fetchedBytes == 0)
            .ifPresent(move -> tryMove(one.task, move, one.waitMillis, nowMillis));
        idle.removeIf(node -> !pod.cores().hasFreeCore(node));
      }
    }
  }

  /** Otherwise each stage would have the same rows fetched by another idle node. */
  private Predicate<Integer> hasFarShorterQueue(Task<R> task, long nowMillis) {
    if (backlogMillis(task, nowMillis) == 0) {
      return node -> false;
    }
    double half = pod.cores().tasksPerCore(task.node(), 0) / 2;
    return node -> pod.cores().tasksPerCore(node, 1) <= half && pod.takesOthersTasks(node);
  }

  /**
   * How long the task may yet wait behind all stages' tasks, or 0 if not long. On a wide pod a
   * stage has a task or two on each node, and a slow node's queue is those of twenty stages. Their
   * order is Spark's, so a task is taken to wait no longer than it has. See journal/long-tail.md.
   */
  private long backlogMillis(Task<R> task, long nowMillis) {
    if (!pod.isWide() || !waitsForACore(task, nowMillis - MIN_BACKLOG_MILLIS)) {
      return 0;
    }
    double queueMillis = pod.cores().tasksPerCore(task.node(), -1) * pod.cores().recentTaskMillis();
    return queueMillis < MIN_BACKLOG_MILLIS
        ? 0
        : Math.min((long) queueMillis, nowMillis - task.queuedAtMillis());
  }

  /** A task waits for this stage's tasks that are ahead of it, or for its node's backlog. */
  private List<Waiting<R>> movableTasks(long nowMillis) {
    Map<Integer, Long> aheadMillisByNode = new HashMap<>();
    for (Task<R> task : tasks.started()) {
      // One that is overdue is taken to need as long again.
      long leftMillis = Math.abs(typicalMillis(task) - task.runningMillis());
      aheadMillisByNode.merge(task.node(), leftMillis, Long::sum);
    }
    List<Waiting<R>> waiting = new ArrayList<>();
    boolean linkHasRoom = pod.isWide() && pod.network().linkHasRoom();
    for (var queue : tasks.queuesByNode().entrySet()) {
      long aheadMillis = aheadMillisByNode.getOrDefault(queue.getKey(), 0L);
      double cores = pod.capacity(queue.getKey());
      for (Task<R> task : queue.getValue()) {
        long ownMillis = (long) (aheadMillis / cores);
        long backlogMillis = backlogMillis(task, nowMillis);
        boolean isWorthAFetch =
            backlogMillis > 0
                && linkHasRoom
                && waitsForACore(task, nowMillis - MIN_WAIT_TO_FETCH_MILLIS);
        long waitMillis = Math.max(ownMillis, backlogMillis);
        if (waitMillis > MIN_GAIN_MILLIS && waitsForACore(task, nowMillis) && isMovable(task)) {
          waiting.add(
              new Waiting<>(task, waitMillis, isWorthAFetch || ownMillis > MIN_GAIN_MILLIS));
        }
        aheadMillis += typicalMillis(task);
      }
    }
    return waiting;
  }

  private long typicalMillis(Task<R> task) {
    return stragglers.typicalMillis(tasks.attemptOf(task).bytes);
  }

  private boolean waitsForACore(Task<R> task, long nowMillis) {
    return task.queuedAtMillis() != Task.NOT_STARTED
        && task.queuedAtMillis() < nowMillis - LAUNCH_MILLIS;
  }

  /** Rows that are on their way to its node would have been sent in vain. */
  private boolean hasItsRows(Task<R> task) {
    return task.queuedAtMillis() != Task.NOT_STARTED
        || task.inputs().stream().allMatch(input -> work.bytesToFetch(input, task.node()) == 0);
  }

  private boolean isMovable(Task<R> task) {
    return tasks.allInputsOf(
        task,
        input ->
            !input.hasResult
                && input.running.size() == 1
                && input.heldNodes.size() < MAX_MOVES_OF_AN_INPUT);
  }

  private Optional<Move> cheapestMove(Task<R> task, Predicate<Integer> hasRoom) {
    List<Integer> nodes = new ArrayList<>(placement.candidates(task.inputs().get(0)));
    nodes.removeIf(hasRoom.negate());
    for (int index : task.inputs()) {
      if (!nodes.isEmpty()) {
        Set<Integer> candidates = new HashSet<>(placement.candidates(index));
        nodes.removeIf(node -> !candidates.contains(node) || !placement.mayAlsoTry(index, node));
      }
    }
    return nodes.stream()
        .map(node -> new Move(node, work.bytesToDeliver(task.inputs(), node)))
        .min(
            Comparator.comparingLong(Move::fetchedBytes)
                .thenComparingDouble(move -> pod.cores().tasksPerCore(move.node, 1)));
  }

  private void tryMove(Task<R> task, Move move, long waitMillis, long nowMillis) {
    double linkBytesPerMilli = pod.transferLimiter().linkBytesPerSecond() / 1000;
    long arrivalMillis =
        move.fetchedBytes == 0
            ? nowMillis
            : Math.max(nowMillis, fetchedAtMillis) + (long) (move.fetchedBytes / linkBytesPerMilli);
    if (arrivalMillis + MIN_GAIN_MILLIS < nowMillis + waitMillis
        && mayFetch(task, move)
        && task.preventStart()) {
      budgetBytes = Math.max(0, budgetBytes() - move.fetchedBytes);
      fetchedAtMillis = Math.max(fetchedAtMillis, arrivalMillis);
      tasks.withdraw(task);
      task.inputs().forEach(input -> tasks.input(input).recordLeavingQueue(task.node()));
      tasks.launch(Map.of(move.node, task.inputs()));
    }
  }

  /** A node that only lags is no failure, and many stages may read one shuffle. */
  private boolean mayFetch(Task<R> task, Move move) {
    List<Integer> absentees = tasks.cutter.absentees(task.node(), task.inputs());
    return absentees.stream().anyMatch(pod::hasFailed)
        || (move.fetchedBytes <= budgetBytes() || !absentees.isEmpty())
            && work.canAffordToDeliver(task.inputs(), move.node);
  }

  private long budgetBytes() {
    if (budgetBytes == null) {
      long inputBytes = IntStream.range(0, work.inputs()).mapToLong(work::bytes).sum();
      budgetBytes = (long) (FETCHED_PART * inputBytes);
    }
    return budgetBytes;
  }
}
