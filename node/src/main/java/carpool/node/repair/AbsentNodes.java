package carpool.node.repair;

import carpool.metadata.Pool;
import carpool.metadata.common.Subscription;
import carpool.metadata.spec.NodeSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Who is away, and since when. Only a pod's leader keeps one: if every node read the list of
 * members whenever it changed, starting a pool would cost the cube of its size. Thread-safe.
 */
final class AbsentNodes {
  private final Pool pool;
  private final AtomicBoolean changed = new AtomicBoolean();
  private final Map<Integer, Long> absentSinceNanos = new HashMap<>();
  private Subscription watch;
  private Set<Integer> live = Set.of();

  AbsentNodes(Pool pool) {
    this.pool = pool;
  }

  /** Reads the members if they have changed. Absences count from the first call. */
  synchronized void refresh() {
    if (watch == null) {
      changed.set(true);
      watch = pool.membership().watchLive(() -> changed.set(true));
    }
    if (changed.getAndSet(false)) {
      try {
        live = pool.membership().live();
      } catch (RuntimeException e) {
        changed.set(true);
        throw e;
      }
    }
    Set<Integer> absent = new HashSet<>();
    pool.spec().nodes().stream()
        .map(NodeSpec::id)
        .filter(id -> !live.contains(id))
        .forEach(absent::add);
    absentSinceNanos.keySet().retainAll(absent);
    absent.forEach(node -> absentSinceNanos.putIfAbsent(node, System.nanoTime()));
  }

  synchronized void forget() {
    if (watch != null) {
      watch.close();
      watch = null;
      absentSinceNanos.clear();
    }
  }

  synchronized Set<Integer> live() {
    return live;
  }

  synchronized Set<Integer> absentFor(Duration time) {
    Set<Integer> nodes = new HashSet<>(absentSinceNanos.keySet());
    nodes.removeIf(node -> System.nanoTime() - absentSinceNanos.get(node) < time.toNanos());
    return nodes;
  }
}
