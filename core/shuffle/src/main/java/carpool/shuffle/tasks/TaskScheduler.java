package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.Backlog;
import carpool.shuffle.health.CoreUse;
import carpool.shuffle.health.Loop;
import carpool.shuffle.health.Pod;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.Blame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets at least one result for every input of a stage, whatever nodes do. It waits for all the
 * replicas that were asked for, but only on nodes that keep up. No wait and no retry is unbounded,
 * except the wait for a running task that must not be repeated (see {@link Reruns}), and for a core
 * while long tasks hold all that the pod has.
 */
public final class TaskScheduler<R> {
  private static final Logger LOG = LoggerFactory.getLogger(TaskScheduler.class);
  private static final long TICK_MILLIS = 250;
  private static final long LATE_AFTER_MILLIS = 3_000;
  private static final long MAX_STRANDED_MILLIS = 90_000;
  private static final int MAX_JOB_FAILURES = 3;
  private static final int MAX_FAILURES = 16;
  private static final int MAX_AT_ONCE_FOR_AN_INPUT = 3;

  /**
   * An input that waits this long for a node may use those that other stages have to themselves.
   */
  private static final long MAX_EXCLUDED_MILLIS = 60_000;

  /** So may one that has failed this often for other reasons than a crash. */
  private static final int MAX_EXCLUDED_FAILURES = 4;

  private static final String CRASH_ADVICE =
      ". If the nodes are sound, the job's code ends their executors: look in the executor's log"
          + " for a crash of native code, or for memory that it takes outside the heap";

  /** After this many, an input's task keeps its executor, or a long one might never finish. */
  private static final int MAX_PREEMPTIONS = 2;

  /** A node is held once it has started no task for this much longer than ours may run. */
  private static final long HELD_AFTER_MILLIS = 10_000;

  /** A task that has not started after this long is waiting for a core, and not for its launch. */
  private static final long LAUNCH_MILLIS = 3_000;

  /** A wait that is so many times too long is ended, even if that may not save any time. */
  private static final int LONG_WAIT_FACTOR = 10;

  /** If none of more tasks than this has finished, they are all long, and none is copied. */
  private static final int MAX_TASKS_OF_A_SMALL_STAGE = 64;

  /**
   * A copy that must fetch its rows sends them a second time, which P6 does not allow for. So it
   * waits until even a task this slow would have finished.
   */
  private static final long SLOW_BYTES_PER_MILLI = 500;

  /** How long a speculative copy keeps a core that is wanted. It doubles each time. */
  private static final long FIRST_COPY_TURN_MILLIS = 30_000;

  public interface Listener<R> {
    void onResult(int input, int node, R result);

    /** A task has finished on the node, this long after it left the queue. */
    default void onTimed(int node, long millis) {}

    /** The input has a result and no other is awaited. Called again after each {@link #redo}. */
    void onSettled(int input);

    /** The scheduler has stopped. */
    void onFailure(StageFailure failure);
  }

  private static final class Attempt {
    long bytes;
    boolean awaited = true;
    boolean isSpeculative;
    long lagChargedMillis;
    long nodeSeenAtMillis;
  }

  private final Pod pod;
  private final CoreUse cores;
  private final Work<R> work;
  private final Listener<R> listener;

  /**
   * Where tasks' outcomes are dealt with. Those of a large stage can keep the loop busy for
   * seconds.
   */
  private final Executor outcomes;

  private final List<InputState<R>> inputs = new ArrayList<>();

  /** Inputs that something has happened to. No others are looked at, for there may be 100,000. */
  private final TreeSet<Integer> changed = new TreeSet<>();

  /** Inputs that failed or that no node could take, to be tried again at the next tick. */
  private final Set<Integer> unplaced = new HashSet<>();

  private final Map<Task<R>, Attempt> attempts = new LinkedHashMap<>();
  private final StragglerDetector stragglers;
  private final MissingInputTimeout missingInput = new MissingInputTimeout();
  private final MemoryRetries memory;
  private final CrashIsolation crashes;
  private boolean advancing;
  private boolean willAdvance;
  private boolean ticking;
  private boolean stopped;

