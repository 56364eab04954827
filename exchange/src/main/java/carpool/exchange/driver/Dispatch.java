package carpool.exchange.driver;

import carpool.exchange.driver.StageFailure.Blame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Gets at least one result for every input of a stage, whatever nodes do. It waits for all the
 * replicas that were asked for, but only on nodes that keep up. No wait and no retry is unbounded.
 */
final class Dispatch<R> {
  private static final long TICK_MILLIS = 250;
  private static final long LATE_AFTER_MILLIS = 3_000;
  private static final long MOST_STRANDED_MILLIS = 90_000;
  private static final int MOST_JOB_FAILURES = 3;
  private static final int MOST_FAILURES = 16;
  private static final int MOST_AT_ONCE_FOR_AN_INPUT = 3;

  /** Launching a task crosses the link, so small inputs share one. */
  private static final long SMALL_TASK_BYTES = 1 << 20;

  private static final long LARGE_TASK_BYTES = 24 << 20;

  interface Listener<R> {
    void onResult(int input, int node, R result);

    /** The input has a result and no other is awaited. Called again after each {@link #redo}. */
    void onSettled(int input);

    /** The dispatch has stopped. */
    void onFailure(StageFailure failure);
  }

  private static final class Input {
    boolean hasResult;
    int awaited;
    int running;
    int failures;
    int jobFailures;
    Long strandedSinceMillis;
    final Set<Integer> disappointed = new HashSet<>();
  }

  private static final class Attempt {
    long bytes;
    boolean awaited = true;
    long lagChargedMillis;
  }

  private final Pod pod;
  private final Work<R> work;
  private final Listener<R> listener;
  private final List<Input> inputs = new ArrayList<>();
  private final Set<Integer> unsettled = new TreeSet<>();
  private final Map<Task<R>, Attempt> attempts = new LinkedHashMap<>();
  private final Pace pace = new Pace();
  private boolean ticking;
  private boolean stopped;

  Dispatch(Pod pod, Work<R> work, Listener<R> listener) {
    this.pod = pod;
    this.work = work;
    this.listener = listener;
    for (int input = 0; input < work.inputs(); input++) {
      inputs.add(new Input());
    }
  }

  /** Runs each input on the nodes given, or anywhere if there are none. Others count as done. */
  void start(Map<Integer, List<Integer>> nodesByInput) {
    for (int input = 0; input < inputs.size(); input++) {
      inputs.get(input).hasResult = !nodesByInput.containsKey(input);
    }
    begin(nodesByInput);
  }

  private void begin(Map<Integer, List<Integer>> nodesByInput) {
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    for (int input = 0; input < inputs.size(); input++) {
      unsettled.add(input);
      for (int node : nodesByInput.getOrDefault(input, List.of())) {
        inputsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(input);
      }
    }
    launch(inputsByNode);
    advance();
  }

  /** Like {@link #start}, but an input is settled even if its nodes give no result. */
  void offer(Map<Integer, List<Integer>> nodesByInput) {
    inputs.forEach(input -> input.hasResult = true);
    begin(nodesByInput);
  }

  /** How long the tasks that finished took, together. */
  long taskMillis() {
    return pace.totalMillis();
  }

  /** These inputs' results are gone from the nodes named. */
  void redo(Map<Integer, List<Integer>> nodesByInput) {
    nodesByInput.forEach(
        (input, nodes) -> {
          inputs.get(input).hasResult = false;
          inputs.get(input).disappointed.addAll(nodes);
          unsettled.add(input);
        });
    advance();
  }

  void stop() {
    stopped = true;
    List.copyOf(attempts.keySet()).forEach(this::withdraw);
  }

  /** Settles what can be, and finds a node for every input that is waiting for none. */
  private void advance() {
    Map<Integer, List<Integer>> inputsByNode = new TreeMap<>();
    for (int index : List.copyOf(unsettled)) {
      Input input = inputs.get(index);
      if (stopped || input.awaited > 0 || !unsettled.contains(index)) {
        continue;
      }
      if (input.hasResult) {
        unsettled.remove(index);
        listener.onSettled(index);
      } else if (input.running < MOST_AT_ONCE_FOR_AN_INPUT) {
        place(index)
            .ifPresent(n -> inputsByNode.computeIfAbsent(n, key -> new ArrayList<>()).add(index));
      }
    }
    for (Task<R> task : List.copyOf(attempts.keySet())) {
      if (task.inputs().stream().noneMatch(unsettled::contains)) {
        withdraw(task);
      }
    }
    launch(inputsByNode);
    if (!ticking && !stopped && !unsettled.isEmpty()) {
      ticking = true;
      pod.loop().schedule(TICK_MILLIS, this::tick);
    }
  }

  private Optional<Integer> place(int index) {
    Input input = inputs.get(index);
    Set<Integer> busy =
        attempts.keySet().stream()
            .filter(task -> task.inputs().contains(index))
            .map(Task::node)
            .collect(Collectors.toSet());
    Optional<Integer> best =
        work.candidates(index).stream()
            .filter(node -> pod.canWork(node) && !busy.contains(node))
            .min(
                Comparator.comparing((Integer node) -> input.disappointed.contains(node))
                    .thenComparing(node -> !pod.isAvailable(node)));
    long now = pod.loop().nowMillis();
    if (best.isPresent() || input.running > 0) {
      input.strandedSinceMillis = null;
    } else if (input.strandedSinceMillis == null) {
      input.strandedSinceMillis = now;
    } else if (now - input.strandedSinceMillis > MOST_STRANDED_MILLIS) {
      String nodes =
          work.candidates(index).stream().map(pod::name).collect(Collectors.joining(", "));
      fail(
          "no node that can read %s is up (%s). Bring one back with `carpool up` and run the job again"
              .formatted(work.describe(index), nodes));
    }
    return best;
  }

