package carpool.shuffle.tasks;

import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.Setback;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The state of one stage's inputs, and its unfinished tasks. It launches and withdraws tasks when
 * it is told to, and decides nothing itself.
 */
final class TaskSet<R> {
  /** What the driver has noted about one unfinished task. */
  static final class Attempt {
    long bytes;

    /** Whether its inputs wait for it, rather than run elsewhere or settle without it. */
    boolean awaited = true;

    boolean isSpeculative;

    /** How much of its lateness has been counted against its node. */
    long lagChargedMillis;

    long nodeSeenAtMillis;
  }

  /** Inputs that something has happened to. No others are looked at, for there may be 100,000. */
  final TreeSet<Integer> changed = new TreeSet<>();

  /** Inputs that failed or that no node could take, to be tried again at the next tick. */
  final Set<Integer> unplaced = new HashSet<>();

  final TaskCutter<R> cutter;

  private final NodeTracker pod;
  private final Work<R> work;
  private final Consumer<Task<R>> onAdded;
  private final List<InputState<R>> inputs = new ArrayList<>();
  private final Set<Task<R>> unfinished = new LinkedHashSet<>();
  private final Set<Task<R>> started = new LinkedHashSet<>();
  private final Map<Integer, Set<Task<R>>> queuesByNode = new TreeMap<>();

  /** Any thread adds to it. */
  private final Queue<Task<R>> justStarted = new ConcurrentLinkedQueue<>();

  private boolean stopped;

  /** Null except during {@link #launchTogether}. */
  private List<Task<R>> gathered;

  /**
   * @param onAdded is given each task before it runs, to follow its outcome
   */
  TaskSet(NodeTracker pod, Work<R> work, Consumer<Task<R>> onAdded) {
    this.pod = pod;
    this.work = work;
    this.onAdded = onAdded;
    this.cutter = new TaskCutter<>(pod, work, input -> inputs.get(input).runsAlone);
    for (int input = 0; input < work.inputs(); input++) {
      inputs.add(new InputState<>());
      inputs.get(input).runsAlone = !work.mayBeDuplicated();
    }
  }

  int inputCount() {
    return inputs.size();
  }

  InputState<R> input(int index) {
    return inputs.get(index);
  }

  /** Forgets the input's failures, and counts it as done. */
  void reset(int index) {
    InputState<R> fresh = new InputState<>();
    fresh.runsAlone = inputs.get(index).runsAlone;
    fresh.hasResult = true;
    fresh.settled = true;
    inputs.set(index, fresh);
  }

  /** A view of the tasks that are queued or running, oldest first. */
  Set<Task<R>> running() {
    return unfinished;
  }

  /**
   * Brings {@link #started} and {@link #queuesByNode} up to date. They are kept apart because a
   * pod's stages may have 200,000 queued tasks, which are too many to look at in every tick.
   */
  void noticeStarts() {
    for (Task<R> task = justStarted.poll(); task != null; task = justStarted.poll()) {
      if (leaveQueue(task)) {
        started.add(task);
      }
    }
  }

  /** The task has ended, and needs no more looks while its outcome waits to be dealt with. */
  void noticeEnd(Task<R> task) {
    started.remove(task);
  }

  private boolean leaveQueue(Task<R> task) {
    Set<Task<R>> queue = queuesByNode.get(task.node());
    boolean wasQueued = queue != null && queue.remove(task);
    if (wasQueued && queue.isEmpty()) {
      queuesByNode.remove(task.node());
    }
    return wasQueued;
  }

  /** A view of the tasks that were running at the last {@link #noticeStarts}. */
  Set<Task<R>> started() {
    return started;
  }

  /** A view of the others, oldest first. Any of them may start at any moment. */
  Map<Integer, Set<Task<R>>> queuesByNode() {
    return queuesByNode;
  }

  /** Null once the task has been withdrawn. */
  Attempt attemptOf(Task<R> task) {
    return task.attempt;
  }

  boolean allInputsOf(Task<R> task, Predicate<InputState<R>> condition) {
    return task.inputs().stream().allMatch(index -> condition.test(inputs.get(index)));
  }

  boolean runsElsewhereToo(Task<R> task) {
    return allInputsOf(
        task, input -> input.running.stream().anyMatch(t -> t != task && t.hasStarted()));
  }

  boolean hasWorkLeft() {
    return !stopped && !(unfinished.isEmpty() && unplaced.isEmpty() && changed.isEmpty());
  }