  public TaskScheduler(Pod pod, Work<R> work, Listener<R> listener) {
    this.pod = pod;
    this.cores = pod.cores();
    this.work = work;
    this.outcomes = work.inputs() > Loop.SLICE ? new Backlog(pod.loop()) : pod.loop();
    this.stragglers = new StragglerDetector(pod.sharesAnExecutor());
    this.listener = listener;
    this.memory = new MemoryRetries(pod, work);
    this.crashes = new CrashIsolation(pod);
    for (int input = 0; input < work.inputs(); input++) {
      inputs.add(new InputState<>());
      inputs.get(input).runsAlone = work.reruns() != Reruns.FREELY;
    }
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
    for (int input = 0; input < inputs.size(); input++) {
      inputs.get(input).hasResult = !nodesByInput.containsKey(input);
    }
    Map<Integer, List<Integer>> all = new HashMap<>(extraReplicas);
    all.putAll(nodesByInput);
    begin(all);
  }

  private void begin(Map<Integer, List<Integer>> nodesByInput) {
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    IntConsumer sort =
        input ->
            nodesByInput
                .getOrDefault(input, List.of())
                .forEach(
                    node ->
                        inputsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(input));
    List<Task<R>> tasks = new ArrayList<>();
    pod.loop()
        .inSlices(inputs.size(), sort)
        .thenRun(() -> tasks.addAll(cut(inputsByNode)))
        .thenCompose(
            ignored -> pod.loop().inSlices(tasks.size(), index -> follow(tasks.get(index))))
        .thenRun(
            () -> {
              tasks.removeIf(this::leavesIsolatedNode);
              run(tasks);
              IntStream.range(0, inputs.size())
                  .filter(input -> inputs.get(input).awaited == 0)
                  .forEach(changed::add);
              advance();
            })
        .exceptionally(this::failUnexpectedly);
  }

  /**
   * Like {@link #start}, but an input is settled even if its nodes give no result.
   *
   * @param millisPerByte what the same work has taken on other nodes
   */
  public void startOptional(Map<Integer, List<Integer>> nodesByInput, double millisPerByte) {
    stragglers.assume(millisPerByte);
    inputs.forEach(input -> input.hasResult = true);
    begin(nodesByInput);
  }

  /** How long the tasks that finished took, together. */
  public long taskMillis() {
    return stragglers.totalMillis();
  }

  /** These inputs' results are gone from the nodes named. */
  public void redo(Map<Integer, List<Integer>> nodesByInput) {
    if (work.reruns() == Reruns.NEVER && !nodesByInput.isEmpty()) {
      failRatherThanRepeat(nodesByInput.keySet().iterator().next(), "its result was lost");
    }
    nodesByInput.forEach(
        (input, nodes) -> {
          inputs.get(input).hasResult = false;
          inputs.get(input).settled = false;
          nodes.forEach(node -> inputs.get(input).disappointedBy(node, pod.loop().nowMillis()));
          changed.add(input);
        });
    advance();
  }

  /**
   * The node has made this input's result for another scheduler. Tasks on other nodes are still
   * awaited, but the input is not run again if they fail, nor a second time on this node.
   */
  public void acceptResult(int index, int node) {
    InputState<R> input = inputs.get(index);
    input.hasResult = true;
    changed.add(index);
    for (Task<R> task : List.copyOf(input.running)) {
      if (task.node() == node && task.inputs().stream().allMatch(it -> inputs.get(it).hasResult)) {
        withdraw(task);
      }
    }
    advance();
  }

  public void stop() {
    stopped = true;
    List.copyOf(attempts.keySet()).forEach(this::withdraw);
    crashes.releaseAll();
  }