  private void launch(Map<Integer, List<Integer>> inputsByNode) {
    if (stopped || inputsByNode.isEmpty()) {
      return;
    }
    List<Task<R>> tasks = new ArrayList<>();
    inputsByNode.forEach((node, mine) -> tasks.addAll(cut(node, mine)));
    for (Task<R> task : tasks) {
      Attempt attempt = new Attempt();
      for (int input : task.inputs()) {
        attempt.bytes += work.bytes(input);
        inputs.get(input).awaited++;
        inputs.get(input).running++;
      }
      attempts.put(task, attempt);
      task.outcome().whenCompleteAsync((all, failure) -> ended(task, all, failure), pod.loop());
    }
    work.run(tasks);
  }

  /** Enough tasks to use the node's cores, of about equal bytes. */
  private List<Task<R>> cut(int node, List<Integer> mine) {
    long total = mine.stream().mapToLong(input -> work.bytes(input) + 1).sum();
    long cores = (long) Math.ceil(pod.capacity(node));
    long rounds = (total - 1) / (LARGE_TASK_BYTES * cores) + 1;
    long count = Math.min(cores * rounds, (total - 1) / SMALL_TASK_BYTES + 1);
    Map<Long, List<Integer>> shares = new TreeMap<>();
    long before = 0;
    for (int input : mine) {
      long bytes = work.bytes(input) + 1;
      long share = (long) ((before + bytes / 2.0) / total * count);
      shares.computeIfAbsent(share, key -> new ArrayList<>()).add(input);
      before += bytes;
    }
    return shares.values().stream().map(share -> new Task<R>(node, share, pod.loop())).toList();
  }

  private void ended(Task<R> task, List<R> results, Throwable failure) {
    Attempt attempt = attempts.get(task);
    if (attempt == null) {
      return;
    }
    if (failure == null && task.startedAtMillis() != Task.NOT_STARTED) {
      chargeLag(task, attempt, true);
      pace.record(attempt.bytes, pod.loop().nowMillis() - task.startedAtMillis());
    }
    withdraw(task);
    if (failure == null) {
      for (int i = 0; i < results.size() && !stopped; i++) {
        inputs.get(task.inputs().get(i)).hasResult = true;
        listener.onResult(task.inputs().get(i), task.node(), results.get(i));
      }
    } else {
      count(task, StageFailure.of(failure, Blame.NODE));
    }
    advance();
  }

  private void count(Task<R> task, StageFailure failure) {
    if (failure.blame() == Blame.FINAL || failure.blame() == Blame.IRREPRODUCIBLE) {
      fail(failure);
    } else if (failure.blame() == Blame.DISK) {
      pod.bench(task.node(), failure.getMessage());
    }
    for (int index : task.inputs()) {
      Input input = inputs.get(index);
      input.failures++;
      input.jobFailures += failure.blame() == Blame.JOB ? 1 : 0;
      if (failure.blame() != Blame.INPUT || input.failures > MOST_FAILURES / 4) {
        input.disappointed.add(task.node());
      }
      if (input.hasResult) {
        continue;
      }
      if (failure.blame() == Blame.JOB && input.jobFailures >= MOST_JOB_FAILURES) {
        fail(failure.getMessage());
      } else if (input.failures >= MOST_FAILURES) {
        fail(
            "%s failed %d times, last on %s: %s"
                .formatted(
                    work.describe(index),
                    input.failures,
                    pod.name(task.node()),
                    failure.getMessage()));
      }
    }
  }

  private void tick() {
    ticking = false;
    for (Task<R> task : List.copyOf(attempts.keySet())) {
      Attempt attempt = attempts.get(task);
      if (!pod.canWork(task.node())) {
        withdraw(task);
      } else if (task.startedAtMillis() != Task.NOT_STARTED) {
        chargeLag(task, attempt, false);
        if (attempt.lagChargedMillis > LATE_AFTER_MILLIS || isBetterElsewhere(task)) {
          stopAwaiting(task, attempt);
        }
      } else if (isBetterElsewhere(task)) {
        withdraw(task);
      }
    }
    advance();
  }

  private boolean isBetterElsewhere(Task<R> task) {
    return !pod.isAvailable(task.node())
        && task.inputs().stream().allMatch(input -> inputs.get(input).hasResult || hasHope(input));
  }

  private boolean hasHope(int input) {
    return work.candidates(input).stream()
        .anyMatch(node -> pod.isAvailable(node) && !inputs.get(input).disappointed.contains(node));
  }

  /** A task that is merely on time so far earns its node no credit until it has finished. */
  private void chargeLag(Task<R> task, Attempt attempt, boolean finished) {
    OptionalLong allowed = pace.allowedMillis(attempt.bytes);
    if (allowed.isEmpty()) {
      return;
    }
    long lag = pod.loop().nowMillis() - task.startedAtMillis() - allowed.getAsLong();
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
    }
  }

  private void withdraw(Task<R> task) {
    stopAwaiting(task, attempts.remove(task));
    task.inputs().forEach(input -> inputs.get(input).running--);
    task.outcome().cancel(false);
  }

  private void fail(String message) {
    fail(new StageFailure(Blame.FINAL, message));
  }

  private void fail(StageFailure failure) {
    if (!stopped) {
      stop();
      listener.onFailure(failure);
    }
  }
}
