package carpool.shuffle.tasks;

import carpool.shuffle.health.Backlog;
import carpool.shuffle.health.Loop;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets at least one result for every input of a stage, whatever nodes do. It waits for all the
 * replicas that were asked for, but only on nodes that keep up. No wait and no retry is unbounded,
 * except the wait for a running task that must not be repeated (see {@link Reruns}), and for a core
 * while long tasks hold all that the pod has.
 *
 * <p>This class follows the tasks' outcomes and the clock. {@link TaskPlacement} chooses nodes,
 * {@link TaskFailures} applies the {@link RetryPolicy}, {@link Speculator} and {@link
 * QueuedTaskMover} deal with tasks that are late, and {@link TaskStealer} feeds idle nodes.
 */
public final class TaskScheduler<R> {
  private static final Logger LOG = LoggerFactory.getLogger(TaskScheduler.class);
  private static final long TICK_MILLIS = 250;
  private static final long MAX_TICK_MILLIS = 2_000;
  private static final int OUTCOMES_A_TURN = 64;

  /** Placing an input lists all the nodes. So many are listed in one turn of the loop. */
  private static final int CANDIDATES_A_TURN = 300_000;

  private static final long MAX_KEY_SEARCH_MILLIS = 60_000;

  public interface Listener<R> {
    void onResult(int input, int node, R result);

    /** A task has finished on the node, this long after it left the queue. */
    default void onTimed(int node, long millis) {}

    /** The input has a result and no other is awaited. Called again after each {@link #redo}. */
    void onSettled(int input);

    /** The scheduler has stopped. */
    void onFailure(StageFailure failure);
  }

  private final NodeTracker pod;
  private final Work<R> work;
  private final Listener<R> listener;

  /**
   * Where tasks' outcomes are dealt with. Those of a large stage can keep the loop busy for
   * seconds.
   */
  private final Executor outcomes;

  private final TaskSet<R> tasks;
  private final StragglerDetector stragglers;
  private final MemoryRetries memory;
  private final CrashIsolation crashes;
  private final TaskPlacement<R> placement;
  private final TaskFailures<R> failures;
  private final Speculator<R> speculator;
  private final QueuedTaskMover<R> mover;
  private final TaskStealer<R> stealer;
  private boolean advancing;
  private boolean willAdvance;
  private boolean ticking;
  private long tickMillis = TICK_MILLIS;

  public TaskScheduler(NodeTracker pod, Work<R> work, Listener<R> listener) {
    this.pod = pod;
    this.work = work;
    this.listener = listener;
    this.outcomes = isLarge() ? new Backlog(pod.loop(), OUTCOMES_A_TURN) : pod.loop();
    this.tasks = new TaskSet<>(pod, work, this::follow);
    this.stragglers = new StragglerDetector(pod.sharesAnExecutor());
    if (work.mayBeDoneAlready()) {
      stragglers.expectFullWork();
    }
    this.memory = new MemoryRetries(pod, work);
    this.crashes = new CrashIsolation(pod);
    this.placement = new TaskPlacement<>(pod, work, tasks, memory, crashes, stragglers, this::fail);
    this.failures =
        new TaskFailures<>(pod, work, tasks, memory, crashes, this::fail, this::failNamingKey);
    this.speculator = new Speculator<>(pod, tasks, placement, stragglers);
    this.mover = new QueuedTaskMover<>(pod, tasks, placement, stragglers);
    this.stealer = new TaskStealer<>(pod, work, tasks, placement, stragglers);
  }

  /** Runs each input on the nodes given, or anywhere if there are none. Others count as done. */
  public void start(Map<Integer, List<Integer>> nodesByInput) {
    start(nodesByInput, Map.of());
  }

  /**
   * Also runs some inputs that count as done on more nodes, and waits for those as for replicas.
   */
  public void start(
      Map<Integer, List<Integer>> nodesByInput, Map<Integer, List<Integer>> extraReplicas) {
    for (int input = 0; input < tasks.inputCount(); input++) {
      tasks.input(input).hasResult = !nodesByInput.containsKey(input);
    }
    Map<Integer, List<Integer>> all = new HashMap<>(extraReplicas);
    all.putAll(nodesByInput);
    begin(all);
  }

