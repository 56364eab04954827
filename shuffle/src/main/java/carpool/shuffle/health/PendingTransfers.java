package carpool.shuffle.health;

import carpool.link.UnreachableException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * The calls and copies that the driver is waiting for. None has a fixed deadline, because a
 * transfer may rightly take minutes on a congested link. Instead an old one has the nodes tested
 * ({@link SlowNodeDetector}), and all those that involve an excluded node fail.
 */
final class PendingTransfers {
  private record Transfer(List<Integer> nodes, long startMillis) {}

  /** Oldest first. */
  private final Map<CompletableFuture<?>, Transfer> pending = new LinkedHashMap<>();

  /** The outcome must complete on the loop. */
  <T> CompletableFuture<T> add(List<Integer> nodes, CompletableFuture<T> outcome, long nowMillis) {
    pending.put(outcome, new Transfer(nodes, nowMillis));
    return outcome.whenComplete((value, failure) -> pending.remove(outcome));
  }

  long oldestAgeMillis(long nowMillis) {
    return pending.isEmpty() ? 0 : nowMillis - pending.values().iterator().next().startMillis;
  }

  void abandon(Predicate<Integer> isExcluded, IntFunction<String> names) {
    new LinkedHashMap<>(pending)
        .forEach(
            (outcome, transfer) ->
                transfer.nodes.stream()
                    .filter(isExcluded)
                    .findFirst()
                    .map(node -> new UnreachableException(names.apply(node) + " is excluded"))
                    .ifPresent(outcome::completeExceptionally));
  }
}