  /**
   * After a failure, gives up the inputs that were being redone. Each has all its tries again if
   * {@link #redo} names it once more.
   */
  public void resume() {
    for (int index = 0; index < inputs.size(); index++) {
      if (!inputs.get(index).settled) {
        InputState<R> fresh = new InputState<>();
        fresh.runsAlone = inputs.get(index).runsAlone;
        fresh.hasResult = true;
        fresh.settled = true;
        inputs.set(index, fresh);
        memory.release(index);
        crashes.recordSettled(index);
      }
    }
    missingInput.reset();
    stopped = false;
  }

  /** Settles what can be, and finds a node for every input that is waiting for none. */
  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    int settled = 0;
    while (!stopped && !changed.isEmpty() && !pod.isInDoubt()) {
      if (settled == Loop.SLICE) {
        advanceLater();
        break;
      }
      int index = changed.pollFirst();
      InputState<R> input = inputs.get(index);
      if (input.settled || input.awaited > 0) {
        continue;
      }
      if (input.hasResult) {
        settle(index);
        settled++;
      } else {
        place(index)
            .ifPresentOrElse(
                node -> inputsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(index),
                () -> unplaced.add(index));
      }
    }
    advancing = false;
    launch(inputsByNode).forEach(this::markIfSpeculative);
    if (!ticking && !stopped && !(attempts.isEmpty() && unplaced.isEmpty() && changed.isEmpty())) {
      ticking = true;
      pod.loop().schedule(TICK_MILLIS, () -> orFail(this::tick));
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
    inputs.get(index).settled = true;
    memory.release(index);
    crashes.recordSettled(index);
    for (Task<R> task : List.copyOf(inputs.get(index).running)) {
      if (task.inputs().stream().allMatch(input -> inputs.get(input).settled)) {
        withdraw(task);
      }
    }
    listener.onSettled(index);
  }

  private Optional<Integer> place(int index) {
    InputState<R> input = inputs.get(index);
    if (input.copiesYielded > 0 && !input.running.isEmpty()) {
      return freeCoreForCopy(index, Long.MAX_VALUE);
    }
    Optional<Integer> best = input.bestOf(candidates(index), pod);
    long now = pod.loop().nowMillis();
    if (best.isPresent() || !input.running.isEmpty()) {
      input.strandedSinceMillis = null;
    } else {
      pod.fallBackOn(work.candidates(index));
      input.strandedSinceMillis = Objects.requireNonNullElse(input.strandedSinceMillis, now);
      input.ignoresIsolation |= now - input.strandedSinceMillis > MAX_EXCLUDED_MILLIS;
    }
    if (input.strandedSinceMillis != null
        && now - input.strandedSinceMillis > MAX_STRANDED_MILLIS) {
      String nodes =
          work.candidates(index).stream().map(pod::name).collect(Collectors.joining(", "));
      fail(
          "no node that can read %s is up (%s). Bring one back with `carpool up` and run the job again"
              .formatted(work.describe(index), nodes));
    }
    Optional<Integer> chosen =
        best.filter(
                node -> input.running.size() < MAX_AT_ONCE_FOR_AN_INPUT && input.mayTry(node, now))
            .filter(node -> makeRoom(index, node));
    chosen.ifPresent(node -> crashes.recordPlacement(input, node));
    return chosen;
  }

  /** The nodes on which to try the input next, best first. */
  private List<Integer> candidates(int index) {
    List<Integer> usual = memory.candidates(index);
    if (ignoresIsolation(index)) {
      return usual;
    }
    // No other node would be large enough.
    return memory.hasRunOut(index)
        ? usual.stream().filter(node -> !crashes.belongsToAnother(node)).toList()
        : crashes.restrict(index, inputs.get(index), usual);
  }

  private boolean ignoresIsolation(int index) {
    InputState<R> input = inputs.get(index);
    return input.ignoresIsolation
        || !input.fullNodes.isEmpty()
        || input.failures - crashes.losses(index) >= MAX_EXCLUDED_FAILURES;
  }

