package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.ExecutorHeaps;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a stage's inputs go when they run out of memory. Such an input is tried on a node with the
 * largest heap, whether or not its rows are there. If it runs out there too, it reserves such a
 * node, so that no other task of its stage runs beside it. If that fails as well, so does the job.
 */
final class MemoryRetries {
  private static final int MAX_RESERVED_TRIES = 2;

  /** While another stage is running out of memory too, that one may be what fills the heap. */
  private static final int MAX_RESERVED_TRIES_IN_DOUBT = 8;

  /** An executor may end, or be killed for its memory, before any task can say why. */
  private static final int SUSPICIOUS_EXECUTOR_LOSSES = 2;

  private static final int MAX_EXCUSED_EXECUTOR_LOSSES = 100;

  /** How long an input waits for a larger node that is away, when no other is large enough. */
  private static final long LARGER_NODE_WAIT_MILLIS = 30_000;

  private static final class Shortage {
    /** The largest heap that was not enough. */
    long heapBytes;

    /** Of the last shortage, or of when the larger nodes were first found away after that. */
    long waitsSinceMillis;

    boolean isWaiting;
    int reservedTries;
  }

  private final NodeTracker pod;
  private final Work<?> work;
  private final ExecutorHeaps heaps;

  /** Stands for the stage in the pod's records, which must not keep the stage itself alive. */
  private final Object stage = new Object();

  private final Map<Integer, Shortage> shortages = new HashMap<>();
  private final Map<Integer, Integer> executorLosses = new HashMap<>();
  private final Set<Integer> onLastTry = new HashSet<>();
  private final Map<Integer, Integer> inputsByReservedNode = new HashMap<>();

  MemoryRetries(NodeTracker pod, Work<?> work) {
    this.pod = pod;
    this.work = work;
    this.heaps = pod.heaps();
  }

  /** The nodes on which to try the input next, best first. */
  List<Integer> candidates(int input) {
    List<Integer> usual = work.candidates(input);
    Shortage shortage = shortages.get(input);
    if (shortage != null) {
      List<Integer> largest = largest(input, usual, pod::canWork);
      List<Integer> ofAll = largest(input, usual, node -> true);
      boolean waits =
          largest.stream().allMatch(node -> needsReservation(input, node) && !ofAll.contains(node));
      if (waits && !shortage.isWaiting) {
        shortage.waitsSinceMillis = now();
      }
      shortage.isWaiting = waits;
      if (waits && now() - shortage.waitsSinceMillis < LARGER_NODE_WAIT_MILLIS) {
        largest = ofAll;
      }
      return largest.isEmpty() ? usual : largest;
    } else if (executorLosses.getOrDefault(input, 0) >= SUSPICIOUS_EXECUTOR_LOSSES
        || onLastTry.contains(input)) {
      long usualBytes = usual.stream().mapToLong(heaps::bytes).min().orElse(0);
      Stream<Integer> larger =
          largest(input, usual, pod::canWork).stream().filter(n -> heaps.bytes(n) > usualBytes);
      return Stream.concat(larger, usual.stream()).distinct().toList();
    }
    return usual;
  }

  /** Different inputs begin with different ones, unless one of them has the input's rows. */
  private List<Integer> largest(int input, List<Integer> usual, Predicate<Integer> isEligible) {
    List<Integer> nodes = new ArrayList<>(pod.members().stream().map(Member::node).toList());
    nodes.removeIf(isEligible.negate());
    long mostBytes = nodes.stream().mapToLong(heaps::bytes).max().orElse(0);
    nodes.removeIf(node -> heaps.bytes(node) < mostBytes);
    Collections.rotate(nodes, -input);
    List<Integer> holders = usual.size() < pod.members().size() ? usual : List.of();
    nodes.sort(
        Comparator.comparing((Integer node) -> !isReservedFor(input, node))
            .thenComparing(inputsByReservedNode::containsKey)
            .thenComparing(node -> !holders.contains(node)));
    return nodes;
  }

  boolean hasRunOut(int input) {
    return shortages.containsKey(input);
  }

  /** Has the input run out of as much memory as the node has? */
  boolean needsReservation(int input, int node) {
    return shortages.containsKey(input) && shortages.get(input).heapBytes >= heaps.bytes(node);
  }

  boolean isReservedFor(int input, int node) {
    return inputsByReservedNode.getOrDefault(node, -1) == input;
  }

  boolean isReservedForAnother(int input, int node) {
    return inputsByReservedNode.getOrDefault(node, input) != input;
  }

  /** In place of any other node that the input has reserved. */
  void reserve(int input, int node) {
    release(input);
    inputsByReservedNode.put(node, input);
  }

  void release(int input) {
    inputsByReservedNode.values().remove(input);
  }

  /** Did the task run out of memory, or lose its executor just after its stage had? */
  boolean isShortage(Task<?> task, FailureKind blame) {
    return blame == FailureKind.MEMORY
        || blame == FailureKind.EXECUTOR
            && (heaps.ranOutLately(stage, now()) || shortages.containsKey(task.inputs().get(0)));
  }

  /** Is the loss of the task's executor likely to be another stage's doing? Records the loss. */
  boolean excusesExecutorLoss(Task<?> task) {
    task.inputs().forEach(input -> executorLosses.merge(input, 1, Integer::sum));
    return heaps.anotherRanOutLately(stage, now())
        && executorLosses.get(task.inputs().get(0)) <= MAX_EXCUSED_EXECUTOR_LOSSES;
  }

  /**
   * The job's own code has failed on the input, which has one try left. A Python worker or a script
   * that is short of memory fails in just that way, so that try is on a larger node if there is
   * one.
   */
  void recordLastTry(int input) {
    onLastTry.add(input);
  }

  /** A task of several inputs says nothing of any one of them. */
  void recordShortage(Task<?> task) {
    heaps.recordShortage(stage, now());
    if (task.inputs().size() == 1) {
      int input = task.inputs().get(0);
      Shortage shortage = shortages.computeIfAbsent(input, key -> new Shortage());
      shortage.heapBytes = Math.max(shortage.heapBytes, heaps.bytes(task.node()));
      shortage.waitsSinceMillis = now();
      if (isReservedFor(input, task.node())) {
        shortage.reservedTries++;
      }
    }
  }

  /**
   * Why the stage must fail, if the input has had all its tries and the last was on this node.
   *
   * @param isInDoubt whether another stage may have crashed the executor
   */
  Optional<StageFailure> verdict(int input, int node, String reason, boolean isInDoubt) {
    int allowed =
        isInDoubt || heaps.anotherRanOutLately(stage, now())
            ? MAX_RESERVED_TRIES_IN_DOUBT
            : MAX_RESERVED_TRIES;
    if (!isReservedFor(input, node) || shortages.get(input).reservedTries < allowed) {
      return Optional.empty();
    }
    heaps.recordEnd(stage, now());
    String message =
        "%s ran out of memory even on %s, whose heap of %d MB is the largest of its pod's nodes"
            + " that are up: %s. Use more partitions (spark.sql.shuffle.partitions), keep less for"
            + " each key or row, or add a node with more memory";
    return Optional.of(
        new StageFailure(
            heaps.isLargerElsewhere() ? FailureKind.POD : FailureKind.FINAL,
            message.formatted(
                work.describe(input), pod.name(node), heaps.bytes(node) >> 20, reason)));
  }

  private long now() {
    return pod.clock().nowMillis();
  }
}
