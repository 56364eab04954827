package carpool.node.daemon;

import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.Threads;
import carpool.shuffle.protocol.Messages;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * What a node checks before it becomes its pod's leader: that it can exchange full-size packets
 * with at least half of the pod's other live nodes. Reaching ZooKeeper is not enough to run a
 * driver. In a wide pod it asks a random sample of them, since a hundred candidates may check at
 * once.
 */
final class ConnectivityCheck {
  /** A pod in which no node passes still needs a driver, if only to fail its jobs. */
  private static final long MAX_MILLIS = 10_000;

  private static final long RETRY_MILLIS = 1_000;

  private static final int MAX_PEERS = 20;

  private final Calls calls;
  private final Supplier<List<Integer>> livePeers;

  /**
   * @param livePeers may block
   */
  ConnectivityCheck(Calls calls, Supplier<List<Integer>> livePeers) {
    this.calls = calls;
    this.livePeers = livePeers;
  }

  /** Completes with true as soon as the node passes, or with false after ten seconds. */
  CompletableFuture<Boolean> start() {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    Map<Integer, Double> ranks = new ConcurrentHashMap<>();
    ask(() -> sample(ranks), ConcurrentHashMap.newKeySet(), passed, 0);
    return passed.completeOnTimeout(false, MAX_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Each peer keeps its random rank, so that a retry asks the same peers if they are still live.
   */
  private List<Integer> sample(Map<Integer, Double> ranks) {
    return livePeers.get().stream()
        .sorted(Comparator.comparing(peer -> ranks.computeIfAbsent(peer, any -> Math.random())))
        .limit(MAX_PEERS)
        .toList();
  }

  private void ask(
      Supplier<List<Integer>> sample,
      Set<Integer> answered,
      CompletableFuture<Boolean> passed,
      long delayMillis) {
    CompletableFuture.supplyAsync(
            sample,
            CompletableFuture.delayedExecutor(
                delayMillis, TimeUnit.MILLISECONDS, task -> Threads.start("connectivity", task)))
        .thenAccept(
            peers -> {
              Runnable count =
                  () -> {
                    if (2 * peers.stream().filter(answered::contains).count() >= peers.size()) {
                      passed.complete(true);
                    }
                  };
              count.run();
              if (!passed.isDone()) {
                byte[] echo = Messages.encode(Messages.echo(Messages.FULL_SIZE_BYTES));
                peers.stream()
                    .filter(peer -> !answered.contains(peer))
                    .forEach(
                        peer ->
                            calls
                                .call(peer, echo, new Meter())
                                .thenRun(() -> answered.add(peer))
                                .thenRun(count));
                ask(sample, answered, passed, RETRY_MILLIS);
              }
            });
  }
}