  /** Withdraws a task that has not started, if another stage has its node to itself. */
  private boolean leavesIsolatedNode(Task<R> task) {
    boolean leaves =
        !stopped
            && crashes.belongsToAnother(task.node())
            && task.inputs().stream().noneMatch(input -> candidates(input).contains(task.node()))
            && task.preventStart();
    if (leaves) {
      withdraw(task);
    }
    return leaves;
  }

  /**
   * Says whether the input may start on the node now. If it needs the node to itself, clears it.
   */
  private boolean makeRoom(int index, int node) {
    if (memory.isReservedForAnother(index, node)) {
      if (inputs.get(index).running.isEmpty()) {
        // Or two inputs could each wait for the node that the other has reserved.
        memory.release(index);
      }
      return false;
    } else if (!memory.needsReservation(index, node)) {
      return true;
    } else if (!inputs.get(index).running.isEmpty()) {
      return false;
    } else if (!memory.isReservedFor(index, node)) {
      // Other inputs may have been placed there in this very turn, so it waits for the next tick.
      memory.reserve(index, node);
      return false;
    }
    List<Task<R>> there = attempts.keySet().stream().filter(task -> task.node() == node).toList();
    there.stream().filter(Task::preventStart).forEach(this::withdraw);
    return there.isEmpty();
  }

  private List<Task<R>> launch(Map<Integer, List<Integer>> inputsByNode) {
    List<Task<R>> tasks = cut(inputsByNode);
    tasks.forEach(this::follow);
    run(tasks);
    return stopped ? List.of() : tasks;
  }

  private void markIfSpeculative(Task<R> task) {
    attempts.get(task).isSpeculative = runsElsewhereToo(task);
  }

  private boolean runsElsewhereToo(Task<R> task) {
    return task.inputs().stream()
        .allMatch(
            input -> inputs.get(input).running.stream().anyMatch(t -> t != task && t.hasStarted()));
  }

  private List<Task<R>> cut(Map<Integer, List<Integer>> inputsByNode) {
    List<Task<R>> tasks = new ArrayList<>();
    inputsByNode.forEach(
        (node, mine) ->
            tasks.addAll(
                TaskCutter.cut(pod, work, node, mine, input -> inputs.get(input).runsAlone)));
    return tasks;
  }

  private void follow(Task<R> task) {
    if (stopped) {
      return;
    }
    Attempt attempt = new Attempt();
    attempt.nodeSeenAtMillis = pod.loop().nowMillis();
    for (int input : task.inputs()) {
      attempt.bytes += work.bytes(input);
      inputs.get(input).awaited++;
      inputs.get(input).running.add(task);
      task.noteFailures(input, inputs.get(input).failedTasks);
    }
    if (work.reruns() == Reruns.FREELY
        && task.inputs().stream().allMatch(it -> inputs.get(it).preemptions < MAX_PREEMPTIONS)) {
      task.allowPreemption();
    }
    attempts.put(task, attempt);
    cores.assign(task.node());
    task.outcome().whenCompleteAsync((all, e) -> orFail(() -> ended(task, all, e)), outcomes);
  }

  private void run(List<Task<R>> tasks) {
    if (!stopped && !tasks.isEmpty()) {
      work.run(tasks);
    }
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
    fail(StageFailure.of(error, Blame.FINAL));
    return null;
  }

  private void ended(Task<R> task, List<R> results, Throwable failure) {
    Attempt attempt = attempts.get(task);
    if (attempt == null) {
      return;
    }
    if (failure == null && task.startedAtMillis() != Task.NOT_STARTED) {
      chargeLag(task, attempt, true);
      long millis = task.runningMillis();
      stragglers.record(attempt.bytes, millis);
      listener.onTimed(task.node(), millis);
    }
    if (task.startedAtMillis() != Task.NOT_STARTED) {
      recordRunning(task);
    }
    withdraw(task);
    if (failure == null) {
      pod.succeeded(task.node());
      missingInput.reset();
      for (int i = 0; i < results.size() && !stopped; i++) {
        inputs.get(task.inputs().get(i)).hasResult = true;
        listener.onResult(task.inputs().get(i), task.node(), results.get(i));
      }
      task.forgetResults();
    } else if (task.wasPreempted()) {
      crashes.recordLoss(task);
      requireRepeatable(task, "another task ended its executor");
      task.inputs().forEach(input -> inputs.get(input).preemptions++);
      task.inputs().forEach(input -> inputs.get(input).failedTasks++);
    } else {
      count(task, StageFailure.of(failure, Blame.NODE));
    }
    advance();
  }

