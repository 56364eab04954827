package carpool.shuffle.health;

import carpool.coding.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the tasks of all stages use each node's cores. Stages report on theirs at every tick. */
public final class CoreUse {
  /** A report is out of date after a few ticks. */
  private static final long FRESH_MILLIS = 1_000;

  /** Each finished task has this weight in the mean of recent ones. */
  private static final double NEWEST_WEIGHT = 1.0 / 64;

  private static final class State {
    int tasks;
    long lastStartMillis = Long.MIN_VALUE;
    long ranAtMillis = Long.MIN_VALUE;
    long wantedAtMillis = Long.MIN_VALUE;
  }

  private final NodeTracker pod;
  private final Map<Integer, State> states = new HashMap<>();
  private double recentTaskMillis;

  CoreUse(NodeTracker pod) {
    this.pod = pod;
  }

  private State of(int node) {
    return states.computeIfAbsent(node, key -> new State());
  }

  /** A task was given to the node. Call {@link #release} when it has ended or is withdrawn. */
  public void assign(int node) {
    of(node).tasks++;
  }

  public void release(int node) {
    of(node).tasks--;
  }

  /** The members that are draining, and have no task left. */
  public List<Integer> drained() {
    return pod.members().stream()
        .map(Member::node)
        .filter(node -> pod.membership().isDraining(node) && of(node).tasks == 0)
        .toList();
  }

  /** Is the node available, with fewer tasks than cores? Tasks that have not started count too. */
  public boolean hasFreeCore(int node) {
    return of(node).tasks < pod.capacity(node) && pod.takesOthersTasks(node);
  }

  public List<Integer> nodesWithAFreeCore() {
    return pod.members().stream().map(Member::node).filter(this::hasFreeCore).toList();
  }

  /** The node's running and queued tasks for each of its cores, if it had so many more. */
  public double tasksPerCore(int node, int more) {
    return (of(node).tasks + more) / pod.capacity(node);
  }

  public void recordFinished(long millis) {
    recentTaskMillis += (millis - recentTaskMillis) * (recentTaskMillis == 0 ? 1 : NEWEST_WEIGHT);
  }

  /** About how long a task of any stage has taken lately. It is 0 until one has finished. */
  public double recentTaskMillis() {
    return recentTaskMillis;
  }

  public void recordRunning(int node, long startedAtMillis) {
    State state = of(node);
    state.lastStartMillis = Math.max(state.lastStartMillis, startedAtMillis);
    state.ranAtMillis = pod.clock().nowMillis();
  }

  /** For how long the node has been running tasks without starting another. 0 if it runs none. */
  public long heldMillis(int node) {
    return isFresh(of(node).ranAtMillis) ? pod.clock().nowMillis() - of(node).lastStartMillis : 0;
  }

  /** A task has waited too long for one of the node's cores, and has nowhere else to go. */
  public void recordWanted(int node) {
    of(node).wantedAtMillis = pod.clock().nowMillis();
  }

  public boolean isWanted(int node) {
    return isFresh(of(node).wantedAtMillis);
  }

  private boolean isFresh(long atMillis) {
    return atMillis > pod.clock().nowMillis() - FRESH_MILLIS;
  }
}
