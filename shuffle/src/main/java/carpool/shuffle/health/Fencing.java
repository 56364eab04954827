package carpool.shuffle.health;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Has a silent node's machine switched off before its tasks with side effects run again. A machine
 * that is only frozen would otherwise go on with them when it woke. See
 * journal/bugs/paused-task-writes-after-it-wakes.md.
 */
public final class Fencing {
  private static final CompletableFuture<Void> NEEDLESS = CompletableFuture.completedFuture(null);

  private final NodeTracker pod;
  private final Map<Integer, CompletableFuture<Void>> byNode = new HashMap<>();
  private IntFunction<CompletableFuture<Void>> switchOff = node -> NEEDLESS;

  Fencing(NodeTracker pod) {
    this.pod = pod;
  }

  /**
   * @param switchOff must not block, and must complete within a minute, after which Spark would
   *     give up the tasks by itself
   */
  public void use(IntFunction<CompletableFuture<Void>> switchOff) {
    this.switchOff = switchOff;
  }

  /**
   * Completes once the machine is off, which is asked for once in each silence. A node that answers
   * is not frozen, and stops its own tasks.
   */
  public CompletableFuture<Void> fence(int node) {
    return pod.network().isSilent(node) ? byNode.computeIfAbsent(node, switchOff::apply) : NEEDLESS;
  }

  void tick() {
    byNode.keySet().removeIf(node -> !pod.network().isSilent(node));
  }
}