  private void count(Task<R> task, StageFailure failure) {
    boolean isCrash = failure.blame() == Blame.EXECUTOR;
    boolean isOwnersCrash = isCrash && crashes.belongsToAnother(task.node());
    if (isCrash) {
      crashes.recordLoss(task);
    }
    boolean isShortage = !isOwnersCrash && memory.isShortage(task, failure.blame());
    boolean isExcused = isCrash && !isShortage && memory.excusesExecutorLoss(task);
    if (Set.of(Blame.FINAL, Blame.POD, Blame.IRREPRODUCIBLE).contains(failure.blame())) {
      fail(failure);
    } else if (failure.blame() == Blame.DISK) {
      pod.bench(task.node(), failure.getMessage());
    } else if (isShortage) {
      memory.recordShortage(task);
    } else if (failure.blame() == Blame.NODE || isCrash && !isExcused) {
      pod.failed(task.node(), failure.getMessage());
    }
    // Any fault of the pool may strike after the task has written some of its rows.
    if (failure.blame() != Blame.JOB) {
      requireRepeatable(task, failure.getMessage());
    }
    for (int index : task.inputs()) {
      InputState<R> input = inputs.get(index);
      input.failedTasks += task.hasStarted() ? 1 : 0;
      input.failures += isExcused || isCrash && crashes.excusesLoss(index, input) ? 0 : 1;
      input.runsAlone |= isShortage;
      if (failure.blame() == Blame.DISK) {
        input.fullNodes.add(task.node());
      }
      if (failure.blame() == Blame.JOB) {
        input.recordJobFailure(task);
        input.jobError = failure.getMessage();
        if (input.jobFailures == MAX_JOB_FAILURES - 1) {
          memory.recordLastTry(index);
        }
      }
      if (failure.blame() != Blame.INPUT || input.failures > MAX_FAILURES / 4) {
        input.disappointedBy(task.node(), pod.loop().nowMillis());
      }
      if (input.hasResult) {
        continue;
      }
      // Failures come in bursts, so their retries wait for the tick and are launched together.
      changed.remove(index);
      unplaced.add(index);
      boolean isInDoubt = isCrash && crashes.hasSharedACrash();
      Optional<StageFailure> tooLarge =
          isShortage
              ? memory.verdict(index, task.node(), failure.getMessage(), isInDoubt)
              : Optional.empty();
      if (tooLarge.isPresent()) {
        fail(tooLarge.get());
      } else if (failure.blame() == Blame.JOB && input.jobFailures >= MAX_JOB_FAILURES) {
        fail(new StageFailure(Blame.FINAL, failure.getMessage(), failure.thrown()));
      } else if (failure.blame() == Blame.GONE
          && missingInput.recordFailure(task.node(), pod.loop().nowMillis())) {
        fail(
            "the work on %s cannot go on: %s"
                .formatted(work.describe(index), failure.getMessage()));
      } else if (input.failures >= MAX_FAILURES) {
        fail(
            "%s failed %d times, last on %s: %s"
                .formatted(
                    work.describe(index),
                    input.failures,
                    pod.name(task.node()),
                    input.withJobError(failure.getMessage() + (isCrash ? CRASH_ADVICE : ""))));
      }
    }
  }