  /** Failures come in bursts, so their retries wait for the tick and are launched together. */
  void retryAtNextTick(int index) {
    changed.remove(index);
    unplaced.add(index);
  }

  void retryUnplaced() {
    changed.addAll(unplaced);
    unplaced.clear();
  }

  /** Cuts these inputs into tasks and runs them. One that repeats running tasks is speculative. */
  List<Task<R>> launch(Map<Integer, List<Integer>> inputsByNode) {
    return launch(cutter.cut(inputsByNode));
  }

  List<Task<R>> launch(List<Task<R>> tasks) {
    tasks.forEach(this::add);
    run(tasks);
    if (stopped) {
      return List.of();
    }
    tasks.forEach(task -> task.attempt.isSpeculative = runsElsewhereToo(task));
    return tasks;
  }

  void add(Task<R> task) {
    if (stopped) {
      return;
    }
    Attempt attempt = new Attempt();
    attempt.nodeSeenAtMillis = pod.clock().nowMillis();
    for (int input : task.inputs()) {
      attempt.bytes += work.bytes(input);
      inputs.get(input).awaited++;
      inputs.get(input).running.add(task);
      task.noteFailures(input, inputs.get(input).failedTasks);
      if (inputs.get(input).setback != null && !inputs.get(input).isRepeated) {
        inputs.get(input).isRepeated = true;
        inputs.get(input).setback.recordRepeat();
      }
    }

    if (work.mayBeDuplicated() && allInputsOf(task, RetryPolicy::mayBePreempted)) {
      task.allowPreemption();
    }
    task.attempt = attempt;
    unfinished.add(task);
    queuesByNode.computeIfAbsent(task.node(), node -> new LinkedHashSet<>()).add(task);
    task.whenStarted(() -> justStarted.add(task));
    pod.cores().assign(task.node());
    onAdded.accept(task);
  }

  void run(List<Task<R>> tasks) {
    if (gathered != null) {
      gathered.addAll(tasks);
      tasks.forEach(task -> task.inputs().forEach(it -> work.reserveDelivery(it, task.node())));
    } else if (!stopped && !tasks.isEmpty()) {
      work.run(tasks);
    }
  }

  /**
   * Gives the engine all the tasks that these steps launch at once. Each launch costs the driver
   * milliseconds, on the thread that also reads results.
   */
  void launchTogether(Runnable steps) {
    List<Task<R>> all = new ArrayList<>();
    gathered = all;
    try {
      steps.run();
    } finally {
      gathered = null;
    }
    all.removeIf(task -> task.attempt == null);
    run(all);
  }

  /** The task's node is to blame for its work being lost, if it had begun any and is awaited. */
  Optional<Setback> recordSetback(Task<R> task, String reason) {
    return task.hasStarted() && task.attempt.awaited
        ? Optional.of(recordSetback(task.node(), reason, task.runningMillis(), task.inputs()))
        : Optional.empty();
  }

  Setback recordSetback(int node, String reason, long lostTaskMillis, List<Integer> indexes) {
    long nowMillis = pod.loop().nowMillis();
    Setback setback = new Setback(node, reason, nowMillis, nowMillis, lostTaskMillis);
    work.record(setback);
    for (int index : indexes) {
      InputState<R> input = inputs.get(index);
      if (!input.hasResult) {
        if (input.setback != null) {
          input.setback.recordRecovery(nowMillis);
        }
        input.setback = setback;
        input.isRepeated = false;
      }
    }
    return setback;
  }

  /** The task runs on and may still win, but its inputs go ahead without it. */
  void stopAwaiting(Task<R> task) {
    Attempt attempt = task.attempt;
    if (attempt.awaited) {
      attempt.awaited = false;
      task.inputs().forEach(input -> inputs.get(input).awaited--);
      changed.addAll(task.inputs());
    }
  }

  /** Forgets the task, and cancels it unless it has ended. */
  void withdraw(Task<R> task) {
    task.preventStart();
    pod.cores().release(task.node());
    stopAwaiting(task);
    task.attempt = null;
    unfinished.remove(task);
    started.remove(task);
    leaveQueue(task);
    task.inputs().forEach(input -> inputs.get(input).running.remove(task));
    changed.addAll(task.inputs());
    task.outcome().cancel(false);
  }

  /** Withdraws all tasks, and launches no more until {@link #resume}. */
  void stop() {
    stopped = true;
    List.copyOf(unfinished).forEach(this::withdraw);
  }

  void resume() {
    stopped = false;
  }

  boolean isStopped() {
    return stopped;
  }
}
