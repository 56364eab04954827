package carpool.exchange;

import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.UnreachableException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Lets a node have only a few pulls under way, which bounds its memory and the TCP flows on the
 * link. One source never has them all, so a silent one holds up only its own.
 */
final class PullQueue {
  private static final int MOST_AT_ONCE = 4;
  private static final int MOST_FROM_ONE_SOURCE = 2;

  private record Pull(
      int source,
      Request.Pull request,
      Meter meter,
      Consumer<byte[]> store,
      CompletableFuture<Void> done) {}

  private final Calls calls;
  private final Executor diskThreads;
  private final List<Pull> waiting = new LinkedList<>();
  private final List<Integer> busySources = new ArrayList<>();

  PullQueue(Calls calls, Executor diskThreads) {
    this.calls = calls;
    this.diskThreads = diskThreads;
  }

  /** Completes once {@code store} has taken the answer. */
  CompletableFuture<Void> pull(
      int source, Request.Pull request, Meter meter, Consumer<byte[]> store) {
    Pull pull = new Pull(source, request, meter, store, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(pull);
    }
    startMore();
    return pull.done;
  }

  private void startMore() {
    for (Pull next = takeNext(); next != null; next = takeNext()) {
      Pull pull = next;
      calls
          .call(pull.source, pull.request.encode(), pull.meter)
          .thenAcceptAsync(pull.store, diskThreads)
          .whenCompleteAsync((ignored, failure) -> finish(pull, failure), diskThreads);
    }
  }

  private synchronized Pull takeNext() {
    for (Iterator<Pull> pulls = waiting.iterator();
        pulls.hasNext() && busySources.size() < MOST_AT_ONCE; ) {
      Pull pull = pulls.next();
      if (busySources.stream().filter(busy -> busy == pull.source).count() < MOST_FROM_ONE_SOURCE) {
        pulls.remove();
        busySources.add(pull.source);
        return pull;
      }
    }
    return null;
  }

  private void finish(Pull pull, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    List<Pull> finished = new ArrayList<>(List.of(pull));
    synchronized (this) {
      busySources.remove(Integer.valueOf(pull.source));
      if (cause instanceof UnreachableException) {
        // Each of these would wait out the same silence.
        waiting.removeIf(other -> other.source == pull.source && finished.add(other));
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