  private void tick() {
    ticking = false;
    if (pod.isInDoubt()) {
      advance();
      return;
    }
    if (unplaced.isEmpty()) {
      crashes.releaseUnless(node -> attempts.keySet().stream().anyMatch(it -> it.node() == node));
    }
    changed.addAll(unplaced);
    unplaced.clear();
    recordLags();
    for (Task<R> task : List.copyOf(attempts.keySet())) {
      Attempt attempt = attempts.get(task);
      if (stopped) {
        return;
      }
      if (pod.canWork(task.node())) {
        attempt.nodeSeenAtMillis = pod.loop().nowMillis();
      }
      if (!pod.canWork(task.node())) {
        if (!isWorthWaitingFor(task, attempt)) {
          withdraw(task);
          requireRepeatable(task, "the node was lost");
        }
      } else if (task.startedAtMillis() != Task.NOT_STARTED) {
        recordRunning(task);
        chargeLag(task, attempt, false);
        if (work.reruns() == Reruns.FREELY) {
          speculate(task, attempt);
        }
      } else if (isBetterElsewhere(task)) {
        if (task.preventStart()) {
          withdraw(task);
        }
      } else if (!leavesIsolatedNode(task) && task.queuedAtMillis() != Task.NOT_STARTED) {
        pod.recordQueuedTask(task.node(), task.queuedAtMillis());
      }
    }
    leaveHeldNodes();
    advance();
  }

  private void recordRunning(Task<R> task) {
    pod.recordRunningTask(task.node());
    cores.recordRunning(task.node(), task.startedAtMillis());
  }

  /** Decides whether a running task that may be repeated needs a copy, or is one too many. */
  private void speculate(Task<R> task, Attempt attempt) {
    long roughlyAllowedMillis = stragglers.roughlyAllowedMillis(attempt.bytes);
    if (attempt.isSpeculative && mustYield(task)) {
      withdraw(task);
      for (int index : task.inputs()) {
        InputState<R> input = inputs.get(index);
        input.nextCopyAtMillis = pod.loop().nowMillis() + 2 * copyTurnMillis(input);
        input.copiesYielded++;
      }
    } else if (attempt.lagChargedMillis > LATE_AFTER_MILLIS || isBetterElsewhere(task)) {
      stopAwaiting(task, attempt);
    } else if (!stragglers.hasMedian() && task.runningMillis() > roughlyAllowedMillis) {
      boolean isLongOverdueReplica =
          task.runningMillis() > LONG_WAIT_FACTOR * roughlyAllowedMillis
              && task.inputs().stream().allMatch(input -> inputs.get(input).hasResult);
      if (stragglers.hasMeasure() || isLongOverdueReplica) {
        stopAwaiting(task, attempt);
      } else if (attempt.awaited && attempts.size() <= MAX_TASKS_OF_A_SMALL_STAGE) {
        copyOnFreeCores(task);
      }
    }
  }

  /** Otherwise the copies of one long task could take all the cores of a small pod. */
  private boolean mustYield(Task<R> copy) {
    return cores.isWanted(copy.node())
        && copy.inputs().stream()
            .allMatch(input -> copy.runningMillis() > copyTurnMillis(inputs.get(input)))
        && runsElsewhereToo(copy);
  }

  private static long copyTurnMillis(InputState<?> input) {
    return FIRST_COPY_TURN_MILLIS << Math.min(input.copiesYielded, 16);
  }

  /**
   * No task has finished, so this one may be stuck, or all may be long. It is still awaited, and
   * its copies are not. The first task to finish shows whether the others are late.
   */
  private void copyOnFreeCores(Task<R> task) {
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    for (int index : task.inputs()) {
      InputState<R> input = inputs.get(index);
      if (!input.hasResult && input.running.stream().allMatch(Task::hasStarted)) {
        freeCoreForCopy(index, SLOW_BYTES_PER_MILLI * task.runningMillis())
            .ifPresent(
                node -> {
                  inputsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(index);
                  input.nextCopyAtMillis = pod.loop().nowMillis() + task.runningMillis();
                });
      }
    }
    for (Task<R> copy : launch(inputsByNode)) {
      markIfSpeculative(copy);
      stopAwaiting(copy, attempts.get(copy));
    }
  }

