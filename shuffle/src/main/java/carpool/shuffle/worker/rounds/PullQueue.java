package carpool.shuffle.worker.rounds;

import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.UnreachableException;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ShuffleRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a node have only a few pulls under way, which bounds its memory and the TCP flows on the
 * link. One source never has them all, so a silent one holds up only its own, except on a link so
 * slow that it allows one source at a time.
 */
public final class PullQueue {
  private static final int MAX_AT_ONCE = 4;
  private static final int MAX_FROM_ONE_SOURCE = 2;

  private record Pull(
      int source,
      ShuffleRequest.Builder request,
      Meter meter,
      Consumer<byte[]> store,
      CompletableFuture<Void> done) {}

  private final int self;
  private final Calls calls;
  private final Executor diskThreads;
  private final Map<Integer, Deque<Pull>> waitingBySource = new LinkedHashMap<>();
  private final List<Integer> busySources = new ArrayList<>();

  /** The source of each answer that is awaited. */
  private final Map<CompletableFuture<byte[]>, Integer> awaited = new LinkedHashMap<>();

  private int mostSources = Messages.MAX_FETCH_SOURCES;

  public PullQueue(int self, Calls calls, Executor diskThreads) {
    this.self = self;
    this.calls = calls;
    this.diskThreads = diskThreads;
  }

  /**
   * The order in which a fetch asks its sources: the nodes after this one, and then those before
   * it. If all nodes began with the same source, its port would be full while the others were idle.
   */
  public Comparator<Integer> sourceOrder() {
    return (one, other) -> Integer.compareUnsigned(one - self, other - self);
  }

  public synchronized void limitSources(int most) {
    mostSources = Math.max(1, most);
  }

  /** Fails the pulls from these sources, whether they are under way or waiting. */
  public void abandon(Predicate<Integer> sources) {
    List<CompletableFuture<?>> abandoned = new ArrayList<>();
    synchronized (this) {
      awaited.forEach(
          (answer, source) -> {
            if (sources.test(source)) {
              abandoned.add(answer);
            }
          });
      for (int source : waitingBySource.keySet().stream().filter(sources).toList()) {
        waitingBySource.remove(source).forEach(pull -> abandoned.add(pull.done));
      }
    }
    for (CompletableFuture<?> each : abandoned) {
      diskThreads.execute(
          () -> each.completeExceptionally(new UnreachableException("the pull was abandoned")));
    }
  }

  /** Completes once {@code store} has taken the answer. */
  public CompletableFuture<Void> pull(
      int source, ShuffleRequest.Builder request, Meter meter, Consumer<byte[]> store) {
    Pull pull = new Pull(source, request, meter, store, new CompletableFuture<>());
    synchronized (this) {
      waitingBySource.computeIfAbsent(source, key -> new ArrayDeque<>()).add(pull);
    }
    startMore();
    return pull.done;
  }

  private void startMore() {
    for (Pull next = takeNext(); next != null; next = takeNext()) {
      Pull pull = next;
      CompletableFuture<byte[]> answer =
          calls.call(pull.source, Messages.encode(pull.request), pull.meter).copy();
      synchronized (this) {
        awaited.put(answer, pull.source);
      }
      answer
          .thenAcceptAsync(pull.store, diskThreads)
          .whenCompleteAsync((ignored, failure) -> finish(pull, answer, failure), diskThreads);
    }
  }

  private synchronized Pull takeNext() {
    if (busySources.size() == MAX_AT_ONCE) {
      return null;
    }
    for (Deque<Pull> waiting : waitingBySource.values()) {
      int source = waiting.element().source;
      int busy = Collections.frequency(busySources, source);
      if (busy > 0 ? busy < MAX_FROM_ONE_SOURCE : Set.copyOf(busySources).size() < mostSources) {
        if (waiting.size() == 1) {
          waitingBySource.remove(source);
        }
        busySources.add(source);
        return waiting.remove();
      }
    }
    return null;
  }

  private void finish(Pull pull, CompletableFuture<byte[]> answer, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    List<Pull> finished = new ArrayList<>(List.of(pull));
    synchronized (this) {
      awaited.remove(answer);
      busySources.remove(Integer.valueOf(pull.source));
      if (cause instanceof UnreachableException && waitingBySource.containsKey(pull.source)) {
        // Each of these would wait out the same silence.
        finished.addAll(waitingBySource.remove(pull.source));
      }
    }
    startMore();
    for (Pull each : finished) {
      if (cause == null) {
        each.done.complete(null);
      } else {
        each.done.completeExceptionally(cause);
      }
    }
  }
}
