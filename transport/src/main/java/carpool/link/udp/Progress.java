package carpool.link.udp;

import carpool.link.Meter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts a transmission's frames that are neither acknowledged nor given up. Thread-safe. */
final class Progress {
  final Meter meter;
  final CompletableFuture<Void> result = new CompletableFuture<>();

  private final Executor completions;

  /** The first hold is its maker's, until the last frame is made. */
  private final AtomicInteger holds = new AtomicInteger(1);

  Progress(Meter meter, Executor completions) {
    this.meter = meter;
    this.completions = completions;
  }

  void hold() {
    holds.incrementAndGet();
  }

  void release() {
    if (holds.decrementAndGet() == 0) {
      completions.execute(() -> result.complete(null));
    }
  }

  /** Whether nobody waits for its frames any more. */
  boolean isAbandoned() {
    return result.isDone();
  }
}
