package carpool.shuffle.tasks;

import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.Setback;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a {@link TaskScheduler} has come with one input, and where it should be tried next. A
 * driver may have millions, so the lists that are nearly always empty take no room until then.
 */
final class InputState<R> {
  final List<Task<R>> running = new ArrayList<>(0);
  boolean hasResult;
  boolean settled;
  int awaited;
  int failures;
  int jobFailures;

  /** Its tasks that ended without a result, whoever was to blame. */
  int failedTasks;

  /** Whether a task has been launched for it since its {@link #setback}. */
  boolean isRepeated;

  /** What last cost it a task or a result, until it has a result. */
  Setback setback;

  Long strandedSinceMillis;

  /** Since when all the nodes that could run it have been down, if they are. */
  Long holdersDownSinceMillis;

  /** What the job's own code last threw in a task with this input, or null. */
  String jobError;

  /** It gets tasks of its own, because it has side effects or was in a task whose code failed. */
  boolean runsAlone;

  /** A node is here once for each time that it failed the input or lost its result. */
  private List<Integer> disappointments = List.of();

  /** The nodes that had no room for its result. */
  List<Integer> fullNodes = List.of();

  /** The nodes whose queues it has left because other tasks held their cores. */
  List<Integer> heldNodes = List.of();

  int preemptions;

  /** The nodes that crashes have left to it are of no use, so it may run on any. */
  boolean ignoresIsolation;

  /** How often a speculative copy of it has given up its core to another stage's task. */
  int copiesYielded;

  long nextCopyAtMillis = Long.MIN_VALUE;

  long disappointedAtMillis;

  void recordResult(long nowMillis) {
    hasResult = true;
    if (setback != null) {
      setback.recordRecovery(nowMillis);
      setback = null;
    }
  }

  void disappointedBy(int node, long nowMillis) {
    disappointments = with(disappointments, node);
    disappointedAtMillis = nowMillis;
  }

  void recordFullNode(int node) {
    fullNodes = with(fullNodes, node);
  }

  void recordLeavingQueue(int node) {
    heldNodes = with(heldNodes, node);
  }

  private static List<Integer> with(List<Integer> nodes, int node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  /**
   * Notes that the job's own code failed in a task, which has been withdrawn. That uses up one of
   * the input's tries only if no other input of the task can be to blame. Replicas that run side by
   * side are one try, so a job gets as many at any r.
   */
  void recordJobFailure(Task<R> task) {
    runsAlone = true;
    if (task.inputs().size() == 1 && awaited == 0) {
      jobFailures++;
    }
  }

  /** Retries on nodes with faults of their own must not hide the error that caused the retries. */
  String withJobError(String reason) {
    return jobError == null || reason.contains(jobError)
        ? reason
        : "%s\nAn earlier try had failed in the job's own code: %s".formatted(reason, jobError);
  }

  boolean runsOn(int node) {
    return running.stream().anyMatch(task -> task.node() == node);
  }

  boolean trusts(int node) {
    return !disappointments.contains(node);
  }

  /**
   * The candidate that has failed it least, so that retries go round all of them. Once none has
   * room for the result, any node is one: it can fetch the input from them.
   */
  Optional<Integer> bestOf(List<Integer> candidates, NodeTracker pod) {
    if (fullNodes.isEmpty()) {
      // A wide pod has hundreds of candidates, and one of the first is nearly always the best.
      for (int node : candidates) {
        if (pod.isAvailable(node) && trusts(node) && !runsOn(node)) {
          return Optional.of(node);
        }
      }
    }
    List<Integer> working = candidates.stream().filter(pod::canWork).toList();
    boolean allAreFull = !working.isEmpty() && fullNodes.containsAll(working);
    return (allAreFull ? pod.members().stream().map(Member::node) : working.stream())
        .filter(node -> pod.canWork(node) && !runsOn(node))
        .min(
            Comparator.comparing((Integer node) -> Collections.frequency(disappointments, node))
                .thenComparing(node -> !pod.isAvailable(node)));
  }
}