  private void begin(Map<Integer, List<Integer>> nodesByInput) {
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    // TaskPlacement then decides which inputs can afford to leave the nodes that have their rows.
    boolean severalLag = pod.laggingMembers().count() > 1;
    IntConsumer sort =
        input -> {
          List<Integer> nodes = nodesByInput.getOrDefault(input, List.of());
          if (!severalLag || !mustFetch(input, nodes)) {
            nodes.forEach(
                it -> inputsByNode.computeIfAbsent(it, key -> new ArrayList<>()).add(input));
          }
        };
    List<Task<R>> first = new ArrayList<>();
    pod.loop()
        .inSlices(tasks.inputCount(), sort)
        .thenCompose(ignored -> ownTurn())
        .thenRun(() -> first.addAll(cutFirstTasks(nodesByInput, inputsByNode)))
        .thenCompose(
            ignored -> pod.loop().inSlices(first.size(), index -> tasks.add(first.get(index))))
        .thenCompose(ignored -> ownTurn())
        .thenRun(
            () -> {
              first.removeIf(placement::leavesIsolatedNode);
              tasks.run(first);
              stealer.spreadExcess();
              IntStream.range(0, tasks.inputCount())
                  .filter(input -> tasks.input(input).awaited == 0)
                  .forEach(tasks.changed::add);
              advance();
            })
        .exceptionally(this::failUnexpectedly);
  }

  private boolean mustFetch(int input, List<Integer> nodes) {
    return nodes.size() == 1
        && !tasks.input(input).hasResult
        && work.bytesToFetch(input, nodes.get(0)) > 0;
  }

  private boolean isLarge() {
    return work.inputs() > Loop.SLICE;
  }

  /** Before a step that takes long in a large stage. */
  private CompletableFuture<Void> ownTurn() {
    return isLarge() ? pod.loop().later() : CompletableFuture.completedFuture(null);
  }

  private List<Task<R>> cutFirstTasks(
      Map<Integer, List<Integer>> nodesByInput, Map<Integer, List<Integer>> inputsByNode) {
    boolean mayMove =
        pod.isShortOfNodes()
            && nodesByInput.entrySet().stream()
                .allMatch(it -> it.getValue().size() <= 1 && !tasks.input(it.getKey()).hasResult);
    return mayMove ? tasks.cutter.cutExcessFinely(inputsByNode) : tasks.cutter.cut(inputsByNode);
  }

  /**
   * Like {@link #start}, but an input is settled even if its nodes give no result.
   *
   * @param millisPerByte what the same work has taken on other nodes
   */
  public void startOptional(Map<Integer, List<Integer>> nodesByInput, double millisPerByte) {
    stragglers.assume(millisPerByte);
    IntStream.range(0, tasks.inputCount()).forEach(input -> tasks.input(input).hasResult = true);
    begin(nodesByInput);
  }

  /** How long the tasks that finished took, together. */
  public long taskMillis() {
    return stragglers.totalMillis();
  }

  /** The node of the input's newest task, unless all of them have ended. */
  public Optional<Integer> nodeOf(int input) {
    return tasks.input(input).running.stream().map(Task::node).reduce((older, newer) -> newer);
  }

  /** These inputs' results are gone from the nodes named. */
  public void redo(Map<Integer, List<Integer>> nodesByInput) {
    if (work.reruns() == Reruns.NEVER && !nodesByInput.isEmpty()) {
      failures.failRatherThanRepeat(nodesByInput.keySet().iterator().next(), "its result was lost");
    }
    nodesByInput.forEach(
        (input, nodes) -> {
          tasks.input(input).hasResult = false;
          tasks.input(input).settled = false;
          nodes.forEach(node -> tasks.input(input).disappointedBy(node, pod.clock().nowMillis()));
          if (!nodes.isEmpty()) {
            tasks.recordSetback(nodes.get(0), "it lost a task's result", 0, List.of(input));
          }
          tasks.changed.add(input);
        });
    advance();
  }

  /**
   * The node has made this input's result for another scheduler. Tasks on other nodes are still
   * awaited, but the input is not run again if they fail, nor a second time on this node.
   */
  public void acceptResult(int index, int node) {
    InputState<R> input = tasks.input(index);
    input.recordResult(pod.loop().nowMillis());
    tasks.changed.add(index);
    for (Task<R> task : List.copyOf(input.running)) {
      if (task.node() == node && tasks.allInputsOf(task, it -> it.hasResult)) {
        tasks.withdraw(task);
      }
    }
    advance();
  }

  public void stop() {
    tasks.stop();
    crashes.releaseAll();
  }

  /**
   * After a failure, gives up the inputs that were being redone. Each has all its tries again if
   * {@link #redo} names it once more.
   */
  public void resume() {
    for (int index = 0; index < tasks.inputCount(); index++) {
      if (!tasks.input(index).settled) {
        tasks.reset(index);
        memory.release(index);
        crashes.recordSettled(index);
      }
    }
    failures.recordProgress();
    tasks.resume();
  }