  private Optional<Integer> freeCoreForCopy(int index, long maxFetchedBytes) {
    InputState<R> input = inputs.get(index);
    if (input.running.size() >= MAX_AT_ONCE_FOR_AN_INPUT
        || pod.loop().nowMillis() < input.nextCopyAtMillis) {
      return Optional.empty();
    }
    return candidates(index).stream()
        .filter(node -> cores.hasFreeCore(node) && mayAlsoTry(index, node))
        .filter(node -> work.bytesToFetch(index, node) <= maxFetchedBytes)
        .findFirst();
  }

  /** Is the node fit for an input that already has a task on another? */
  private boolean mayAlsoTry(int index, int node) {
    return inputs.get(index).trusts(node)
        && !inputs.get(index).runsOn(node)
        && (!crashes.belongsToAnother(node) || ignoresIsolation(index))
        && !memory.isReservedForAnother(index, node)
        && !memory.needsReservation(index, node);
  }

  /**
   * Takes tasks out of the queues of nodes whose cores are held by other stages' long tasks. That
   * may cost a stage some of its coding, so it is done only after several times as long as one of
   * its own tasks takes, and not on a node whose running tasks it must wait for anyway.
   */
  private void leaveHeldNodes() {
    Set<Integer> staying = new HashSet<>();
    List<Task<R>> waiting = new ArrayList<>();
    long launchedByMillis = pod.loop().nowMillis() - LAUNCH_MILLIS;
    attempts.forEach(
        (task, attempt) -> {
          if (task.hasStarted() && attempt.awaited) {
            staying.add(task.node());
          } else if (!task.hasStarted()
              && task.queuedAtMillis() != Task.NOT_STARTED
              && task.queuedAtMillis() < launchedByMillis
              && isHeld(task.node(), attempt, 1)) {
            waiting.add(task);
          }
        });
    for (Task<R> task : waiting) {
      if (!stopped && !staying.contains(task.node()) && !leave(task)) {
        cores.recordWanted(task.node());
        staying.add(task.node());
      }
    }
  }

  private boolean isHeld(int node, Attempt attempt, int factor) {
    long patienceMillis = HELD_AFTER_MILLIS + stragglers.roughlyAllowedMillis(attempt.bytes);
    return cores.heldMillis(node) > factor * patienceMillis;
  }

  /** Withdraws a queued task, if each of its inputs has a result or somewhere better to run. */
  private boolean leave(Task<R> task) {
    Attempt attempt = attempts.get(task);
    Predicate<Integer> isMoving = node -> pod.isAvailable(node) && !isHeld(node, attempt, 1);
    boolean isLongHeld = isHeld(task.node(), attempt, LONG_WAIT_FACTOR);
    Predicate<Integer> hasRoom =
        node ->
            node != task.node() && (cores.hasFreeCore(node) || isLongHeld && isMoving.test(node));
    if (!isLongHeld && pod.members().stream().map(Member::node).noneMatch(hasRoom)) {
      return false;
    }
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    for (int index : task.inputs()) {
      InputState<R> input = inputs.get(index);
      if (input.hasResult) {
        continue;
      }
      // A replica that is under way will soon give it a result.
      if (input.running.stream()
          .filter(other -> other != task && attempts.get(other).awaited)
          .anyMatch(other -> other.hasStarted() || isMoving.test(other.node()))) {
        return false;
      }
      Optional<Integer> better = betterNode(index, hasRoom, isMoving);
      if (better.isEmpty()) {
        return false;
      }
      inputsByNode.computeIfAbsent(better.get(), key -> new ArrayList<>()).add(index);
    }
    if (task.preventStart()) {
      withdraw(task);
      task.inputs().forEach(input -> inputs.get(input).heldNodes.add(task.node()));
      launch(inputsByNode).forEach(this::markIfSpeculative);
    }
    return true;
  }

