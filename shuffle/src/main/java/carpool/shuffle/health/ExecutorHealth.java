package carpool.shuffle.health;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which nodes have an executor that answers and gets its tasks done. It tells the {@link
 * ExclusionPolicy} how tasks fare, in time that leaves out the driver's own pauses.
 */
public final class ExecutorHealth {
  /** An executor on an overloaded host may be silent for this long. */
  private static final long MAX_SLOW_ANSWER_MILLIS = 15_000;

  private final NodeTracker pod;
  private final ExclusionPolicy exclusions;
  private final Set<Integer> present = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> silentSinceMillis = new ConcurrentHashMap<>();
  private long sharedDelayMillis;

  ExecutorHealth(NodeTracker pod, PodMembership membership) {
    this.pod = pod;
    this.exclusions = new ExclusionPolicy(membership);
  }

  public void setPresent(int node, boolean isPresent) {
    if (isPresent) {
      present.add(node);
    } else {
      present.remove(node);
    }
  }

  /**
   * While an executor is silent its work goes to other nodes. Its running tasks are not withdrawn,
   * since it may only be collecting garbage.
   */
  public void setSilent(int node, boolean isSilent) {
    if (isSilent) {
      silentSinceMillis.putIfAbsent(node, nowMillis());
    } else {
      silentSinceMillis.remove(node);
    }
  }

  /**
   * Takes note of how long each reachable node's executor takes to answer. Tasks and their results
   * travel the same way, and their times include that.
   */
  public void recordDelays(Collection<Long> millisByNode) {
    sharedDelayMillis = SharedLag.of(millisByNode, pod.members().size());
  }

  /** The part of their delays that is no executor's own fault. */
  public long sharedDelayMillis() {
    return sharedDelayMillis;
  }

  boolean isPresent(int node) {
    return present.contains(node);
  }

  boolean isSilent(int node) {
    return silentSinceMillis.containsKey(node);
  }

  boolean isSound(int node) {
    return isPresent(node)
        && !silentSinceMillis.containsKey(node)
        && !exclusions.isExcluded(node, nowMillis());
  }

  /** Is more wrong with it than a lack of processor time could explain? */
  boolean hasFailed(int node) {
    long nowMillis = nowMillis();
    return !isPresent(node)
        || nowMillis - silentSinceMillis.getOrDefault(node, nowMillis) > MAX_SLOW_ANSWER_MILLIS
        || exclusions.isExcludedAsFaulty(node, nowMillis);
  }

  /** What is wrong with one that is not sound, for the operator. */
  String trouble(int node) {
    if (silentSinceMillis.containsKey(node)) {
      return "its executor does not answer";
    }
    return isPresent(node) ? exclusions.reason(node) : "it has no executor";
  }

  public void recordRunningTask(int node) {
    exclusions.recordRunningTask(node, nowMillis());
  }

  /**
   * The deadline for starting a task. A queue may be long, but a node that has one must be running
   * something. That does not hold where other pods can keep a shared executor busy.
   */
  public void recordQueuedTask(int node, long queuedAtMillis) {
    if (!pod.sharesAnExecutor()) {
      exclusions.recordQueuedTask(node, queuedAtMillis, nowMillis());
    }
  }

  public void recordSuccess(int node) {
    exclusions.recordSuccess(node);
  }

  /** A task has failed. A node that looks well but finishes nothing is excluded. */
  public void recordFailure(int node, String reason) {
    if (pod.canWork(node)) {
      exclusions.recordFailure(node, reason, nowMillis());
    }
  }

  /** A task ran this much longer than it was allowed, or shorter if negative. */
  public void recordLag(int node, long millis) {
    exclusions.recordLag(node, millis, nowMillis());
  }

  /** Gives a node no work for a while that others can do, and for longer each time. */
  public void exclude(int node, String reason) {
    exclusions.exclude(node, reason, nowMillis());
  }

  /** Forgets how the nodes have done so far: a slow start says nothing of them. */
  public void readmitAll() {
    exclusions.readmitAll();
  }

  private long nowMillis() {
    return pod.clock().nowMillis();
  }
}