  /** Settles what can be, and finds a node for every input that is waiting for none. */
  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    int settled = 0;
    int placed = 0;
    while (!tasks.isStopped() && !tasks.changed.isEmpty() && !pod.network().isInDoubt()) {
      if (settled == Loop.SLICE || placed * pod.members().size() > CANDIDATES_A_TURN) {
        advanceLater();
        break;
      }
      int index = tasks.changed.pollFirst();
      InputState<R> input = tasks.input(index);
      if (input.settled || input.awaited > 0) {
        continue;
      }
      if (input.hasResult) {
        settle(index);
        settled++;
      } else {
        placed++;
        placement
            .place(index)
            .ifPresentOrElse(
                node -> inputsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(index),
                () -> tasks.unplaced.add(index));
      }
    }
    advancing = false;
    if (!inputsByNode.isEmpty()) {
      tasks.launch(tasks.cutter.cutFinely(inputsByNode));
    }
    if (!ticking && tasks.hasWorkLeft()) {
      ticking = true;
      pod.loop()
          .schedule(
              tickMillis,
              () -> ownTurn().thenRun(() -> orFail(() -> tasks.launchTogether(this::tick))));
    }
  }

  /**
   * A driver that takes over a stage may find all its inputs done, which is too many for a turn.
   */
  private void advanceLater() {
    if (!willAdvance) {
      willAdvance = true;
      pod.loop()
          .later()
          .thenRun(
              () -> {
                willAdvance = false;
                orFail(this::advance);
              });
    }
  }

  private void settle(int index) {
    tasks.input(index).settled = true;
    memory.release(index);
    crashes.recordSettled(index);
    for (Task<R> task : List.copyOf(tasks.input(index).running)) {
      if (tasks.allInputsOf(task, input -> input.settled)) {
        tasks.withdraw(task);
      }
    }
    listener.onSettled(index);
  }

  private void follow(Task<R> task) {
    task.outcome().whenCompleteAsync((all, e) -> orFail(() -> ended(task, all, e)), outcomes);
  }

  /** A future would swallow the exception, and the stage would wait for ever. */
  private void orFail(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      failUnexpectedly(e);
    }
  }

  private Void failUnexpectedly(Throwable error) {
    LOG.error("A stage met an unexpected error", error);
    fail(StageFailure.of(error, FailureKind.FINAL));
    return null;
  }

  private void ended(Task<R> task, List<R> results, Throwable failure) {
    TaskSet.Attempt attempt = tasks.attemptOf(task);
    if (attempt == null) {
      return;
    }
    if (task.hasYielded()) {
      queueAgain(task, attempt);
      return;
    }
    if (failure == null && task.hasStarted()) {
      speculator.chargeLag(task, true);
      long millis = task.runningMillis();
      stragglers.record(attempt.bytes, task.elapsedMillis());
      pod.cores().recordFinished(millis);
      listener.onTimed(task.node(), millis);
    }
    if (task.hasStarted()) {
      recordRunning(task);
    }
    if (failure != null) {
      StageFailure known = StageFailure.of(failure, FailureKind.NODE);
      if (known.blame() != FailureKind.JOB && !RetryPolicy.isFatal(known.blame())) {
        tasks.recordSetback(task, known.getMessage());
      }
    }
    tasks.withdraw(task);
    if (failure == null) {
      pod.executors().recordSuccess(task.node());
      failures.recordProgress();
      for (int i = 0; i < results.size() && !tasks.isStopped(); i++) {
        tasks.input(task.inputs().get(i)).recordResult(pod.loop().nowMillis());
        listener.onResult(task.inputs().get(i), task.node(), results.get(i));
      }
      task.forgetResults();
    } else if (task.wasPreempted()) {
      failures.recordPreemption(task);
    } else {
      failures.record(task, StageFailure.of(failure, FailureKind.NODE));
    }
    advance();
  }

  /** On the same node, which has its rows, and whose replica a coded stage counts on. */
  private void queueAgain(Task<R> task, TaskSet.Attempt attempt) {
    boolean wasAwaited = attempt.awaited;
    recordRunning(task);
    tasks.withdraw(task);
    failures.recordYield(task);
    List<Integer> wanted = task.inputs().stream().filter(it -> !tasks.input(it).settled).toList();
    if (wasAwaited && !wanted.isEmpty()) {
      tasks.launch(Map.of(task.node(), wanted));
    }
    advance();
  }

  private void tick() {
    ticking = false;
    if (pod.network().isInDoubt()) {
      advance();
      return;
    }
    if (tasks.unplaced.isEmpty()) {
      crashes.releaseUnless(node -> tasks.running().stream().anyMatch(it -> it.node() == node));
    }
    long startMillis = pod.loop().nowMillis();
    tasks.retryUnplaced();
    tasks.noticeStarts();
    speculator.recordLags();
    List<Task<R>> toCheck = new ArrayList<>(tasks.started());
    tasks.queuesByNode().forEach((node, queue) -> toCheck.addAll(worthChecking(node, queue)));
    for (Task<R> task : toCheck) {
      if (tasks.isStopped()) {
        return;
      }
      check(task);
    }
    mover.leaveHeldNodes(pod.clock().nowMillis());
    stealer.spreadExcess();
    stealer.feedIdleNodes(pod.clock().nowMillis());
    if (isLarge()) {
      // Ticks must leave a slow driver time for the tasks' outcomes.
      long restMillis = 10 * (pod.loop().nowMillis() - startMillis);
      tickMillis = Math.max(TICK_MILLIS, Math.min(MAX_TICK_MILLIS, restMillis));
    }
    advance();
  }

  /** On a sound node the first task that is ready stands for its whole queue. */
  private Collection<Task<R>> worthChecking(int node, Set<Task<R>> queue) {
    if (!pod.isAvailable(node) || crashes.belongsToAnother(node) || crashes.mustWait()) {
      return queue;
    }
    for (Task<R> task : queue) {
      if (task.queuedAtMillis() != Task.NOT_STARTED) {
        return List.of(task);
      }
    }
    return List.of();
  }

  private void check(Task<R> task) {
    if (task.outcome().isDone() && task.hasStarted()) {
      // Looks at a backlog of ended tasks would take the time in which it could be worked off.
      recordRunning(task);
      tasks.noticeEnd(task);
      return;
    } else if (!pod.canWork(task.node()) && !staysOnSlowNode(task)) {
      checkOnLostNode(task);
      return;
    }
    tasks.attemptOf(task).nodeSeenAtMillis = pod.clock().nowMillis();
    if (task.hasStarted()) {
      recordRunning(task);
      speculator.chargeLag(task, false);
      if (work.mayBeDuplicated()) {
        speculator.review(task);
      }
    } else if (placement.isBetterElsewhere(task)) {
      if (task.preventStart()) {
        tasks.withdraw(task);
      }
    } else if (!placement.leavesIsolatedNode(task) && task.queuedAtMillis() != Task.NOT_STARTED) {
      if (work.isHeldBack()) {
        pod.executors().recordRunningTask(task.node());
      }
      pod.executors().recordQueuedTask(task.node(), task.queuedAtMillis());
    }
  }

  /** Slowness must not repeat side effects. The executor's lease is renewed by the same rule. */
  private boolean staysOnSlowNode(Task<R> task) {
    return task.hasStarted() && !work.mayBeDuplicated() && pod.isOnlySlow(task.node());
  }

  private void checkOnLostNode(Task<R> task) {
    long seenAtMillis = Math.max(tasks.attemptOf(task).nodeSeenAtMillis, task.startedAtMillis());
    if (task.hasStarted()
        && RetryPolicy.waitsForSilentNode(work.reruns(), seenAtMillis, pod.clock().nowMillis())) {
      return;
    }
    if (task.hasStarted() && work.reruns() == Reruns.IF_LOST && !isFenced(task.node())) {
      return;
    }
    tasks.recordSetback(task, "it was lost");
    tasks.withdraw(task);
    failures.requireRepeatable(task, "the node was lost");
  }

  /** Fails the stage if the node cannot be fenced. */
  private boolean isFenced(int node) {
    CompletableFuture<Void> fence = pod.fencing().fence(node);
    if (!fence.isDone()) {
      return false;
    }
    fence.exceptionally(
        failure -> {
          fail(StageFailure.of(failure, FailureKind.FINAL));
          return null;
        });
    return !fence.isCompletedExceptionally();
  }

  private void recordRunning(Task<R> task) {
    crashes.recordRunning(task);
    pod.executors().recordRunningTask(task.node());
    pod.cores().recordRunning(task.node(), task.startedAtMillis());
  }

  /** The stage stops at once, and fails when the key is known or cannot be found. */
  private void failNamingKey(int input, StageFailure failure) {
    if (!tasks.isStopped()) {
      stop();
      CompletableFuture<Optional<String>> found = work.describeLargestKey(input).copy();
      pod.loop().schedule(MAX_KEY_SEARCH_MILLIS, () -> found.complete(Optional.empty()));
      pod.onLoop(found.exceptionally(unknown -> Optional.empty()))
          .thenApply(key -> failure.getMessage() + key.map(". "::concat).orElse(""))
          .thenAccept(message -> listener.onFailure(new StageFailure(failure.blame(), message)));
    }
  }

  private void fail(StageFailure failure) {
    if (!tasks.isStopped()) {
      stop();
      listener.onFailure(failure);
    }
  }
}