  /** If all of an input's candidates are held, any node is one: it can fetch the input. */
  private Optional<Integer> betterNode(
      int index, Predicate<Integer> hasRoom, Predicate<Integer> isMoving) {
    InputState<R> input = inputs.get(index);
    Predicate<Integer> isUntried =
        node -> mayAlsoTry(index, node) && !input.heldNodes.contains(node);
    List<Integer> candidates =
        candidates(index).stream().filter(isUntried.and(hasRoom.or(isMoving))).toList();
    return (candidates.isEmpty() ? pod.members().stream().map(Member::node) : candidates.stream())
        .filter(isUntried.and(hasRoom))
        .findFirst();
  }

  /** A node that is only suspected may come back, and finish a task that has side effects. */
  private boolean isWorthWaitingFor(Task<R> task, Attempt attempt) {
    return work.reruns() != Reruns.FREELY
        && task.startedAtMillis() != Task.NOT_STARTED
        && pod.loop().nowMillis() - attempt.nodeSeenAtMillis < Reruns.LOST_AFTER_MILLIS;
  }

  private void recordLags() {
    Map<Integer, Long> lagsByNode = new HashMap<>();
    attempts.forEach(
        (task, attempt) -> {
          if (task.startedAtMillis() != Task.NOT_STARTED && pod.canWork(task.node())) {
            stragglers
                .expectedMillis(attempt.bytes)
                .ifPresent(
                    expected ->
                        lagsByNode.merge(task.node(), task.runningMillis() - expected, Math::max));
          }
        });
    stragglers.recordLags(lagsByNode.values(), pod.members().size());
  }

  private boolean isBetterElsewhere(Task<R> task) {
    return !pod.isAvailable(task.node())
        && task.inputs().stream().allMatch(input -> inputs.get(input).hasResult || hasHope(input));
  }

  private boolean hasHope(int input) {
    return candidates(input).stream()
        .anyMatch(node -> pod.isAvailable(node) && inputs.get(input).trusts(node));
  }

  /** A task that is merely on time so far earns its node no credit until it has finished. */
  private void chargeLag(Task<R> task, Attempt attempt, boolean finished) {
    OptionalLong allowed = stragglers.allowedMillis(attempt.bytes);
    if (allowed.isEmpty()) {
      return;
    }
    long lag = task.runningMillis() - allowed.getAsLong();
    if (lag > 0 || finished) {
      pod.lagged(task.node(), lag - attempt.lagChargedMillis);
      attempt.lagChargedMillis = lag;
    }
  }

  /** The task runs on and may still win, but its inputs go ahead without it. */
  private void stopAwaiting(Task<R> task, Attempt attempt) {
    if (attempt.awaited) {
      attempt.awaited = false;
      task.inputs().forEach(input -> inputs.get(input).awaited--);
      changed.addAll(task.inputs());
    }
  }

  private void withdraw(Task<R> task) {
    task.preventStart();
    cores.release(task.node());
    stopAwaiting(task, attempts.remove(task));
    task.inputs().forEach(input -> inputs.get(input).running.remove(task));
    changed.addAll(task.inputs());
    task.outcome().cancel(false);
  }

  /** Call once the task is withdrawn, for until then it may start at any moment. */
  private void requireRepeatable(Task<R> task, String reason) {
    if (work.reruns() == Reruns.NEVER && task.startedAtMillis() != Task.NOT_STARTED) {
      failRatherThanRepeat(
          task.inputs().get(0), "on %s, %s".formatted(pod.name(task.node()), reason));
    }
  }

  private void failRatherThanRepeat(int input, String reason) {
    String message = "the task for %s may have written its rows, so it was not run again: %s";
    fail(new StageFailure(Blame.FINAL, message.formatted(work.describe(input), reason)));
  }

  private void fail(String message) {
    fail(new StageFailure(Blame.POD, message));
  }

  private void fail(StageFailure failure) {
    if (!stopped) {
      stop();
      listener.onFailure(failure);
    }
  }
}
